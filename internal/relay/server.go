package relay

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/trust"
)

// Listener is a subscriber at the far end of a connection.
type Listener interface {
	media.Subscriber
	// Busy tells whether news that can wait should, since much is queued already.
	Busy() bool
}

// Server is the serving side of relay connections. Each lasts until its request's context ends.
type Server struct {
	// Get may take its time, and must return when ctx ends.
	Get func(ctx context.Context, ref media.Ref) (*media.Whole, error)
	// Subscribe and Recall are nil on a link, which has no news of its own.
	Subscribe func(Listener) (cancel func())
	Recall    func(withdrawn media.Description)
	// Tired, unless nil, tells whether this node is short of processor time. Its peers are told, and then ask it last.
	Tired func() bool
	// SentBytes counts the segments' bytes that have left.
	SentBytes atomic.Int64

	newest sync.Map // of each node's connections, by its name: the context.CancelFunc that ends it
}

// A link may be stolen, so each node has one connection, and what that can hold here is bounded.
const (
	// maxOpenFetches bounds its goroutines, and maxOpenBytes the segments that it keeps in memory by reading slowly.
	maxOpenFetches, maxOpenBytes = 1024, 128 << 20
	// Over busyBytes of queued news, a long list waits. Over maxQueuedBytes the node is not keeping up, and is dropped.
	busyBytes, maxQueuedBytes = 512 << 10, 32 << 20
)

func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if got := r.Header.Get("Upgrade"); got != protocol {
		http.Error(w, fmt.Sprintf("this node speaks %s, not %q", protocol, got), http.StatusUpgradeRequired)
		return
	}
	conn, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	c := &client{server: s, conn: conn.(*tls.Conn), start: time.Now(), wake: make(chan struct{}, 1), open: map[int]*answer{}}
	c.socket = c.conn.NetConn().(*socket)
	c.socket.corked.Store(true)
	c.conn.SetDeadline(time.Time{})
	c.frames = fmt.Appendf(nil, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: %s\r\n\r\n", protocol)

	ctx, cancel := context.WithCancel(r.Context())
	context.AfterFunc(ctx, func() { c.socket.Close() })
	c.end = cancel
	peer, _ := trust.PeerOf(c.conn.ConnectionState())
	if end, ok := s.newest.Swap(peer.Name, cancel); ok {
		end.(context.CancelFunc)()
	}
	var writer sync.WaitGroup
	writer.Go(func() { c.write(ctx); cancel() })
	c.read(ctx, buffered.Reader)
	cancel()
	writer.Wait()
}

// client is what a Server keeps for one connection.
type client struct {
	server *Server
	conn   *tls.Conn
	socket *socket
	start  time.Time
	wake   chan struct{}
	end    context.CancelFunc

	mu     sync.Mutex // guards the rest
	frames []byte     // waiting to be sent; they go before any stretch
	open   map[int]*answer
	tired  bool // what the peer was last told
}

type answer struct {
	cancel context.CancelFunc
	rest   []byte // still to be sent; nil until the segment is here
	bytes  int    // of the whole segment
}

func (c *client) read(ctx context.Context, r *bufio.Reader) {
	var unsubscribe func()
	handle := func(m proto.Message) error {
		switch m := m.(type) {
		case *proto.Subscribe:
			if c.server.Subscribe == nil || unsubscribe != nil {
				return errors.New("unexpected subscription")
			}
			unsubscribe = c.server.Subscribe(c)
		case *proto.Recall:
			if c.server.Recall != nil {
				c.server.Recall(m.Withdrawn)
			}
		case *proto.Fetch:
			return c.fetch(ctx, m)
		case *proto.Abandon:
			c.abandon(m.ID)
		}
		return nil
	}
	for readFrame(r, handle) == nil {
	}
	if unsubscribe != nil {
		unsubscribe()
	}
}

func (c *client) fetch(ctx context.Context, m *proto.Fetch) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.open[m.ID] != nil || len(c.open) >= maxOpenFetches {
		return errors.New("too many fetches")
	}
	ctx, cancel := context.WithCancel(ctx)
	a := &answer{cancel: cancel}
	c.open[m.ID] = a
	signal(c.wake)
	go func() {
		defer cancel()
		whole, err := c.server.Get(ctx, m.Ref)
		c.mu.Lock()
		defer c.mu.Unlock()
		held := 0
		for _, other := range c.open {
			held += other.bytes
		}
		if err != nil || held > maxOpenBytes {
			delete(c.open, m.ID)
			c.queue(&proto.Missing{ID: m.ID})
		} else {
			a.rest, a.bytes = whole.Bytes, len(whole.Bytes)
			c.queue(&proto.Found{ID: m.ID, Signed: whole.Signed})
		}
	}()
	return nil
}

