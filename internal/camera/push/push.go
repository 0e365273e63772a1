// Package push signs in cameras that push by RTMP or RTSP. ffmpeg's own listeners take anyone, so this package
// listens, and passes on over loopback only the video of a camera whose URL ends in the key.
package push

import (
	"context"
	"crypto/hmac"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/url"
	"path"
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
)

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
	key      func() string
	listener net.Listener
	waiting  chan caller
	refusals rate.Sometimes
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

// Listen opens the port of an rtmp or rtsp URL until ctx ends. key is asked at each sign-in.
func Listen(ctx context.Context, source *url.URL, key func() string) (*Port, error) {
	protocol, ok := protocols[source.Scheme]
	if !ok {
		return nil, errors.New("only srt, rtmp and rtsp can wait for a camera, since no other has a sign-in")
	}
	port := source.Port()
	if port == "" {
		port = protocol.port
	}
	listener, err := inbound.Port{Strangers: maxCallers}.Listen(":" + port)
	if err != nil {
		return nil, err
	}
	p := &Port{
		scheme: source.Scheme, key: key, listener: listener,
		waiting: make(chan caller), refusals: rate.Sometimes{Interval: 10 * time.Second},
	}
	context.AfterFunc(ctx, func() { _ = p.listener.Close() })
	go func() {
		for conn, err := p.listener.Accept(); err == nil; conn, err = p.listener.Accept() {
			go p.admit(ctx, conn)
		}
	}()
	return p, nil
}

func (p *Port) admit(ctx context.Context, conn net.Conn) {
	ctx, cancel := context.WithTimeout(ctx, signInTime)
	defer cancel()
	deadline, _ := ctx.Deadline()
	_ = conn.SetDeadline(deadline) // a closed connection fails the greeting
	key, via := p.key(), &readWriter{conn, conn}
	relay, err := signIn(via, protocols[p.scheme].greet, key)
	if err == nil {
		inbound.SignedIn(conn)
		select {
		case p.waiting <- caller{conn, key, relay, via}:
			return
		case <-ctx.Done():
			err = errors.New("another camera is on air")
		}
	}
	p.refusals.Do(func() { slog.Warn("turned away a camera", "from", conn.RemoteAddr().String(), "why", err) })
	_ = conn.Close()
}

type readWriter struct {
	io.Reader
	io.Writer
}

// signIn's errors never quote the caller, whose words may hold the key.
func signIn(camera io.ReadWriter, greet greeting, key string) (relay, error) {
	heard := &io.LimitedReader{R: camera, N: signInBytes}
	to, relay, err := greet(readWriter{heard, camera})
	switch {
	case err != nil:
		return nil, errors.New("it did not offer video in this port's protocol")
	case key == "" || !hmac.Equal([]byte(path.Base(to.Path)), []byte(key)):
		return nil, errors.New("its URL does not end in the cameras' key")
	}
	heard.N = 1 << 62
	return relay, nil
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

	if camera.key != p.key() {
		return errors.New("the cameras' key was replaced while one signed in")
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
