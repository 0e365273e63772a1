package link

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/kestrel-fabric/kestrel/internal/link/meter"
	"github.com/kestrel-fabric/kestrel/internal/link/queue"
	"github.com/kestrel-fabric/kestrel/internal/plan"
	"github.com/kestrel-fabric/kestrel/internal/segment"
	"github.com/kestrel-fabric/kestrel/internal/wire"
)

const (
	// A phone gets a tick every slot on the path that takes its reports, and less often on the others.
	homeTick  = plan.Slot
	otherTick = 900 * time.Millisecond
	// spreadOver is the time over which news for many phones leaves, so that their answers do not come all at once.
	spreadOver = 150 * time.Millisecond
	// listAhead is how long before its buffer runs out a phone should hear of a new segment.
	listAhead = 2200 * time.Millisecond
	// clockMargin allows for a phone's clock running at another speed since its last stamp.
	clockMargin = 10 * time.Millisecond

	maxSessionsPerViewer = 4
)

var (
	errFlood    = errors.New("too many messages")
	errReplaced = errors.New("the ticket is in use on other connections")
)

// outlet is the way to one phone. None of its methods blocks.
type outlet interface {
	// Send takes one frame, and returns how many bytes that puts in flight.
	Send(frame []byte) (int, error)
	Poll() (meter.Reading, error)
	Close()
}

// viewer is one ticket. It outlives its sessions until it has rested, so reconnecting earns nothing.
type viewer struct {
	id       plan.ViewerID
	account  queue.Account
	misses   *rate.Limiter // of the cache
	messages *rate.Limiter
	sessions []*session

	rung       plan.Rung // the highest that a grant in its hands may allow
	rungAt     time.Duration
	reportedAt time.Duration
	observed   int // the last count of the link's in which it was a witness
}

// session is the link's end of one path.
type session struct {
	link     *link
	viewer   *viewer
	outlet   outlet
	path     meter.Path
	requests []*request
	closed   bool
	inFlight bool // it is in the link's list

	// offset is the phone's clock less the link's, or something lower: a stamp is read here after it was taken.
	offset    time.Duration
	homeUntil time.Duration
	bufferEnd time.Duration
	tickAt    time.Duration
	granted   wire.Granted // the last one sent, with Born on the link's clock

	viewing  int
	feed     string
	listed   int  // the highest seq that the phone has been told of; -1 if none
	unlisted bool // the feed may have a higher one
}

// open starts a session for a phone whose ticket has been checked, and ends the viewer's oldest if it has too many.
func (l *link) open(id plan.ViewerID, stamp time.Duration, out outlet, mostSessions int) *session {
	now := l.lock()
	defer l.mu.Unlock()
	v := l.viewers[id]
	if v == nil {
		v = &viewer{id: id, misses: rate.NewLimiter(missesPerSecond, missBurst), messages: rate.NewLimiter(messagesPerSecond, messageBurst), reportedAt: now - mostWaited}
		l.viewers[id] = v
		l.door.refund()
		l.entitle(now, v)
	}
	if len(v.sessions) >= mostSessions {
		v.sessions[0].close()
	}
	s := &session{link: l, viewer: v, outlet: out, offset: stamp - now}
	s.path.Signal(now, 0)
	v.sessions = append(v.sessions, s)
	l.sessions[s], v.account.Connections = struct{}{}, len(v.sessions)
	s.say(now, s.news(now, wire.Append(l.frame[:0], &wire.Welcome{Version: wire.Version, Link: l.id, Ladder: l.ladder})))
	return s
}

// entitle gives a viewer what the plan in force says. One that the plan does not know starts at the lowest rung,
// unless the link is so full that others already wait.
func (l *link) entitle(now time.Duration, v *viewer) {
	var e queue.Entitlement
	lowest := l.ladder[0]
	g, granted := l.ledger.Grant(now, v.id)
	if g.Rung >= v.rung || now > v.rungAt+plan.GrantLife {
		v.rung, v.rungAt = g.Rung, now
	}
	switch {
	case granted && !g.Waiting:
		e = queue.Entitle(l.ledger.Share(g), l.ladder[min(g.Rung, l.ladder.Top())], lowest)
	case !granted && (!l.ledger.TurnsAway(now) || l.ledger.Granted(now) < l.booking.offered*9/10):
		e = queue.Entitle(lowest, lowest, lowest)
	}
	v.account.Entitle(now, e)
}

// end closes the session from outside the lock.
func (s *session) end() {
	s.link.lock()
	defer s.link.mu.Unlock()
	s.close()
}

func (s *session) close() {
	if s.closed {
		return
	}
	s.closed = true
	s.dropRequests()
	s.viewer.sessions = slices.DeleteFunc(s.viewer.sessions, func(other *session) bool { return other == s })
	s.viewer.account.Connections = len(s.viewer.sessions)
	delete(s.link.sessions, s)
	s.outlet.Close()
}

