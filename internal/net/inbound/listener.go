package inbound

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/kestrel-fabric/kestrel/internal/net/inbound/greeting"
	"github.com/kestrel-fabric/kestrel/internal/net/rawsock"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/internal/trust"
)

const (
	handshakeTime = 10 * time.Second
	// A handshake takes about half a millisecond, so one address can take a tenth of a core. The burst allows for a
	// venue whose nodes all call from one address. Those of trusted roles do not count.
	handshakesPerSecond, handshakeBurst = 200, 2000
	// mostAddresses bounds the record of who has shaken hands. Beyond it, everyone starts afresh.
	mostAddresses = 4096
	// A link needs one connection to a port, and another while it dials again. It may be stolen, so it gets few more.
	placesPerLink = 4
	// All encoders share one name, and so do all operators.
	placesPerName = 4096
)

// Port says how to treat the callers of one port.
type Port struct {
	// Strangers is how many connections may be open that have not proved whose they are.
	Strangers int
	// TLS is nil for a port that has none.
	TLS *tls.Config
	// Raw reads and writes through package rawsock, for a port that carries video.
	Raw bool
	// Wrap, unless nil, adds a layer between each socket and TLS. It must pass Close on.
	Wrap func(net.Conn) net.Conn
}

// Listener is an open Port. With TLS, its connections are *tls.Conn, and have finished their handshakes.
type Listener struct {
	port     Port
	tcp      net.Listener
	open     context.Context // ends with Close
	close    context.CancelFunc
	begin    sync.Once
	accepted chan net.Conn

	mu        sync.Mutex // guards the rest
	keys      *trust.Keys
	strangers Places[netip.Addr]
	named     Places[string]
	paces     map[netip.Addr]*rate.Limiter  // of handshakes
	nodes     map[*conn]tls.ConnectionState // those of named that have shown a certificate
}

// Listen opens the port at a TCP address.
func (p Port) Listen(address string) (*Listener, error) {
	tcp, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	return p.On(tcp), nil
}

// On opens the port on a TCP listener.
func (p Port) On(tcp net.Listener) *Listener {
	l := &Listener{port: p, tcp: tcp, accepted: make(chan net.Conn), nodes: map[*conn]tls.ConnectionState{}, paces: map[netip.Addr]*rate.Limiter{}}
	l.open, l.close = context.WithCancel(context.Background())
	return l
}

// Follow has the listener hang up on each node that keys no longer trust, whenever they change.
func (l *Listener) Follow(keys *trust.Keys) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.keys = keys
	go func() {
		for {
			changed := keys.Changed()
			l.dismiss()
			select {
			case <-changed:
			case <-l.open.Done():
				return
			}
		}
	}()
}

func (l *Listener) dismiss() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for c, state := range l.nodes {
		if err := l.keys.StillTrusts(state); err != nil {
			slog.Info("hung up on a node", "from", c.RemoteAddr().String(), "why", err)
			l.hangUp(c)
		}
	}
}

// Addr implements net.Listener.
func (l *Listener) Addr() net.Addr { return l.tcp.Addr() }

// Close implements net.Listener. The connections that Accept has returned stay open.
func (l *Listener) Close() error {
	l.close()
	return l.tcp.Close()
}

// Accept implements net.Listener. It fails only once the listener is closed.
func (l *Listener) Accept() (net.Conn, error) {
	l.begin.Do(func() { go l.run() })
	select {
	case c := <-l.accepted:
		return c, nil
	case <-l.open.Done():
		return nil, net.ErrClosed
	}
}

func (l *Listener) run() {
	defer l.close()
	for {
		tcp, err := l.tcp.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil: // out of files, most likely, which passes
			sleep.For(l.open, 50*time.Millisecond)
		case l.port.TLS == nil:
			l.hand(l.enter(tcp))
		case l.pace(tcp).Allow():
			go l.shake(l.enter(tcp))
		default:
			_ = tcp.Close()
		}
	}
}

func addressOf(c net.Conn) netip.Addr { return c.RemoteAddr().(*net.TCPAddr).AddrPort().Addr() }

// pace is the allowance of handshakes of a connection's address.
func (l *Listener) pace(c net.Conn) *rate.Limiter {
	l.mu.Lock()
	defer l.mu.Unlock()
	from := addressOf(c)
	if l.paces[from] == nil {
		if len(l.paces) == mostAddresses {
			clear(l.paces)
		}
		l.paces[from] = rate.NewLimiter(handshakesPerSecond, handshakeBurst)
	}
	return l.paces[from]
}

