package rig

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"golang.org/x/time/rate"
)

// Gate passes connections on to a node. While it is shut nothing moves and nothing closes, as when the node is paused
// or cut off.
type Gate struct {
	life    context.Context
	address string
	behind  atomic.Pointer[string]
	line    atomic.Pointer[Line]
	carried atomic.Int64

	mu     sync.Mutex
	opened chan struct{} // nil while the gate is open
}

// Wire sizes the sockets from a gate to its node, in bytes. Zero leaves loopback's huge packets and buffers, with which a slow gate
// holds seconds of video that no real wire does.
type Wire struct{ Packet, ReadBuffer int }

func (w Wire) control(_, _ string, c syscall.RawConn) error {
	return c.Control(func(fd uintptr) {
		if w.Packet > 0 {
			_ = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, w.Packet)
		}
		if w.ReadBuffer > 0 {
			_ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, w.ReadBuffer)
		}
	})
}

// Line is a rate that some gates share.
type Line struct {
	Bytes *rate.Limiter
	// Step is the most bytes that pass at once. It must be positive, and within the limiter's burst.
	Step int
	// BothWays also counts what is sent to the node, and not only what it answers.
	BothWays bool
}

// NewGate returns an open gate, which lasts until the test ends.
func NewGate(t testing.TB, behind string) *Gate {
	life, end := context.WithCancel(context.Background())
	t.Cleanup(end)
	return NewGateOn(life, t, behind, Wire{})
}

// NewGateOn returns an open gate on a given wire, which lasts as long as a context.
func NewGateOn(life context.Context, t testing.TB, behind string, wire Wire) *Gate {
	g, dialer := &Gate{life: life}, net.Dialer{Control: wire.control}
	g.behind.Store(&behind)
	g.listen(t, func() (net.Conn, error) { return dialer.DialContext(life, "tcp", g.Behind()) })
	return g
}

// AnyOf is an address whose connections go to the first of some others that is up.
func AnyOf(life context.Context, t testing.TB, addresses ...string) string {
	g := &Gate{life: life}
	g.listen(t, func() (net.Conn, error) {
		for _, address := range addresses {
			if conn, err := net.Dial("tcp", address); err == nil {
				return conn, nil
			}
		}
		return nil, syscall.ECONNREFUSED
	})
	return g.address
}

// Serve handles each of a listener's connections on a goroutine of its own and then closes it, until a context ends.
func Serve(life context.Context, listener net.Listener, handle func(net.Conn)) {
	context.AfterFunc(life, func() { listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func() {
				defer conn.Close()
				handle(conn)
			}()
		}
	}()
}

func (g *Gate) listen(t testing.TB, dial func() (net.Conn, error)) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	Must(t, err)
	g.address = listener.Addr().String()
	Serve(g.life, listener, func(front net.Conn) {
		if back, err := dial(); err == nil {
			defer back.Close()
			go g.carry(back, front, false)
			g.carry(front, back, true)
		}
	})
}

func (g *Gate) carry(to, from net.Conn, answers bool) {
	defer to.Close()
	for buffer := make([]byte, 64<<10); ; {
		n, err := from.Read(buffer)
		g.awaitOpen()
		for rest := buffer[:n]; len(rest) > 0; {
			some := rest
			if line := g.line.Load(); line != nil && (answers || line.BothWays) {
				some = rest[:min(len(rest), line.Step)]
				_ = line.Bytes.WaitN(g.life, len(some)) // it fails only once the gate's life is over
			}
			if _, err := to.Write(some); err != nil {
				return
			}
			if rest = rest[len(some):]; answers {
				g.carried.Add(int64(len(some)))
			}
		}
		if err != nil {
			return
		}
	}
}

func (g *Gate) awaitOpen() {
	g.mu.Lock()
	opened := g.opened
	g.mu.Unlock()
	if opened != nil {
		select {
		case <-opened:
		case <-g.life.Done():
		}
	}
}

// Address is where to dial the node through the gate.
func (g *Gate) Address() string { return g.address }

// Behind is where the gate's next connection leads.
func (g *Gate) Behind() string { return *g.behind.Load() }

// Divert leads the connections that are made from now on to another address.
func (g *Gate) Divert(address string) { g.behind.Store(&address) }

// Narrow puts the gate on a line, or with nil takes it off.
func (g *Gate) Narrow(line *Line) { g.line.Store(line) }

// Carried counts the bytes that the node has sent through the gate.
func (g *Gate) Carried() int { return int(g.carried.Load()) }

// Shut holds back all bytes, both ways.
func (g *Gate) Shut() {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.opened == nil {
		g.opened = make(chan struct{})
	}
}

// Open lets them go.
func (g *Gate) Open() {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.opened != nil {
		close(g.opened)
		g.opened = nil
	}
}
