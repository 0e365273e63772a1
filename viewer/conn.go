package viewer

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/url"
	"strings"
	"time"

	"github.com/gorilla/websocket"

	"github.com/kestrel-fabric/kestrel/internal/core/phone"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/discovery"
)

// catchUpEvery is how often a quiet path is asked whether it has bytes waiting.
const catchUpEvery = 20 * time.Millisecond

var errHungUp = errors.New("no good answer in time")

// route is a Path and its present connections. The Viewer's lock guards it.
type route struct {
	Path
	conns map[EdgeID]*conn
	askAt time.Duration // the earliest that it may next ask for the edges
	// unanswered counts each edge's dials since it last welcomed the viewer, and senderAt is when the link's sender last had none.
	unanswered map[EdgeID]int
	senderAt   time.Duration
	rereading  rereading
	err        error // why the last connection ended, until the next brings a frame
}

// conn is one connection, from its dial on. The phone decides when it begins and ends. The Viewer's lock guards ws and caughtUp.
type conn struct {
	viewer *Viewer
	path   Path // with the edge's Address
	name   phone.Route
	route  *route
	cancel context.CancelFunc // makes serve return
	ws     *websocket.Conn    // nil until it is open
	// caughtUp is when the path was last known to have nothing waiting to be read.
	caughtUp time.Duration

	// Only the goroutine that reads uses these.
	reader messageReader
	frame  []*buffer
}

func (v *Viewer) dial(r *route, name phone.Route) {
	r.hangUp(name.Edge, net.ErrClosed)
	ctx, cancel := context.WithCancel(context.WithValue(context.Background(), pathKey{}, r.Path))
	c := &conn{viewer: v, path: r.Path, name: name, route: r, cancel: cancel}
	c.path.Address = cmp.Or(r.Address, v.nextAddress(r, name.Edge))
	r.conns[name.Edge] = c
	go func() {
		err := c.serve(ctx)
		c.report(func(now time.Duration) {
			r.hangUp(name.Edge, err)
			rejected := isRefusal(err)
			if v.phone.Lost(now, name, rejected); rejected && r.Address != "" { // an edge refuses the proof for a link
				c.askForEdges(now)
			}
		})
	}()
}

type pathKey struct{}

// PathOf tells Config.DialContext which path it is to connect. The address alone does not, since paths may share an edge.
func PathOf(ctx context.Context) Path {
	p, _ := ctx.Value(pathKey{}).(Path)
	return p
}

func (r *route) hangUp(edge EdgeID, why error) {
	if c := r.conns[edge]; c != nil {
		c.cancel()
		delete(r.conns, edge)
		if !isRefusal(r.err) || isRefusal(why) { // an edge that is down must not hide what another has said
			r.err = fmt.Errorf("link %d: %w", r.Link, why)
		}
	}
}

func isRefusal(err error) bool {
	closed, ok := errors.AsType[*websocket.CloseError](err)
	return ok && closed.Code == websocket.ClosePolicyViolation
}

func (r *route) close() {
	for edge := range r.conns {
		r.hangUp(edge, net.ErrClosed)
	}
}

func (r *route) behind(now time.Duration) bool {
	for _, c := range r.conns {
		if c.behind(now) {
			return true
		}
	}
	return false
}

// report gives the phone one input about this connection, unless it has been hung up on.
func (c *conn) report(input func(now time.Duration)) (current bool) {
	c.viewer.do(func(now time.Duration) {
		if current = c.route.conns[c.name.Edge] == c; current {
			input(now)
		}
	})
	return current
}

// DialContext makes a TCP connection from the path's radio.
func (p Path) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	dialer := net.Dialer{KeepAlive: -1, Control: p.bind}
	if p.LocalAddress.IsValid() {
		dialer.LocalAddr = &net.TCPAddr{IP: p.LocalAddress.AsSlice()}
	}
	return dialer.DialContext(ctx, network, address)
}

func (c *conn) dialer() func(ctx context.Context, network, address string) (net.Conn, error) {
	if dial := c.viewer.config.DialContext; dial != nil {
		return dial
	}
	return c.path.DialContext
}

func (c *conn) dial(ctx context.Context, network, address string) (net.Conn, error) {
	dialled, err := c.dialer()(ctx, network, address)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = dialled.SetReadDeadline(time.Now()) }) // the reader closes it
	return newSocket(dialled)
}

