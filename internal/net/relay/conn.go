// Package relay carries parts from origins to links and between links, and the origins' news to links and to each other.
//
// Two nodes share one lasting connection: mutual TLS, an HTTP upgrade that names the version, and then frames of
// messages, each after its length. This package only carries them. Package core/relay decides whom a link asks.
package relay

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	core "github.com/kestrel-fabric/kestrel/internal/core/relay"
	"github.com/kestrel-fabric/kestrel/internal/net/backhaul"
	"github.com/kestrel-fabric/kestrel/internal/net/rawsock"
	"github.com/kestrel-fabric/kestrel/internal/trust"
)

// URL is where a node accepts relay connections.
const URL = "/v1/supply"

var protocol = fmt.Sprintf("kestrel-supply/%d", proto.Version)

const (
	// pulseEvery is how often the serving side shows that it is alive.
	pulseEvery = 500 * time.Millisecond
	// deadAfter is the silence after which a connection is replaced. TCP alone would take minutes.
	deadAfter = 3 * time.Second
	// Over busyBytes of queued news, a long list waits. Over maxNewsBytes, or maxQueuedBytes or maxQueuedParts of video, the other
	// node is not keeping up, and is dropped.
	busyBytes, maxNewsBytes, maxQueuedBytes, maxQueuedParts = 512 << 10, 32 << 20, 128 << 20, 8 << 10
)

// Conn is either end of a connection. Its methods never wait, and are safe for concurrent use.
type Conn struct {
	// Peer is the node at the other end, if that one dialled.
	Peer trust.Identity
	// Carried says that it comes through another edge. It could not dial that way again without another origin.
	Carried bool

	tls   *tls.Conn
	start time.Time
	wake  chan struct{}
	end   context.CancelFunc
	turns *turns // nil unless the server takes turns

	mu     sync.Mutex // guards the rest. It may be taken under the lock of turns.
	frames []byte     // waiting to be sent; they go before any part
	parts  core.Queue
	inTurn bool // a batch of detours may be sent
}

// newConn returns a connection, and a context that ends with it.
func newConn(ctx context.Context, conn *tls.Conn) (*Conn, context.Context) {
	ctx, end := context.WithCancel(ctx)
	context.AfterFunc(ctx, func() { conn.NetConn().Close() })
	return &Conn{tls: conn, start: time.Now(), wake: make(chan struct{}, 1), end: end}, ctx
}

// Close ends the connection.
func (c *Conn) Close() { c.end() }

// Send queues a message.
func (c *Conn) Send(m proto.Message) {
	c.queue(func() { c.frames = proto.AppendFramed(c.frames, m) })
}

// Supply queues a part, which is not copied until its turn comes.
func (c *Conn) Supply(part *media.Part) { c.SupplyBy(core.Tree, part) }

// SupplyBy is Supply for a Server that takes turns, on which a detour waits for the connection's.
func (c *Conn) SupplyBy(route core.Route, part *media.Part) {
	c.queue(func() { c.parts.Add(route, part) })
}

func (c *Conn) queue(add func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.frames) > maxNewsBytes || c.parts.Bytes() > maxQueuedBytes || c.parts.Len() > maxQueuedParts {
		c.end()
		return
	}
	add()
	select {
	case c.wake <- struct{}{}:
	default:
	}
}

// Describe implements media.Subscriber.
func (c *Conn) Describe(d media.Description, saved bool) {
	c.Send(&proto.Described{Description: d, Saved: saved})
}

// Announce implements media.Subscriber.
func (c *Conn) Announce(a media.Announcement) {
	c.Send(&proto.Announced{Announcement: a, At: a.Born.Sub(c.start)})
}

// Bound implements catalog.Subscriber.
func (c *Conn) Bound(b media.Bounds) { c.Send(&proto.Bounded{Bounds: b}) }

// StartEvent implements catalog.Subscriber.
func (c *Conn) StartEvent(e media.Event) { c.Send(&proto.EventStarted{Event: e}) }

// CaughtUp implements media.Subscriber.
func (c *Conn) CaughtUp(whole bool) { c.Send(&proto.CaughtUp{Whole: whole}) }

// Busy tells whether news that can wait should, since much is queued already.
func (c *Conn) Busy() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.frames) > busyBytes
}

// batch is what is written at once.
type batch struct {
	frames []byte
	parts  []*media.Part
	timed  bool       // a receipt is asked for
	detour core.Route // of the parts that are left waiting for a turn
}

// next takes what is to be written now.
func (c *Conn) next() batch {
	c.mu.Lock()
	defer c.mu.Unlock()
	b := batch{frames: c.frames, parts: c.parts.Batch(c.inTurn), timed: c.inTurn}
	c.frames, c.inTurn, b.detour = nil, false, c.parts.Detour()
	return b
}

// write sends what is queued until the connection ends, and adds the video to sent.
func (c *Conn) write(ctx context.Context, pulse <-chan time.Time, sent *atomic.Int64) {
	defer c.end()
	socket := c.tls.NetConn().(*socket)
	socket.corked.Store(true)
	for frame, waits := []byte(nil), false; ; {
		b := c.next()
		if c.turns != nil && (b.detour != core.Tree || waits || len(b.parts) > 0) {
			b.timed, waits = c.turns.writing(c, b), b.detour != core.Tree
		}
		if len(b.frames)+len(b.parts) == 0 && !b.timed {
			select {
			case <-ctx.Done():
				return
			case <-pulse:
				c.Send(&proto.Pulse{Now: time.Since(c.start)})
			case <-c.wake:
			}
			continue
		}
		_, _ = c.tls.Write(b.frames) // the socket is corked, so only the flush can fail
		for _, part := range b.parts {
			frame, _ = proto.AppendFramedFields(frame[:0], &proto.Supplied{Signed: part.Signed, Video: part.Video})
			_, _ = c.tls.Write(frame)
			_, _ = c.tls.Write(part.Video)
			sent.Add(int64(len(part.Video)))
		}
		if b.timed {
			_, _ = c.tls.Write(proto.AppendFramed(frame[:0], &proto.AskReceipt{}))
		}
		if socket.flush() != nil {
			return
		}
	}
}

// socket lies under TLS, which by itself makes a system call for every record of 16 KiB.
type socket struct {
	net.Conn
	in     io.Reader
	corked atomic.Bool // whether writes gather in out until the next flush
	mu     sync.Mutex  // guards out: TLS also writes while it reads
	out    []byte
}

func newSocket(c net.Conn) *socket {
	backhaul.Tune(c)
	backhaul.QueueLittle(c)
	c = rawsock.Over(c)
	return &socket{Conn: c, in: c}
}

func (s *socket) Read(b []byte) (int, error) { return s.in.Read(b) }

func (s *socket) Write(b []byte) (int, error) {
	if !s.corked.Load() {
		return s.Conn.Write(b)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.out = append(s.out, b...)
	return len(b), nil
}

func (s *socket) flush() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	for rest := s.out; len(rest) > 0; {
		s.SetWriteDeadline(time.Now().Add(deadAfter))
		n, err := s.Conn.Write(rest)
		if err != nil && (n == 0 || !errors.Is(err, os.ErrDeadlineExceeded)) { // the deadline is for progress, however much there is
			return err
		}
		rest = rest[n:]
	}
	s.out = s.out[:0]
	return nil
}