func (l *Listener) hand(c net.Conn) {
	select {
	case l.accepted <- c:
	case <-l.open.Done():
		_ = c.Close()
	}
}

func (l *Listener) enter(tcp net.Conn) *conn {
	c := &conn{Conn: greeting.Conn{Conn: tcp}, tcp: tcp.(*net.TCPConn), listener: l, opened: time.Now()}
	if l.port.Raw {
		c.Conn.Conn = rawsock.Over(tcp)
	}
	if l.port.TLS == nil {
		c.Over()
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.strangers.Len() >= l.port.Strangers {
		l.hangUp(l.strangers.Surplus().(*conn))
	}
	l.strangers.Take(addressOf(tcp), c)
	return c
}

func (l *Listener) shake(c *conn) {
	var socket net.Conn = c
	if l.port.Wrap != nil {
		socket = l.port.Wrap(c)
	}
	ctx, cancel := context.WithTimeout(l.open, handshakeTime)
	defer cancel()
	secure := tls.Server(socket, l.port.TLS)
	err := secure.HandshakeContext(ctx)
	c.Over()
	if err == nil {
		err = l.identify(c, secure.ConnectionState())
	}
	if err != nil {
		if plain, ok := errors.AsType[tls.RecordHeaderError](err); ok && plain.Conn != nil {
			_, _ = io.WriteString(plain.Conn, "HTTP/1.0 400 Bad Request\r\n\r\nThis port takes https://.\n")
		}
		slog.Debug("refused a connection", "from", c.RemoteAddr().String(), "error", err)
		_ = socket.Close()
		return
	}
	l.hand(secure)
}

// identify counts a connection that has shown a certificate under that node's name.
func (l *Listener) identify(c *conn, state tls.ConnectionState) error {
	if len(state.PeerCertificates) == 0 {
		return nil
	}
	peer, err := trust.PeerOf(state)
	if err != nil {
		return err
	}
	most := placesPerLink
	if peer.Role != trust.Link {
		most = placesPerName
		l.pace(c).AllowN(time.Now(), -1) // gives the handshake back
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.keys != nil {
		if err := l.keys.StillTrusts(state); err != nil { // they may have changed since the handshake looked
			return err
		}
	}
	if l.name(c, peer.Name, most) {
		l.nodes[c] = state
	}
	return nil
}

// name moves a connection from the strangers to a name, unless it has been closed or has one. It needs the lock.
func (l *Listener) name(c *conn, name string, most int) bool {
	if !l.strangers.Leave(c) {
		return false
	}
	if held := l.named.Of(name); len(held) >= most {
		l.hangUp(held[0].(*conn))
	}
	l.named.Take(name, c)
	return true
}

// hangUp closes a connection, and frees its place. It needs the lock.
func (l *Listener) hangUp(c *conn) {
	l.forget(c)
	_ = c.tcp.SetLinger(0) // what the kernel has yet to send is not sent either
	_ = c.tcp.Close()
}

func (l *Listener) forget(c *conn) {
	l.strangers.Leave(c)
	l.named.Leave(c)
	delete(l.nodes, c)
}

// SignedIn says that a connection has shown a password or a key, so that strangers can no longer push it out. It does
// nothing unless the connection is a Listener's, on a port with no Wrap.
func SignedIn(accepted net.Conn) {
	if c, ok := socketOf(accepted); ok {
		c.listener.mu.Lock()
		defer c.listener.mu.Unlock()
		c.listener.name(c, "", placesPerName) // no node's name is empty
	}
}

// Opened is a time before a connection's handshake. It is zero for one that SignedIn would do nothing for.
func Opened(accepted net.Conn) time.Time {
	if c, ok := socketOf(Accepted(accepted)); ok {
		return c.opened
	}
	return time.Time{}
}

func socketOf(accepted net.Conn) (*conn, bool) {
	if secure, ok := accepted.(*tls.Conn); ok {
		accepted = secure.NetConn()
	}
	c, ok := accepted.(*conn)
	return c, ok
}

// conn is a socket that has a place until it is closed.
type conn struct {
	greeting.Conn // which is its handshake
	tcp           *net.TCPConn
	listener      *Listener
	opened        time.Time
}

func (c *conn) Close() error {
	c.listener.mu.Lock()
	c.listener.forget(c)
	c.listener.mu.Unlock()
	return c.Conn.Close()
}

// SyscallConn lets the socket be tuned.
func (c *conn) SyscallConn() (syscall.RawConn, error) { return c.tcp.SyscallConn() }
