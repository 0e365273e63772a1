// Package wiretap shows the lab the frames between a real viewer and a real link, and lets it alter them.
//
// The viewer is told that a tapped link speaks plain WebSocket, and is given a connection that adds the TLS. So the
// frames pass here in the clear, while the link and the network see what they always do. Other paths are not touched.
package wiretap

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"strings"
	"sync"

	"github.com/kestrel-fabric/kestrel/internal/net/rawsock"
	"github.com/kestrel-fabric/kestrel/viewer"
)

// Hook is shown a frame before it is sent, or before the viewer gets it. It may alter the bytes of one that is received.
// It must not keep the frame, block, or call the viewer.
type Hook func(frame []byte)

// Tap is one viewer's wiretap.
type Tap struct {
	hookOf func(viewer.LinkID) Hook
	hooks  sync.Map // by the link's host and port
}

// New edits a viewer's config, so that the frames of each link for which hookOf returns a hook pass through it. Paths
// that the viewer is given later must go through Tap.Paths. Of several taps on one viewer, the first is nearest the link.
func New(config *viewer.Config, hookOf func(viewer.LinkID) Hook) *Tap {
	t := &Tap{hookOf: hookOf}
	dial, secure := config.DialContext, cmp.Or(config.TLS, &tls.Config{MinVersion: tls.VersionTLS13})
	if dial == nil {
		dial = viewer.Path{}.DialContext
	}
	config.Paths = t.Paths(config.Paths)
	config.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		under, err := dial(ctx, network, address)
		hook, tapped := t.hooks.Load(address)
		if err != nil || !tapped {
			return under, err
		}
		c, ok := under.(*conn)
		if !ok {
			if c, err = open(under, address, secure); err != nil {
				return nil, err
			}
		}
		c.hooks = append(c.hooks, hook.(Hook))
		return c, nil
	}
	return t
}

// Paths is what the viewer must be told of these paths.
func (t *Tap) Paths(paths []viewer.Path) []viewer.Path {
	paths = slices.Clone(paths)
	for i, path := range paths {
		if hook := t.hookOf(path.Link); hook != nil {
			address := strings.TrimPrefix(path.Address, "http://")
			t.hooks.Store(address, hook)
			paths[i].Address = "http://" + address
		}
	}
	return paths
}

// conn is the clear side of a path's TLS. One goroutine may read it, and one write.
type conn struct {
	net.Conn
	hooks          []Hook
	sent, received stream
	ready          []byte // has been through the hooks, and waits for the viewer
}

func open(tcp net.Conn, address string, secure *tls.Config) (*conn, error) {
	raw, err := rawsock.SocketOf(tcp)
	secure = secure.Clone()
	secure.ServerName, _, _ = net.SplitHostPort(address)
	return &conn{Conn: tls.Client(impatient{raw}, secure)}, err
}

// NetConn lets the viewer find the socket, as tls.Conn.NetConn does.
func (c *conn) NetConn() net.Conn { return c.Conn }

func (c *conn) Write(b []byte) (int, error) {
	c.sent.take(b, c.show)
	return c.Conn.Write(b)
}

func (c *conn) Read(b []byte) (int, error) {
	for len(c.ready) == 0 {
		n, err := c.Conn.Read(c.received.room())
		if c.ready = c.received.took(n, c.show); len(c.ready) == 0 && err != nil {
			return 0, err
		}
	}
	n := copy(b, c.ready)
	c.ready = c.ready[n:]
	return n, nil
}

func (c *conn) show(frame []byte) {
	for _, hook := range c.hooks {
		hook(frame)
	}
}

// impatient fails a write that would wait, as the viewer does on a socket of its own.
type impatient struct{ rawsock.Socket }

func (c impatient) Write(b []byte) (int, error) {
	n, err := c.Offer(b)
	if err == nil && n < len(b) {
		err = errors.New("the link is not reading")
	}
	return n, err
}