// receive takes in one frame from the phone. After an error the caller ends the session.
func (s *session) receive(frame []byte) error {
	l := s.link
	now := l.lock()
	defer l.mu.Unlock()
	if s.closed {
		return errReplaced
	}
	l.chatter(meter.AckCost)
	reply, asked := l.frame[:0], false
	if !s.viewer.messages.AllowN(l.started.Add(now), 1) {
		return errFlood
	}
	err := wire.Each(frame, func(message wire.Message) error {
		switch m := message.(type) {
		case *wire.Report:
			s.report(now, m)
		case *wire.Watch:
			s.watch(now, m)
		case *wire.Request:
			reply, asked = s.request(now, m, reply), true
		case *wire.Cancel:
			s.cancel(m)
		}
		if !s.viewer.messages.AllowN(l.started.Add(now), 1) {
			return errFlood
		}
		return nil
	})
	if err != nil {
		return err
	}
	if asked || s.tickAt <= now {
		reply = s.news(now, reply)
		s.viewer.messages.ReserveN(l.started.Add(now), len(reply)/bytesPerMessage)
		s.say(now, reply)
	}
	if asked {
		l.pump(now)
	}
	return nil
}

func (s *session) home(now time.Duration) bool { return now < s.homeUntil }

func (s *session) report(now time.Duration, m *wire.Report) {
	if !s.home(now) {
		s.tickAt = now
	}
	s.offset, s.homeUntil = m.Stamp-now, now+2*plan.Slot
	s.bufferEnd = now + time.Duration(m.Report.BufferMs)*time.Millisecond
	// The waits add up to what operators are alerted by.
	m.Report.WaitedMs = min(m.Report.WaitedMs, int(min(now-s.viewer.reportedAt, mostWaited).Milliseconds()))
	m.Report.Viewer, s.viewer.reportedAt = s.viewer.id, now
	s.link.passOn(m.Report)
}

func (s *session) watch(now time.Duration, m *wire.Watch) {
	if m.Viewing != s.viewing || m.Feed != s.feed {
		s.dropRequests()
	}
	s.path.Signal(now, m.SignalKbps)
	s.offset, s.viewing, s.feed = m.Stamp-now, m.Viewing, m.Feed
	s.listed, s.unlisted, s.tickAt = -1, m.Feed != "", now
}

func (s *session) tickSoon(now time.Duration) { s.tickAt = min(s.tickAt, now+rand.N(spreadOver)) }

// hurryGrant brings the next tick forward if the phone's grant has changed, or would otherwise run out.
func (s *session) hurryGrant(now time.Duration) {
	g, ok := s.link.ledger.Grant(now, s.viewer.id)
	if sent := s.granted.Grant; ok && s.home(now) &&
		(g.Rung != sent.Rung || g.Waiting != sent.Waiting || s.granted.Plan.Epoch == 0 || s.tickAt > s.granted.Born+3*plan.Slot) {
		s.tickAt = min(s.tickAt, now+rand.N(spreadOver/3))
	}
}

// news adds to a frame a tick and whatever else the phone has not yet heard.
func (s *session) news(now time.Duration, frame []byte) []byte {
	l := s.link
	frame = wire.Append(frame, &wire.Tick{
		Planned: l.ledger.Fresh(now), Draining: l.draining || l.stopping, PathKbps: s.path.Measured(),
		SpareKbps: l.spare(now, s), Backlog: l.load.Backlog, Slack: l.load.Slack,
	})
	if id, born := l.ledger.Accepted(); id != s.granted.Plan {
		if g, ok := l.ledger.Grant(now, s.viewer.id); ok {
			s.granted = wire.Granted{Plan: id, Born: born, Grant: g}
			frame = wire.Append(frame, &wire.Granted{Plan: id, Born: born + s.offset - clockMargin, Grant: g})
		}
	}
	if s.unlisted {
		frame = s.list(frame)
	}
	if s.tickAt = now + otherTick; s.home(now) {
		s.tickAt = now + homeTick
	}
	return frame
}

// listAtOnce is the most entries in one message. A phone needs only a live feed's two newest to start.
const listAtOnce = 64

func (s *session) list(frame []byte) []byte {
	listing := s.link.supply.Listing(s.feed)
	entries := listing.Entries
	if listing.Kind == segment.Live && s.listed < 0 {
		entries = entries[max(0, len(entries)-3):]
	}
	for len(entries) > 0 && entries[0].Seq <= s.listed {
		entries = entries[1:]
	}
	listing.Entries = entries[:min(len(entries), listAtOnce)]
	s.unlisted = len(entries) > listAtOnce
	for _, e := range listing.Entries {
		if listing.Kind == segment.Live || e.Seq == s.listed+1 { // a gap in a replay is yet to be filled
			s.listed = e.Seq
		}
	}
	return wire.Append(frame, &wire.Listed{Viewing: s.viewing, Listing: listing})
}

// say sends a frame with no video in it.
func (s *session) say(now time.Duration, frame []byte) {
	if !s.inFlight && s.path.Unpolled(now) > pollIdleAfter {
		s.poll(now)
	}
	s.link.chatter(s.write(now, frame))
}

// write sends a frame, and returns its cost on the wire.
func (s *session) write(now time.Duration, frame []byte) int {
	if s.link.frame = frame; s.closed {
		return 0
	}
	bytes, err := s.outlet.Send(frame)
	if err != nil {
		s.close()
		return 0
	}
	s.path.Wrote(now, bytes)
	return meter.Cost(bytes)
}

const (
	// pollIdleAfter is how often a path with no video in flight is looked at.
	pollIdleAfter = 2 * time.Second
	// giveUpAfter is how long a phone may acknowledge nothing before its connection is closed.
	giveUpAfter = 8 * time.Second
)

func (s *session) poll(now time.Duration) {
	reading, err := s.outlet.Poll()
	if err == nil {
		s.link.drained += s.path.Polled(now, reading, s.link.wire.Suspect(now))
	}
	if err != nil || s.path.Quiet() > giveUpAfter {
		s.close()
	}
}
