package viewer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/gorilla/websocket"

	"github.com/kestrel-fabric/kestrel/internal/core/phone"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/rawsock"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
)

const (
	// connectWithin is short, so that a link that comes back is found sooner than by TCP's own retries.
	connectWithin = 400 * time.Millisecond
	greetWithin   = 8 * time.Second
	// catchUpEvery is how often a quiet path is asked whether it has bytes waiting.
	catchUpEvery = 20 * time.Millisecond
	// The pause between two tries doubles from the first of these to the second.
	firstPause, longestPause = 50 * time.Millisecond, 200 * time.Millisecond
	// refusedPause follows a try that the link itself ended, which has cost it a handshake.
	refusedPause = 3 * time.Second
)

// conn keeps one path connected. The Viewer's lock guards ws, err and caughtUp.
type conn struct {
	viewer *Viewer
	path   Path
	cancel context.CancelFunc
	ws     *websocket.Conn // nil between connections
	err    error           // of the last try
	// caughtUp is when the path was last known to have nothing waiting to be read.
	caughtUp time.Duration
}

func (v *Viewer) connect(path Path) *conn {
	ctx, cancel := context.WithCancel(context.Background())
	c := &conn{viewer: v, path: path, cancel: cancel}
	go c.keep(ctx)
	return c
}

func (c *conn) stop() {
	c.cancel()
	c.hangUp()
}

func (c *conn) hangUp() {
	if c.ws != nil {
		_ = c.ws.SetReadDeadline(time.Now()) // the reader closes it, outside the lock
		c.ws = nil
	}
}

func (c *conn) keep(ctx context.Context) {
	for pause := firstPause; ; pause = min(2*pause, longestPause) {
		began := time.Now()
		err := c.serve(ctx)
		c.viewer.do(func(now time.Duration) {
			if c.ws, c.err = nil, fmt.Errorf("link %d: %w", c.path.Link, err); ctx.Err() == nil {
				c.viewer.phone.Lost(now, c.path.Link)
			}
		})
		if websocket.IsCloseError(err, websocket.ClosePolicyViolation) {
			pause = refusedPause
		} else if time.Since(began) > refusedPause {
			pause = firstPause
		} else if errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
			continue // waiting for an answer was pause enough
		}
		if !sleep.For(ctx, pause/2+rand.N(pause)) {
			return
		}
	}
}

func (c *conn) dial(ctx context.Context, network, address string) (net.Conn, error) {
	dialer := net.Dialer{Timeout: connectWithin, KeepAlive: -1, Control: c.prepare}
	if c.path.LocalAddress.IsValid() {
		dialer.LocalAddr = &net.TCPAddr{IP: c.path.LocalAddress.AsSlice()}
	}
	tcp, err := dialer.DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	wrapped, err := rawsock.Wrap(tcp.(*net.TCPConn))
	return &socket{Conn: wrapped}, err
}

// serve makes one connection, and reads from it until it fails.
func (c *conn) serve(ctx context.Context) error {
	v := c.viewer
	ws, response, err := (&websocket.Dialer{
		NetDialContext: c.dial, TLSClientConfig: v.config.TLS, HandshakeTimeout: greetWithin,
		ReadBufferSize: 1024, WriteBufferSize: 512,
	}).DialContext(ctx, c.path.url(), nil)
	if err != nil {
		return err
	}
	_ = response.Body.Close()
	defer ws.Close()
	ws.SetReadLimit(proto.MaxLinkFrame)
	_ = ws.SetReadDeadline(time.Now().Add(greetWithin))
	hello := proto.Append(nil, &proto.Hello{Version: proto.Version, Ticket: v.config.Ticket, Stamp: time.Since(v.started)})
	c.show(hello)
	if err := ws.WriteMessage(websocket.BinaryMessage, hello); err != nil {
		return err
	}
	for first := true; err == nil; first = false {
		err = c.read(ctx, ws, first)
	}
	return err
}

func (p Path) url() string {
	if scheme, rest, isURL := strings.Cut(p.Address, "://"); isURL {
		return strings.Replace(scheme, "http", "ws", 1) + "://" + rest + proto.PathURL
	}
	return "wss://" + p.Address + proto.PathURL
}

func (c *conn) prepare(network, address string, raw syscall.RawConn) error {
	if err := c.path.bind(network, address, raw); err != nil || c.viewer.config.Control == nil {
		return err
	}
	return c.viewer.config.Control(network, address, raw)
}

// frames holds read buffers, since few of a process's paths are in the middle of a frame at one time.
var frames = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// read hands the phone one frame. The first one makes ws the path's connection.
func (c *conn) read(ctx context.Context, ws *websocket.Conn, first bool) error {
	_, reader, err := ws.NextReader()
	if err != nil {
		return err
	}
	frame := frames.Get().(*bytes.Buffer)
	defer frames.Put(frame)
	frame.Reset()
	if _, err := frame.ReadFrom(reader); err != nil {
		return err
	}
	socketOf(ws).unframed = 0
	c.show(frame.Bytes())
	v := c.viewer
	err = net.ErrClosed
	v.do(func(now time.Duration) {
		if first && ctx.Err() == nil {
			c.ws, c.err = ws, ws.SetReadDeadline(time.Time{})
		}
		if c.ws != ws {
			return
		}
		err = proto.Each(frame.Bytes(), func(m proto.Message) error {
			v.phone.Receive(now, c.path.Link, m)
			return nil
		})
		c.caughtUp = now
		v.advance(now)
	})
	return err
}

// behind tells whether the path has seemed quiet only because its reader has not had its turn.
func (c *conn) behind(now time.Duration) bool {
	if c.ws == nil || now < c.caughtUp+catchUpEvery || !c.viewer.phone.Suspects(now, c.path.Link) {
		return false
	}
	if socketOf(c.ws).Unread() {
		return true
	}
	c.caughtUp = now
	return false
}

// send writes this link's part of the phone's messages as one frame, and returns the buffer that it used.
func (c *conn) send(sends []phone.Send, frame []byte) []byte {
	for _, s := range sends {
		if s.Link == c.path.Link {
			frame = proto.Append(frame, s.Message)
		}
	}
	if len(frame) > 0 && c.ws != nil {
		c.show(frame)
		if c.ws.WriteMessage(websocket.BinaryMessage, frame) != nil {
			c.hangUp()
		}
	}
	return frame
}

func (c *conn) show(frame []byte) {
	if on := c.viewer.config.OnFrame; on != nil {
		on(c.path.Link, frame)
	}
}
