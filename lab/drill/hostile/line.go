package hostile

import (
	"context"
	"crypto/tls"
	"math"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/gorilla/websocket"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/viewer"
)

const patience = 3 * time.Second

// target is one link, as one phone reaches it.
type target struct {
	*phone
	path viewer.Path
}

func (t target) dialTCP(ctx context.Context) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	conn, err := t.config.DialContext(ctx, "tcp", t.path.Address)
	if err != nil {
		return nil, err
	}
	return conn, conn.(*net.TCPConn).SetLinger(0) // or it would run out of ports
}

func (t target) dialTLS(ctx context.Context, _, _ string) (net.Conn, error) {
	tcp, err := t.dialTCP(ctx)
	if err != nil {
		return nil, err
	}
	config := t.config.TLS.Clone()
	config.ServerName, _, _ = net.SplitHostPort(t.path.Address)
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	conn := tls.Client(tcp, config)
	if err := conn.HandshakeContext(ctx); err != nil {
		_ = tcp.Close()
		return nil, err
	}
	return conn, nil
}

// line is a path with a good ticket. One goroutine may write to it, and one read.
type line struct {
	target
	ws       *websocket.Conn
	viewing  int
	lastID   int
	reported time.Time

	mu      sync.Mutex // guards what it has heard
	top     plan.Rung
	granted plan.Rung
	listing media.Listing
}

// connect opens a line on which a feed is listed, hands it to use, and closes it. The greeting follows the Watch.
func (t target) connect(ctx context.Context, signal plan.Kbps, use func(*line), greeting ...proto.Message) {
	l := &line{target: t}
	dialer := websocket.Dialer{
		NetDialTLSContext: t.dialTLS, HandshakeTimeout: patience,
		Subprotocols: proto.Subprotocols(append([]proto.Message{&proto.Hello{Version: proto.Version, Ticket: t.config.Ticket}, l.watch(signal)}, greeting...)...),
	}
	ws, response, err := dialer.DialContext(ctx, "wss://"+t.path.Address+proto.PathURL, nil)
	if err != nil {
		return
	}
	_ = response.Body.Close()
	defer ws.Close()
	l.ws = ws
	ok := true
	for ok && len(l.listing.Entries) == 0 {
		ok = l.hear()
	}
	if ok {
		use(l)
	}
}

// say sends one frame, and tells whether the line is still open.
func (l *line) say(messages ...proto.Message) bool {
	var frame []byte
	for _, m := range messages {
		frame = proto.Append(frame, m)
	}
	_ = l.ws.SetWriteDeadline(time.Now().Add(patience))
	return l.ws.WriteMessage(websocket.BinaryMessage, frame) == nil
}

// hear reads one frame, and tells whether the line is still open.
func (l *line) hear() bool {
	_ = l.ws.SetReadDeadline(time.Now().Add(patience))
	_, frame, err := l.ws.ReadMessage()
	l.mu.Lock()
	defer l.mu.Unlock()
	return err == nil && proto.Each(frame, func(message proto.Message) error {
		switch m := message.(type) {
		case *proto.Welcome:
			l.top = m.Ladder.Top()
		case *proto.Granted:
			l.granted = m.Grant.Rung
		case *proto.Listed:
			if len(m.Listing.Entries) > 0 {
				l.listing = m.Listing
			}
		}
		return nil
	}) == nil
}

// listen reads all that comes, until the line closes.
func (l *line) listen() {
	for l.hear() {
	}
}

// every sends what next returns, with a report each slot, until the line closes or ctx ends.
func (l *line) every(ctx context.Context, period time.Duration, next func() []proto.Message) {
	for ok := true; ok; {
		messages := next()
		if time.Since(l.reported) >= plan.Slot {
			messages, l.reported = append(messages, l.report()), time.Now()
		}
		ok = (len(messages) == 0 || l.say(messages...)) && sleep.For(ctx, period)
	}
}

// report claims the best screen, a buffer that lets it climb, hours of waiting, and endless paths: to its own links,
// and to link 0, which is mostly out of its reach.
func (l *line) report() proto.Message {
	l.mu.Lock()
	defer l.mu.Unlock()
	r := plan.Report{Phase: plan.Playing, MaxRung: l.top, Held: l.top, BufferMs: 1500, WaitedMs: math.MaxInt32}
	for _, path := range l.config.Paths {
		r.Paths = append(r.Paths, plan.Path{Link: path.Link, SignalKbps: math.MaxInt32})
	}
	r.Paths = append(r.Paths, plan.Path{SignalKbps: math.MaxInt32})
	return &proto.Report{Report: r}
}

// watch taps any feed.
func (l *line) watch(signal plan.Kbps) proto.Message {
	l.viewing++
	return &proto.Watch{Viewing: l.viewing, Feed: l.gang.anyFeed(), SignalKbps: signal}
}

// request asks for all of one of the listed segments, at the top rung. It replaces the fourth request before it.
func (l *line) request(due time.Duration) *proto.Request {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.lastID++
	entries := l.listing.Entries
	return &proto.Request{
		ID: 1 + l.lastID%4, Take: l.listing.Take, Seq: entries[rand.N(len(entries))].Seq,
		Rung: l.top, Pieces: math.MaxUint32, Due: due, Manifest: true,
	}
}

// opening asks for all of whichever segment the link picks, at the one rung that needs no plan.
func opening(id int) proto.Message {
	return &proto.Request{ID: id, Opening: true, Pieces: math.MaxUint32, Due: overdue, Manifest: true}
}

// modest asks for the granted rung instead, which no link can refuse and the neighbours keep in its cache.
func (l *line) modest(due time.Duration) *proto.Request {
	r := l.request(due)
	l.mu.Lock()
	defer l.mu.Unlock()
	r.Rung = l.granted
	return r
}

func (l *line) feed() string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.listing.Feed
}
