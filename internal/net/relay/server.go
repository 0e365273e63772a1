package relay

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/net/inbound"
	"github.com/kestrel-fabric/kestrel/internal/trust"
)

const (
	// maxRequestBytes bounds a frame from the node that dialled.
	maxRequestBytes = 4 << 10
	// requestsPerSecond bounds the work, much of it under a lock, that one node can cause. More are read only as the rate allows. A link
	// that watches 130 feeds at every rung sends 400.
	requestsPerSecond = 2000
)

// Server is the serving side of relay connections. Each node has one, which lasts until its request's context ends.
type Server struct {
	// Accept is called for each connection. It returns who hears its messages, one at a time, and who hears of its end.
	Accept func(*Conn) (hear func(proto.Message), ended func())
	// Ladder is this node's.
	Ladder plan.Ladder
	// TakesTurns is for an origin, whose connections can then carry detours.
	TakesTurns bool
	// SentBytes counts the video that has left.
	SentBytes atomic.Int64

	newest sync.Map // each node's *Conn, by its name
	turns  turns
}

func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if got := r.Header.Get("Upgrade"); got != protocol {
		http.Error(w, fmt.Sprintf("this node speaks %s, not %q", protocol, got), http.StatusUpgradeRequired)
		return
	}
	if err := s.Ladder.Match(ladderIn(r.Header)); err != nil && s.Ladder != nil {
		w.Header().Set(ladderHeader, ladderText(s.Ladder))
		http.Error(w, err.Error(), http.StatusConflict)
		return
	}
	conn, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	conn.SetDeadline(time.Time{})
	c, ctx := newConn(r.Context(), inbound.Accepted(conn).(*tls.Conn))
	c.Peer, _ = trust.PeerOf(*r.TLS)
	c.Carried = r.URL.RawQuery == carriedQuery
	c.frames = fmt.Appendf(nil, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: %s\r\n\r\n", protocol)
	if older, ok := s.newest.Swap(c.Peer.Name, c); ok {
		older.(*Conn).end()
	}
	defer s.newest.CompareAndDelete(c.Peer.Name, c)
	if s.TakesTurns {
		c.turns = &s.turns
		defer s.turns.forget(c)
	}
	var writer sync.WaitGroup
	defer writer.Wait()
	defer c.end()
	writer.Go(func() { c.write(ctx, time.Tick(pulseEvery), &s.SentBytes) })
	hear, ended := s.Accept(c)
	defer ended()
	c.readRequests(ctx, buffered, hear)
}

// readRequests passes on the messages of the node that dialled, until the connection ends.
func (c *Conn) readRequests(ctx context.Context, in io.Reader, hear func(proto.Message)) {
	pace := rate.NewLimiter(requestsPerSecond, requestsPerSecond)
	for err := error(nil); err == nil; {
		var frame []byte
		if frame, err = proto.ReadFramed(in, nil, maxRequestBytes); err != nil {
			return
		}
		known := false
		err = proto.Each(frame, func(m proto.Message) error {
			known = true
			if _, is := m.(*proto.Receipt); is && c.turns != nil && c.turns.received(c) {
				return nil
			}
			hear(m)
			if m, is := m.(*proto.Cancel); is { // only now can no more of its parts be queued
				c.queue(func() { c.parts.Cancel(m.Ref) })
			}
			return pace.Wait(ctx)
		})
		if err == nil && !known {
			err = pace.Wait(ctx)
		}
	}
}

// strangers allows for every link's dialling at once, after a restart.
const strangers = 512

// Port is what a Server must be served on.
func Port(config *tls.Config) inbound.Port {
	return inbound.Port{Strangers: strangers, TLS: config, Raw: true, Wrap: func(c net.Conn) net.Conn { return newSocket(c) }}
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
	}
	context.AfterFunc(ctx, func() { server.Close() })
	if err := inbound.Serve(server, l); ctx.Err() == nil {
		return err
	}
	return nil
}
