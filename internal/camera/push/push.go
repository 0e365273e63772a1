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

// A greeting reads a caller's first words. It returns the URL that the caller pushes to, and the rest.
type greeting func(camera io.ReadWriter) (*url.URL, rest, error)

// rest lets a caller on the air, and gives what a Camera reads.
type rest func() (io.Reader, error)

// protocols has each scheme's usual port.
var protocols = map[string]struct {
	port  string
	greet greeting
}{"rtmp": {"1935", greetRTMP}, "rtsp": {"554", greetRTSP}}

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
	key  string // that it showed
	rest rest
	via  *readWriter // by which the rest is read
}

// Camera is on air. That of RTMP reads as FLV, and that of RTSP as it sends.
type Camera struct {
	io.Reader
	io.Writer
	HangUp func()
}

// Listen opens the port of an rtmp or rtsp URL until ctx ends.
func Listen(ctx context.Context, source *url.URL, keys Keys, log *slog.Logger) (*Port, error) {
	protocol, ok := protocols[source.Scheme]
	if !ok {
		return nil, errors.New("only srt, rtmp, rtsp and whip can wait for a camera, since no other has a sign-in")
	}
	listener, err := inbound.Port{Strangers: maxCallers}.Listen(AddressOf(source, protocol.port))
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

// AddressOf is where to listen. 0.0.0.0 stands for IPv6 too.
func AddressOf(source *url.URL, usualPort string) string {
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
	key, rest, err := signIn(via, protocols[p.scheme].greet, keys)
	if err == nil {
		if inbound.SignedIn(conn); key != keys[0] {
			p.exposed.Do(func() {
				p.log.Warn("a camera has sent the master key in the clear: give it its own, which kestrel camera-key prints, and run init --new-camera-key")
			})
		}
		select {
		case p.waiting <- caller{conn, key, rest, via}:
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
func signIn(camera io.ReadWriter, greet greeting, keys []string) (string, rest, error) {
	heard := &io.LimitedReader{R: camera, N: signInBytes}
	to, rest, err := greet(readWriter{heard, camera})
	if err != nil {
		return "", nil, errors.New("it did not offer video in this port's protocol")
	}
	shown := path.Base(to.Path) // which is never empty
	if !slices.ContainsFunc(keys, func(key string) bool { return hmac.Equal([]byte(shown), []byte(key)) }) {
		return "", nil, errors.New("its URL does not end in the camera's key")
	}
	heard.N = 1 << 62
	return shown, rest, nil
}

// Next waits for a camera, and calls read with it. It hangs up when read returns.
func (p *Port) Next(ctx context.Context, read func(Camera) error) error {
	var camera caller
	select {
	case camera = <-p.waiting:
	case <-ctx.Done():
		return ctx.Err()
	}
	hangUp := func() { _ = camera.Close() } // it may be closed already
	defer hangUp()
	if !slices.Contains(p.keys(), camera.key) {
		return errors.New("the camera's key was replaced while it signed in")
	}
	camera.via.Reader = p.Stalls.Guard(camera.Conn, hangUp)
	if err := camera.SetDeadline(time.Time{}); err != nil {
		return err
	}
	stream, err := camera.rest()
	if err != nil {
		return err
	}
	return read(Camera{stream, camera.Conn, hangUp})
}
