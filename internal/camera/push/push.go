// Package push signs in cameras that push by SRT, RTMP or RTSP. ffmpeg's own listeners take anyone, or know only one key. So this
// package listens, and passes on only the video of a camera that has shown a key: as its SRT passphrase, or at the end of its URL.
package push

import (
	"cmp"
	"context"
	"crypto/hmac"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/url"
	"path"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/kestrel-fabric/kestrel/internal/camera/rtsp"
	"github.com/kestrel-fabric/kestrel/internal/camera/stall"
	"github.com/kestrel-fabric/kestrel/internal/net/inbound"
)

const (
	// A caller has this long to sign in and get its turn, which outlasts a camera that has vanished without hanging up.
	signInTime  = 10 * time.Second
	signInBytes = 64 << 10
	maxCallers  = 64
	warnEvery   = 10 * time.Second
)

// Keys gives those that open a port now: first the camera's own, and then the master key. It is asked at each sign-in.
type Keys func() []string

// A greeting reads a caller's first words. It returns the URL that the caller pushes to, and how to hand the rest to ffmpeg.
type greeting func(camera io.ReadWriter) (*url.URL, relay, error)

// A relay meets ffmpeg at the address of a listener, and runs until either end hangs up. That of RTSP goes through pushed.
type relay func(ctx context.Context, meeting net.Listener, pushed *rtsp.Pushed) error

// protocols has, by scheme, the usual port, and the scheme and options by which ffmpeg meets the relay.
var protocols = map[string]struct {
	port  string
	greet greeting
	inner string
	args  []string
}{
	"rtmp": {"1935", greetRTMP, "tcp", nil},
	"rtsp": {"554", greetRTSP, "rtsp", []string{"-rtsp_flags", "listen", "-listen_timeout", "60"}}, // ffmpeg 9.0 refuses its own default, which is no limit
}

// Port is where one feed's camera calls. It has one camera on air at a time.
type Port struct {
	// Stalls watches the camera that is on air.
	Stalls stall.Watch

	scheme   string
	keys     Keys
	log      *slog.Logger
	listener net.Listener
	waiting  chan caller
	refusals rate.Sometimes
	exposed  sync.Once
}

// caller has signed in.
type caller struct {
	net.Conn
	key   string // that it showed
	relay relay
	via   *readWriter // by which the relay reaches it
}

// Camera is on air.
type Camera struct {
	// Args are the options by which ffmpeg gets its video.
	Args []string
	// Connected ends when nothing more will come of it.
	Connected context.Context
	News      *rtsp.News
}

// Listen opens the port of an rtmp or rtsp URL until ctx ends.
func Listen(ctx context.Context, source *url.URL, keys Keys, log *slog.Logger) (*Port, error) {
	protocol, ok := protocols[source.Scheme]
	if !ok {
		return nil, errors.New("only srt, rtmp and rtsp can wait for a camera, since no other has a sign-in")
	}
	listener, err := inbound.Port{Strangers: maxCallers}.Listen(addressOf(source, protocol.port))
	if err != nil {
		return nil, err
	}
	p := &Port{
		scheme: source.Scheme, keys: keys, log: log, listener: listener,
		waiting: make(chan caller), refusals: rate.Sometimes{Interval: warnEvery},
	}
	context.AfterFunc(ctx, func() { _ = p.listener.Close() })
	go func() {
		for conn, err := p.listener.Accept(); err == nil; conn, err = p.listener.Accept() {
			go p.admit(ctx, conn)
		}
	}()
	return p, nil
}

// addressOf is where to listen. 0.0.0.0 stands for IPv6 too.
func addressOf(source *url.URL, usualPort string) string {
	host := source.Hostname()
	if net.ParseIP(host).IsUnspecified() {
		host = ""
	}
	return net.JoinHostPort(host, cmp.Or(source.Port(), usualPort))
}

func (p *Port) admit(ctx context.Context, conn net.Conn) {
	ctx, cancel := context.WithTimeout(ctx, signInTime)
	defer cancel()
	deadline, _ := ctx.Deadline()
	_ = conn.SetDeadline(deadline) // a closed connection fails the greeting
	keys, via := p.keys(), &readWriter{conn, conn}
	key, relay, err := signIn(via, protocols[p.scheme].greet, keys)
	if err == nil {
		if inbound.SignedIn(conn); key != keys[0] {
			p.exposed.Do(func() {
				p.log.Warn("a camera has sent the master key in the clear: give it its own, which kestrel camera-key prints, and run init --new-camera-key")
			})
		}
		select {
		case p.waiting <- caller{conn, key, relay, via}:
			return
		case <-ctx.Done():
			err = errors.New("another camera is on air")
		}
	}
	p.refusals.Do(func() { p.log.Warn("turned away a camera", "from", conn.RemoteAddr().String(), "why", err) })
	_ = conn.Close()
}

type readWriter struct {
	io.Reader
	io.Writer
}

// signIn returns the key that was shown. Its errors never quote the caller, whose words may hold the key.
func signIn(camera io.ReadWriter, greet greeting, keys []string) (string, relay, error) {
	heard := &io.LimitedReader{R: camera, N: signInBytes}
	to, relay, err := greet(readWriter{heard, camera})
	if err != nil {
		return "", nil, errors.New("it did not offer video in this port's protocol")
	}
	shown := path.Base(to.Path) // which is never empty
	if !slices.ContainsFunc(keys, func(key string) bool { return hmac.Equal([]byte(shown), []byte(key)) }) {
		return "", nil, errors.New("its URL does not end in the camera's key")
	}
	heard.N = 1 << 62
	return shown, relay, nil
}

// Next waits for a camera, and calls read with it. It hangs up when read returns.
func (p *Port) Next(ctx context.Context, read func(Camera) error) (err error) {
	var camera caller
	select {
	case camera = <-p.waiting:
	case <-ctx.Done():
		return ctx.Err()
	}
	var relaying sync.WaitGroup
	var relayed error
	defer func() {
		if relaying.Wait(); errors.Is(relayed, rtsp.ErrUDP) || errors.Is(relayed, errRTMP) || errors.Is(relayed, stall.Err) { // any other end of the relay, read tells better
			err = relayed
		}
	}()
	defer camera.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	if !slices.Contains(p.keys(), camera.key) {
		return errors.New("the camera's key was replaced while it signed in")
	}
	if err := camera.SetDeadline(time.Time{}); err != nil {
		return err
	}
	meeting, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	defer meeting.Close()
	var pushed rtsp.Pushed
	camera.via.Reader = p.Stalls.Guard(camera.Conn, func() { _ = camera.Close() })
	relaying.Go(func() {
		defer cancel()
		relayed = camera.relay(ctx, meeting, &pushed)
	})
	return read(Camera{append(protocols[p.scheme].args, "-i", protocols[p.scheme].inner+"://"+meeting.Addr().String()+"/live/camera"), ctx, &pushed.News})
}
