package rtsp

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"net/url"
	"sync"
	"time"
)

const dialTime = 5 * time.Second

// Pull dials the camera of an rtsp or rtsps URL, and calls read with a URL on loopback that leads to it. It hangs up when read returns.
func Pull(ctx context.Context, source *url.URL, read func(url string) error) error {
	camera, err := dial(ctx, source)
	if err != nil {
		return err
	}
	var passing sync.WaitGroup
	defer passing.Wait()
	defer camera.Close()
	meeting, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	defer meeting.Close()
	local := *source
	local.Scheme, local.Host = "rtsp", meeting.Addr().String()
	passing.Go(func() {
		ffmpeg, err := meeting.Accept()
		if err != nil {
			return
		}
		defer ffmpeg.Close()
		passing.Go(func() {
			_ = copyMessages(camera, ffmpeg, readdress("rtsp://"+local.Host, source.Scheme+"://"+source.Host))
		})
		_ = Pass(ffmpeg, camera) // ffmpeg tells how it ended
	})
	return read(local.String())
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

// readdress gives a request the camera's own name, unless a digest of the password covers the one that it has.
func readdress(from, to string) func([]byte) []byte {
	return func(m []byte) []byte {
		if m[0] == '$' || bytes.Contains(m, []byte("Authorization: Digest")) {
			return m
		}
		return bytes.Replace(m, []byte(from), []byte(to), 1)
	}
}
