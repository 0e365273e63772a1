package rtsp

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/url"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/icholy/digest"

	"github.com/kestrel-fabric/kestrel/internal/camera/stall"
)

const dialTime = 5 * time.Second

// Pull dials the camera of an rtsp or rtsps URL, and calls read with a URL on loopback that leads to it, for one caller after another.
// It hangs up when read returns, and ends read's context if the camera stalls.
func Pull(ctx context.Context, source *url.URL, stalls *stall.Watch, news *News, read func(ctx context.Context, url string) error) error {
	meeting, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	var passing sync.WaitGroup
	defer passing.Wait()
	defer meeting.Close()
	ctx, hangUp := context.WithCancelCause(ctx)
	defer hangUp(nil)
	camera, err := dial(ctx, source)
	if err != nil {
		return err
	}
	defer camera.Close()
	local := *source
	local.Scheme, local.Host = "rtsp", meeting.Addr().String()
	passing.Go(func() {
		for ffmpeg, err := meeting.Accept(); err == nil; ffmpeg, err = meeting.Accept() {
			if camera == nil {
				camera, err = dial(ctx, source)
			}
			if err == nil {
				said := stalls.Guard(camera, func() { hangUp(stall.Err) })
				n := &naming{ffmpeg: ffmpeg, news: news, local: "rtsp://" + local.Host, own: source.Scheme + "://" + source.Host, user: source.User}
				join(ctx, ffmpeg, camera, n.request, func() { _ = Pass(n, said, news) })
			}
			camera, _ = nil, ffmpeg.Close() // ffmpeg tells how it ended
		}
	})
	return read(ctx, local.String())
}

// join passes messages both ways until either end hangs up, and then closes both.
func join(ctx context.Context, ffmpeg, camera net.Conn, editRequest func([]byte) []byte, passAnswers func()) {
	ctx, hangUp := context.WithCancel(ctx)
	var passing sync.WaitGroup
	defer passing.Wait()
	defer ffmpeg.Close()
	defer camera.Close()
	passing.Go(func() {
		defer hangUp()
		_ = copyMessages(camera, ffmpeg, editRequest)
		_, _ = io.Copy(io.Discard, ffmpeg) // if the camera has gone, its last pictures are still to be passed
	})
	passing.Go(func() {
		defer hangUp()
		passAnswers()
	})
	<-ctx.Done()
}

func dial(ctx context.Context, source *url.URL) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTime)
	defer cancel()
	if source.Scheme == "rtsp" {
		return new(net.Dialer).DialContext(ctx, "tcp", net.JoinHostPort(source.Hostname(), cmp.Or(source.Port(), "554")))
	}
	dialer := tls.Dialer{Config: &tls.Config{InsecureSkipVerify: true}} // cameras sign their own certificates, and ffmpeg checks none either
	return dialer.DialContext(ctx, "tcp", net.JoinHostPort(source.Hostname(), cmp.Or(source.Port(), "322")))
}

// naming translates between the camera's own name and the one on loopback. ffmpeg knows the tracks by the latter unless the camera has named
// a base for them. It relates them by RTP-Info until their first reports, but only if that has the same names.
type naming struct {
	ffmpeg      io.Writer
	local, own  string
	user        *url.Userinfo
	localTracks atomic.Bool
	news        *News
}

var firstChannel = regexp.MustCompile(`interleaved=(\d{1,3})`)

func (n *naming) request(m []byte) []byte {
	if bytes.HasPrefix(m, []byte("SETUP "+n.local)) {
		n.localTracks.Store(true)
	}
	m = readdress(n.local, n.own, n.user)(m)
	if words := strings.SplitN(string(m), " ", 3); words[0] == "SETUP" && len(words) == 3 {
		if channel := firstChannel.FindStringSubmatch(header(m, "Transport")); channel != nil {
			number, _ := strconv.Atoi(channel[1]) // the pattern has matched digits
			n.news.setUp.Store(words[1], number/2)
		}
	}
	return m
}

// Write passes on whole messages of the camera's.
func (n *naming) Write(m []byte) (int, error) {
	size := len(m)
	if bytes.HasPrefix(m, []byte("RTSP/")) && n.localTracks.Load() {
		info := header(m, "RTP-Info")
		m = bytes.Replace(m, []byte(info), []byte(strings.ReplaceAll(info, n.own, n.local)), 1)
	}
	_, err := n.ffmpeg.Write(m)
	return size, err
}

// readdress gives a request the camera's own name. A digest of the password covers that name, and so is made anew.
func readdress(from, to string, user *url.Userinfo) func([]byte) []byte {
	return func(m []byte) []byte {
		if m[0] == '$' {
			return m
		}
		method, _, _ := bytes.Cut(m, []byte(" "))
		given := header(m, "Authorization")
		if c, err := digest.ParseCredentials(given); err == nil && strings.HasPrefix(c.URI, from) {
			password, _ := user.Password()
			c, err = digest.Digest(&digest.Challenge{Realm: c.Realm, Nonce: c.Nonce, Opaque: c.Opaque, Algorithm: c.Algorithm, QOP: strings.Fields(c.QOP)},
				digest.Options{Method: string(method), URI: to + c.URI[len(from):], Count: c.Nc, Cnonce: c.Cnonce, Username: c.Username, Password: password})
			if err != nil { // the camera may yet take ffmpeg's own
				return m
			}
			m = bytes.Replace(m, []byte(given), []byte(c.String()), 1)
		}
		return bytes.Replace(m, []byte(from), []byte(to), 1)
	}
}