// connect does the handshakes of TCP and TLS. They are not left to the WebSocket's dialer, which wants the greeting before
// it starts, and would so miss a tap that comes during them.
func (c *conn) connect(ctx context.Context, to *url.URL) (net.Conn, error) {
	v, plain := c.viewer, to.Scheme == "ws"
	port := cmp.Or(to.Port(), map[bool]string{true: "80", false: "443"}[plain])
	socket, err := c.dial(ctx, "tcp", net.JoinHostPort(to.Hostname(), port))
	if err != nil {
		return nil, err
	}
	c.report(func(time.Duration) { v.phone.Accepted(c.name) })
	if plain {
		return socket, nil
	}
	config := cmp.Or(v.config.TLS, &tls.Config{MinVersion: tls.VersionTLS12}).Clone()
	config.ServerName = cmp.Or(config.ServerName, to.Hostname())
	config.ClientSessionCache = cmp.Or(config.ClientSessionCache, v.sessions)
	secure := tls.Client(socket, config)
	return secure, secure.HandshakeContext(ctx)
}

// serve makes one connection, and reads from it until it fails.
func (c *conn) serve(ctx context.Context) error {
	to, err := url.Parse(c.path.url())
	if err != nil {
		return err
	}
	socket, err := c.connect(ctx, to)
	if socket != nil {
		defer socket.Close()
	}
	if err != nil {
		return err
	}
	made := func(context.Context, string, string) (net.Conn, error) { return socket, nil }
	dialer := websocket.Dialer{NetDialContext: made, NetDialTLSContext: made, ReadBufferSize: 1024, WriteBufferSize: 512}
	if !c.report(func(now time.Duration) {
		dialer.Subprotocols = proto.Subprotocols(c.viewer.phone.Greeting(now, c.name)...)
	}) {
		return net.ErrClosed
	}
	ws, response, err := dialer.DialContext(ctx, to.String(), nil)
	if err != nil {
		return err
	}
	_ = response.Body.Close()
	ws.SetReadLimit(proto.MaxLinkFrame)
	if !c.report(func(time.Duration) { c.ws = ws }) {
		return net.ErrClosed
	}
	for err == nil {
		err = c.read(ws)
	}
	if response.Header.Get(discovery.RefusalHeader) == discovery.Unplaced {
		return unplacedError{err}
	}
	return err
}

// unplacedError ends a connection from a network that is on none of the edge's links.
type unplacedError struct{ error }

func (e unplacedError) Unwrap() error { return e.error }

func (p Path) url() string {
	if scheme, rest, isURL := strings.Cut(p.Address, "://"); isURL {
		return strings.Replace(scheme, "http", "ws", 1) + "://" + rest + proto.PathURL
	}
	return "wss://" + p.Address + proto.PathURL
}

// read hands the phone one frame.
func (c *conn) read(ws *websocket.Conn) error {
	_, frame, err := ws.NextReader()
	c.frame = c.frame[:0]
	for err == nil {
		var message *buffer
		if message, err = c.reader.next(frame); err == nil {
			c.frame = append(c.frame, message)
		}
	}
	if frame == nil || !errors.Is(err, io.EOF) {
		return err
	}
	socketOf(ws).unframed = 0
	err = net.ErrClosed
	c.report(func(now time.Duration) { err = c.receive(now) })
	clear(c.frame)
	return err
}

func (c *conn) receive(now time.Duration) error {
	c.caughtUp, c.route.err = now, nil
	for _, message := range c.frame {
		videoBytes := 0
		err := proto.Each(message.bytes, func(m proto.Message) error {
			switch m := m.(type) {
			case *proto.Piece:
				videoBytes = len(m.Video)
			case *proto.Welcome:
				c.welcomed()
			case *proto.Status:
				c.hearPlacement(now, m.Placement)
			}
			c.viewer.phone.Receive(now, c.name, m)
			return nil
		})
		if err != nil {
			return err
		}
		c.viewer.lent.add(now, message, videoBytes)
	}
	return nil
}

// behind tells whether the path has seemed quiet only because its reader has not had its turn.
func (c *conn) behind(now time.Duration) bool {
	if c.ws == nil || now < c.caughtUp+catchUpEvery {
		return false
	}
	if socketOf(c.ws).Unread() {
		return true
	}
	c.caughtUp = now
	return false
}

// send writes the messages as one frame, and returns the buffer that it used.
func (c *conn) send(messages []proto.Message, frame []byte) []byte {
	for _, m := range messages {
		frame = proto.Append(frame, m)
	}
	if c.ws != nil && c.ws.WriteMessage(websocket.BinaryMessage, frame) != nil {
		c.cancel()
	}
	return frame
}
