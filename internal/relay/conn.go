// Package relay carries parts from origins to links and between links, and the origins' news to links and to each other.
//
// Two nodes share one lasting connection: mutual TLS, an HTTP upgrade that names the version, and then frames of
// messages, each after its length. This package only carries them. Package core/relay decides whom a link asks.
package relay

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/backhaul"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/rawsock"
	"github.com/kestrel-fabric/kestrel/internal/trust"
)

// URL is where a node accepts relay connections.
const URL = "/v1/supply"

var protocol = fmt.Sprintf("kestrel-supply/%d", proto.Version)

const (
	// writeBytes is how much is gathered for one write, unless a single part is longer.
	writeBytes = 128 << 10
	// pulseEvery is how often the serving side shows that it is alive.
	pulseEvery = 500 * time.Millisecond
	// deadAfter is the silence after which a connection is replaced. TCP alone would take minutes.
	deadAfter = 3 * time.Second
	// Over busyBytes of queued news, a long list waits. Over maxNewsBytes, or maxQueuedBytes of video, the other node is
	// not keeping up, and is dropped.
	busyBytes, maxNewsBytes, maxQueuedBytes = 512 << 10, 32 << 20, 128 << 20
)

// Conn is either end of a connection. Its methods never wait, and are safe for concurrent use.
type Conn struct {
	// Peer is the node at the other end, if that one dialled.
	Peer trust.Identity

	tls   *tls.Conn
	start time.Time
	wake  chan struct{}
	end   context.CancelFunc

	mu        sync.Mutex // guards the rest
	frames    []byte     // waiting to be sent; they go before any part
	parts     []*media.Part
	partBytes int
}

// newConn returns a connection, and a context that ends with it.
func newConn(ctx context.Context, conn *tls.Conn) (*Conn, context.Context) {
	ctx, end := context.WithCancel(ctx)
	context.AfterFunc(ctx, func() { conn.NetConn().Close() })
	return &Conn{tls: conn, start: time.Now(), wake: make(chan struct{}, 1), end: end}, ctx
}

// Send queues a message.
func (c *Conn) Send(m proto.Message) {
	c.queue(func() { c.frames = proto.AppendFramed(c.frames, m) })
}

// Supply queues a part, which is not copied until its turn comes.
func (c *Conn) Supply(part *media.Part) {
	c.queue(func() { c.parts, c.partBytes = append(c.parts, part), c.partBytes+len(part.Signed)+len(part.Video) })
}

func (c *Conn) queue(add func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.frames) > maxNewsBytes || c.partBytes > maxQueuedBytes {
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

// CaughtUp implements media.Subscriber.
func (c *Conn) CaughtUp(whole bool) { c.Send(&proto.CaughtUp{Whole: whole}) }

// Busy tells whether news that can wait should, since much is queued already.
func (c *Conn) Busy() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.frames) > busyBytes
}

// sooner puts live video first, and then the parts with the fewest bytes before them. That keeps each segment's parts in
// order, and puts the first parts and the low rungs, which taps wait for, in front of the rest.
func sooner(a, b *media.Part) int {
	return cmp.Or(min(a.Length, 1)-min(b.Length, 1), a.Offset+a.Bytes-b.Offset-b.Bytes)
}

// next takes what is to be written now.
func (c *Conn) next() (frames []byte, parts []*media.Part) {
	c.mu.Lock()
	defer c.mu.Unlock()
	slices.SortStableFunc(c.parts, sooner)
	for before := c.partBytes; len(c.parts) > 0 && before-c.partBytes < writeBytes; c.parts = slices.Delete(c.parts, 0, 1) {
		parts, c.partBytes = append(parts, c.parts[0]), c.partBytes-len(c.parts[0].Signed)-len(c.parts[0].Video)
	}
	frames, c.frames = c.frames, nil
	return frames, parts
}

// write sends what is queued until the connection ends, and adds the video to sent.
func (c *Conn) write(ctx context.Context, pulse <-chan time.Time, sent *atomic.Int64) {
	defer c.end()
	socket := c.tls.NetConn().(*socket)
	socket.corked.Store(true)
	for frame := []byte(nil); ; {
		frames, parts := c.next()
		if len(frames)+len(parts) == 0 {
			select {
			case <-ctx.Done():
				return
			case <-pulse:
				c.Send(&proto.Pulse{Now: time.Since(c.start)})
			case <-c.wake:
			}
			continue
		}
		_, _ = c.tls.Write(frames) // the socket is corked, so only the flush can fail
		for _, part := range parts {
			frame, _ = proto.AppendFramedFields(frame[:0], &proto.Supplied{Signed: part.Signed, Video: part.Video})
			_, _ = c.tls.Write(frame)
			_, _ = c.tls.Write(part.Video)
			sent.Add(int64(len(part.Video)))
		}
		if socket.flush() != nil {
			return
		}
	}
}

// readFrame handles the messages of the next frame. They may keep its bytes.
func readFrame(r io.Reader, mostBytes uint32, handle func(proto.Message) error) error {
	frame, err := proto.ReadFramed(r, nil, mostBytes)
	if err != nil {
		return err
	}
	return proto.Each(frame, handle)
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
	for some := range slices.Chunk(s.out, 4*writeBytes) { // so that the deadline is for progress, however much there is
		s.SetWriteDeadline(time.Now().Add(deadAfter))
		if _, err := s.Conn.Write(some); err != nil {
			return err
		}
	}
	s.out = s.out[:0]
	return nil
}
