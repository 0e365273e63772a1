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
	"github.com/kestrel-fabric/kestrel/lab/drill/crowd"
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
	conn, err := t.config.DialContext(crowd.Over(ctx, t.path), "tcp", t.path.Address)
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
	opened   time.Time // the zero of its clock
	reported time.Time
	speed    plan.Speed // that it claims to play at

	mu      sync.Mutex // guards what it has tapped and heard
	viewing int
	name    string
	signal  plan.Kbps
	top     plan.Rung
	granted plan.Rung
	feed    proto.Feed // zero until the link has answered the tap
}

// connect opens a line with a tap, hands it to use once the link has answered that, and closes it.
func (t target) connect(ctx context.Context, signal plan.Kbps, use func(*line), wishes ...proto.Wish) {
	l := &line{target: t, opened: time.Now(), signal: signal}
	l.tap()
	dialer := websocket.Dialer{
		NetDialTLSContext: t.dialTLS, HandshakeTimeout: patience,
		Subprotocols: proto.Subprotocols(&proto.Hello{Version: proto.PhoneVersion, Ticket: t.config.Ticket}, l.subscribe(wishes...)),
	}
	ws, response, err := dialer.DialContext(ctx, "wss://"+t.path.Address+proto.PathURL, nil)
	if err != nil {
		return
	}
	_ = response.Body.Close()
	defer ws.Close()
	l.ws = ws
	ok := true
	for ok && l.feed.Take == 0 {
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
		case *proto.Status:
			l.granted = m.Granted.Grant.Rung
			if m.Viewing == l.viewing && m.Feed.Take != 0 {
				l.feed = m.Feed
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
	r := plan.Report{Phase: plan.Playing, Speed: l.speed, MaxRung: l.top, Held: l.top, BufferMs: 1500, WaitedMs: math.MaxInt32}
	for _, path := range l.config.Paths {
		r.Paths = append(r.Paths, plan.Path{Link: path.Link, SignalKbps: math.MaxInt32})
	}
	r.Paths = append(r.Paths, plan.Path{SignalKbps: math.MaxInt32})
	return &proto.Report{Stamp: time.Since(l.opened), Report: r}
}

// tap chooses any feed for the next subscriptions.
func (l *line) tap() { l.tapOn(l.gang.anyFeed()) }

func (l *line) tapOn(feed string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.viewing, l.name, l.feed = l.viewing+1, feed, proto.Feed{}
}

// subscribe takes wishes whose Plays count from now, and has all their parts due at once. It claims to have seen every piece
// so far, so that the link sends them again.
func (l *line) subscribe(wishes ...proto.Wish) proto.Message {
	l.mu.Lock()
	defer l.mu.Unlock()
	m := &proto.Subscription{
		Stamp: time.Since(l.opened), Viewing: l.viewing, Feed: l.name, Take: l.feed.Take, SignalKbps: l.signal, Seen: math.MaxInt32,
	}
	if l.speed != plan.FullSpeed {
		m.PartTime, m.Rewound = l.speed.Stretch(media.PartTime), true
	}
	for _, w := range wishes {
		w.Plays += m.Stamp
		m.Wishes = append(m.Wishes, w)
	}
	return m
}

// whole wishes for all of a segment.
func whole(seq int, rung plan.Rung, due time.Duration) proto.Wish {
	w := proto.Wish{Seq: seq, Rung: rung, Plays: due}
	for i := range media.Parts {
		w.Slices[i] = media.AllSlices
	}
	return w
}

// greedy wishes for one of the feed's last whole segments, at the top rung.
func (l *line) greedy(due time.Duration) proto.Wish {
	const last = 4
	l.mu.Lock()
	defer l.mu.Unlock()
	return whole(max(0, l.feed.Front()-1-rand.N(last)), l.top, due)
}

// modest wishes for the granted rung instead, which no link can refuse and the neighbours keep in its cache.
func (l *line) modest(due time.Duration) proto.Wish {
	w := l.greedy(due)
	l.mu.Lock()
	defer l.mu.Unlock()
	w.Rung = l.granted
	return w
}

// most subscribes to as many segments as a subscription holds.
func (l *line) most(wish func(due time.Duration) proto.Wish, due time.Duration) []proto.Message {
	var wishes [proto.MaxWishes]proto.Wish
	for i := range wishes {
		wishes[i] = wish(due)
	}
	return []proto.Message{l.subscribe(wishes[:]...)}
}
