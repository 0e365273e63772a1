package rig

import (
	"io"
	"net"
	"sync"
	"testing"
)

// Gate passes connections on to a node. While it is shut nothing moves and nothing closes, as when the node is paused
// or cut off.
type Gate struct {
	listener net.Listener
	behind   string

	mu   sync.Mutex
	open chan struct{} // closed while the gate is open
}

// NewGate returns an open gate, which lasts until the test ends.
func NewGate(t testing.TB, behind string) *Gate {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	Must(t, err)
	g := &Gate{listener: listener, behind: behind, open: make(chan struct{})}
	g.Open()
	t.Cleanup(func() { listener.Close(); g.Open() })
	go func() {
		for {
			c, err := listener.Accept()
			if err != nil {
				return
			}
			go g.pass(c)
		}
	}()
	return g
}

// Address is where to dial the node through the gate.
func (g *Gate) Address() string { return g.listener.Addr().String() }

func (g *Gate) pass(front net.Conn) {
	defer front.Close()
	back, err := net.Dial("tcp", g.behind)
	if err != nil {
		return
	}
	defer back.Close()
	go func() {
		defer back.Close()
		_, _ = io.Copy(back, gated{g, front}) // however it ends, both sides close
	}()
	_, _ = io.Copy(front, gated{g, back})
}

type gated struct {
	gate *Gate
	from io.Reader
}

func (r gated) Read(b []byte) (int, error) {
	n, err := r.from.Read(b)
	r.gate.mu.Lock()
	open := r.gate.open
	r.gate.mu.Unlock()
	<-open
	return n, err
}

// Shut holds back all bytes, both ways. The gate must be open.
func (g *Gate) Shut() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.open = make(chan struct{})
}

// Open lets them go.
func (g *Gate) Open() {
	g.mu.Lock()
	defer g.mu.Unlock()
	select {
	case <-g.open:
	default:
		close(g.open)
	}
}
