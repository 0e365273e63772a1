package link

import (
	"errors"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/link/meter"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

const (
	maxPathsPerViewer = 4
	// pollIdleAfter is how often a path with no video in flight is polled.
	pollIdleAfter = 2 * time.Second
	// giveUpAfter is how long a phone may acknowledge nothing before its connection is closed.
	giveUpAfter = 8 * time.Second
)

// ErrFlood means that a viewer has sent too many messages.
var ErrFlood = errors.New("too many messages")

// Path is the link's end of one connection to a phone, or of one response to a stock player.
type Path struct {
	// Conn is the caller's.
	Conn any

	link     *Link
	viewer   *viewer
	place    int // in the link's list, unless closed
	meter    meter.Path
	requests []*request
	lastSend int // the place of its last frame among the Sends
	closed   bool
	// It is in the link's lists of these names.
	inFlight, stale bool
	// A stock path carries one segment and no news. It is finished once all of that has been sent.
	stock, finished bool

	// offset is the phone's clock less the link's, or something lower: a stamp is read here after it was taken.
	offset     time.Duration
	stampedAt  time.Duration
	reportedAt time.Duration
	bufferEnd  time.Duration
	tickAt     time.Duration
	granted    proto.Granted // the last one sent, with Born on the link's clock
	inPlan     bool          // the newest plan accepted has a grant for the viewer

	viewing  int
	feed     media.ID   // as the phone named it: with no Take, it stands for whichever is current
	take     media.Take // the one that the phone was last told of
	listed   int        // the highest seq of that take that the phone has been told of; -1 if none
	unlisted bool       // the feed may have a higher one, or another take
}

// Knows tells whether a viewer has been here lately.
func (l *Link) Knows(id plan.ViewerID) bool { return l.viewers[id] != nil }

// Open starts a path for a phone that has said Hello, and whose ticket has been checked. The rest of its greeting is
// answered in the same frame as the Hello. If that is a flood, the path is among the Closes.
func (l *Link) Open(now time.Duration, id plan.ViewerID, stamp time.Duration, conn any, rest ...proto.Message) *Path {
	p := l.open(now, id, conn, maxPathsPerViewer)
	p.stamp(now, stamp)
	p.meter.Wrote(now, 0) // the end of the handshake is still in flight, and has not been since the link started
	_ = l.receive(now, p, rest, &proto.Welcome{Version: proto.Version, Link: l.ID, Ladder: l.Ladder})
	return p
}

// open ends the viewer's oldest path if it has too many.
func (l *Link) open(now time.Duration, id plan.ViewerID, conn any, mostPaths int) *Path {
	v := l.viewers[id]
	if v == nil {
		v = newViewer(now, id)
		l.viewers[id] = v
		l.entitle(now, v)
	}
	if len(v.paths) >= mostPaths {
		v.paths[0].close()
	}
	p := &Path{Conn: conn, link: l, viewer: v, place: len(l.paths), meter: meter.Path{Wire: l.wire}, reportedAt: now - mostWaited}
	p.meter.Signal(now, 0)
	l.paths, v.paths = append(l.paths, p), append(v.paths, p)
	v.account.Connections = len(v.paths)
	return p
}

// Closed says that a path's connection has failed, or that its response is over. It may be repeated.
func (l *Link) Closed(now time.Duration, p *Path) {
	if p.finished && !p.closed {
		l.served(now, p)
	}
	p.close()
}

func (p *Path) close() {
	if p.closed {
		return
	}
	l, v := p.link, p.viewer
	p.closed = true
	p.dropRequests()
	v.paths = slices.DeleteFunc(v.paths, func(other *Path) bool { return other == p })
	v.account.Connections = len(v.paths)
	last := l.paths[len(l.paths)-1]
	l.paths[p.place], last.place = last, p.place
	l.paths, l.work.Closes = l.paths[:len(l.paths)-1], append(l.work.Closes, p)
}

// Receive takes in the messages of one frame from a phone. A ping is a frame with none. After ErrFlood the path is closed.
func (l *Link) Receive(now time.Duration, p *Path, messages ...proto.Message) error {
	l.Overhead(meter.AckCost)
	return l.receive(now, p, messages)
}

// receive starts its answer with first.
func (l *Link) receive(now time.Duration, p *Path, messages []proto.Message, first ...proto.Message) error {
	if p.closed {
		return nil
	}
	if !p.viewer.messages.AllowN(dated(now), 1+len(messages)) {
		p.close()
		return ErrFlood
	}
	var reply []proto.Message
	for _, message := range messages {
		switch m := message.(type) {
		case *proto.Report:
			p.report(now, m)
		case *proto.Watch:
			p.watch(now, m)
		case *proto.Request:
			if m.Opening {
				reply = append(reply, p.opening(now, *m)...)
			} else {
				reply = append(reply, p.request(now, m)...)
			}
		case *proto.Cancel:
			p.cancel(m)
		}
	}
	if len(reply) > 0 {
		l.hurry(now)
	}
	if len(reply) > 0 || p.tickAt <= now {
		reply = append(p.news(now, first...), reply...) // a phone needs the listing to make sense of a pick
		p.viewer.messages.ReserveN(dated(now), p.say(now, reply...)/bytesPerMessage)
	}
	return nil
}

func (p *Path) stamp(now, stamp time.Duration) { p.offset, p.stampedAt = stamp-now, now }

// home tells whether the phone reports through this path.
func (p *Path) home(now time.Duration) bool { return now < p.reportedAt+2*p.link.reportEvery() }

func (p *Path) report(now time.Duration, m *proto.Report) {
	p.stamp(now, m.Stamp)
	p.reportedAt, p.tickAt = now, now
	p.bufferEnd = now + time.Duration(m.Report.BufferMs)*time.Millisecond
	r := m.Report
	// The waits add up to what operators are alerted by.
	r.WaitedMs = min(r.WaitedMs, int(min(now-p.viewer.reportedAt, mostWaited).Milliseconds()))
	r.Viewer, p.viewer.reportedAt = p.viewer.id, now
	p.link.passOn(r)
}

func (p *Path) watch(now time.Duration, m *proto.Watch) {
	feed := media.ParseID(m.Feed)
	if m.Viewing != p.viewing || feed != p.feed {
		p.dropRequests()
	}
	p.meter.Signal(now, m.SignalKbps)
	p.stamp(now, m.Stamp)
	p.viewing, p.feed = m.Viewing, feed
	p.listed, p.unlisted, p.tickAt = -1, m.Feed != "", now
}

// say sends a frame with no video in it, and returns its length.
func (p *Path) say(now time.Duration, messages ...proto.Message) int {
	l, bytes := p.link, proto.Size(messages...)
	if !p.inFlight && !p.stale && p.meter.Unpolled(now) > pollIdleAfter {
		p.stale, l.stale = true, append(l.stale, p)
	}
	l.said = append(l.said, Send{Path: p, Messages: messages, Bytes: sealed(bytes)})
	return bytes
}

// sealed is the least that WebSocket and TLS make of a frame. The next poll adds whatever more they do. It must not be
// too much: the poll would then find fewer bytes in flight, and take the difference for an acknowledgement.
func sealed(bytes int) int {
	const shortFrame, record, perRecord = 125, 16 << 10, 21
	if bytes > shortFrame {
		bytes += 2
	}
	bytes += 2
	return bytes + (bytes+record-1)/record*perRecord
}

// write hands a frame to the caller, and returns its cost on the wire.
func (l *Link) write(now time.Duration, send Send) int {
	if send.Path.closed {
		return 0
	}
	send.Restart = send.Path.meter.Wrote(now, send.Bytes)
	send.Path.lastSend, l.work.Sends = len(l.work.Sends), append(l.work.Sends, send)
	return meter.Cost(send.Bytes)
}

// Polls lists the paths whose connections should be read before the next Advance. The list is good until the next call.
func (l *Link) Polls(now time.Duration) []*Path {
	l.polls = l.polls[:0]
	for _, p := range l.stale {
		if p.stale = false; !p.closed && !p.inFlight {
			l.polls = append(l.polls, p)
		}
	}
	if l.stale = l.stale[:0]; l.pumpDue(now) {
		for _, p := range l.inFlight {
			if !p.closed && now >= p.meter.NextPoll() {
				l.polls = append(l.polls, p)
			}
		}
	}
	return l.polls
}

// Polled takes in what the kernel says of a path's connection.
func (l *Link) Polled(now time.Duration, p *Path, reading meter.Reading) {
	p.meter.Polled(now, reading)
	if p.meter.Quiet() > giveUpAfter {
		p.close()
	}
}

// watchFlight has the path polled until all that was sent on it is acknowledged.
func (p *Path) watchFlight() {
	if !p.inFlight && !p.closed {
		p.inFlight = true
		p.link.inFlight = append(p.link.inFlight, p)
	}
}
