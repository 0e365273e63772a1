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
// A viewer that starts with a hooked link of no address has all its edges tapped.
func New(config *viewer.Config, hookOf func(viewer.LinkID) Hook) *Tap {
	t := &Tap{hookOf: hookOf}
	config.Paths = t.Paths(config.Paths)
	shared := slices.ContainsFunc(config.Paths, func(p viewer.Path) bool { return p.Address == "" && hookOf(p.Link) != nil })
	if shared {
		Edges(config, func(viewer.EdgeID) Hook { return func([]byte) {} })
	}
	intercept(config, func(path viewer.Path, address string) Hook {
		if hook, tapped := t.hooks.Load(address); tapped {
			return hook.(Hook)
		}
		if shared && path.Address == "" {
			return hookOf(path.Link)
		}
		return nil
	})
	return t
}

// Edges edits a viewer's config, so that the frames of each of its Edges for which hookOf returns a hook pass through it.
func Edges(config *viewer.Config, hookOf func(viewer.EdgeID) Hook) {
	hooks := map[string]Hook{}
	config.Edges = slices.Clone(config.Edges)
	for i, edge := range config.Edges {
		if hook := hookOf(edge.ID); hook != nil {
			address := strings.TrimPrefix(edge.Address, "http://")
			hooks[address], config.Edges[i].Address = hook, "http://"+address
		}
	}
	intercept(config, func(_ viewer.Path, address string) Hook { return hooks[address] })
}

// intercept adds the TLS to each connection for which hookAt returns a hook.
func intercept(config *viewer.Config, hookAt func(path viewer.Path, address string) Hook) {
	dial, secure := config.DialContext, cmp.Or(config.TLS, &tls.Config{MinVersion: tls.VersionTLS13})
	config.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		path, dial := viewer.PathOf(ctx), dial
		if dial == nil {
			dial = path.DialContext
		}
		under, err := dial(ctx, network, address)
		hook := hookAt(path, address)
		if err != nil || hook == nil {
			return under, err
		}
		c, ok := under.(*conn)
		if !ok {
			if c, err = open(under, address, secure); err != nil {
				return nil, err
			}
		}
		c.hooks = append(c.hooks, hook)
		return c, nil
	}
}

// Paths is what the viewer must be told of these paths.
func (t *Tap) Paths(paths []viewer.Path) []viewer.Path {
	paths = slices.Clone(paths)
	for i, path := range paths {
		if hook := t.hookOf(path.Link); hook != nil && path.Address != "" {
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