func (c *client) abandon(id int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if a := c.open[id]; a != nil {
		a.cancel()
		delete(c.open, id)
	}
	c.queue(&proto.Pulse{Now: time.Since(c.start)}) // the other side counts this one as silent until it hears something
}

func (c *client) send(m proto.Message) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.queue(m)
}

// queue needs the lock.
func (c *client) queue(m proto.Message) {
	if len(c.frames) > maxQueuedBytes {
		c.end()
		return
	}
	c.frames = proto.AppendFramed(c.frames, m)
	signal(c.wake)
}

// Describe implements media.Subscriber.
func (c *client) Describe(d media.Description, saved bool) {
	c.send(&proto.Described{Description: d, Saved: saved})
}

// Announce implements media.Subscriber.
func (c *client) Announce(a media.Announcement) {
	c.send(&proto.Announced{ID: a.ID, Seq: a.Seq, Born: a.Born.Sub(c.start), Sizes: a.Sizes, Digests: a.Digests})
}

// CaughtUp implements media.Subscriber.
func (c *client) CaughtUp(whole bool) { c.send(&proto.CaughtUp{Whole: whole}) }

// Busy implements Listener.
func (c *client) Busy() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.frames) > busyBytes
}

// next takes what is to be sent now: the waiting frames, and a stretch of the segment that is nearest to its end.
// Shortest first puts the low rungs, which start-ups wait for, in front of the high ones.
func (c *client) next() (frames, stretch []byte, owing bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.server.Tired != nil && c.server.Tired() != c.tired {
		c.tired = !c.tired
		c.frames = proto.AppendFramed(c.frames, &proto.Tired{Is: c.tired})
	}
	frames, c.frames = c.frames, nil
	var first *answer
	var firstID int
	for id, a := range c.open {
		if a.rest != nil && (first == nil || len(a.rest) < len(first.rest)) {
			first, firstID = a, id
		}
	}
	if first != nil {
		n := min(stretchBytes, len(first.rest))
		stretch, first.rest = first.rest[:n], first.rest[n:]
		frames = proto.AppendFramed(frames, &proto.Stretch{ID: firstID, Bytes: n})
		if len(first.rest) == 0 {
			delete(c.open, firstID)
		}
	}
	return frames, stretch, len(c.open) > 0
}

func (c *client) write(ctx context.Context) {
	idle, busy := time.NewTicker(idlePulse), time.NewTimer(0)
	defer idle.Stop()
	sent := time.Now()
	for {
		frames, stretch, owing := c.next()
		if len(frames) > 0 {
			// The socket is corked, so only the flush can fail.
			_, _ = c.conn.Write(frames)
			_, _ = c.conn.Write(stretch)
			if c.socket.flush() != nil {
				return
			}
			c.server.SentBytes.Add(int64(len(stretch)))
			sent = time.Now()
			continue
		}
		if busy.Stop(); owing {
			busy.Reset(busyPulse - time.Since(sent))
		}
		select {
		case <-ctx.Done():
			return
		case <-c.wake:
			continue
		case <-idle.C:
		case <-busy.C:
		}
		c.send(&proto.Pulse{Now: time.Since(c.start)})
	}
}

// Serve runs an HTTP server on a listener from Listen until ctx ends, and returns when all its calls and supply
// connections have ended.
func Serve(ctx context.Context, l net.Listener, handler http.Handler) error {
	var calls sync.RWMutex // held for reading by each call, and for good once the server has ended
	defer calls.Lock()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	server := &http.Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if !calls.TryRLock() {
				panic(http.ErrAbortHandler)
			}
			defer calls.RUnlock()
			handler.ServeHTTP(w, r)
		}),
		BaseContext:       func(net.Listener) context.Context { return ctx },
		ReadHeaderTimeout: 10 * time.Second,
		ReadTimeout:       30 * time.Second,
		IdleTimeout:       2 * time.Minute,
		ErrorLog:          slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug),
	}
	context.AfterFunc(ctx, func() { server.Close() })
	if err := server.Serve(l); ctx.Err() == nil {
		return err
	}
	return nil
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
