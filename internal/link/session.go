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
	maxSessionsPerViewer = 4
	// homeFor is how long after a report a path counts as its phone's home.
	homeFor = 2 * plan.Slot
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
	offset     time.Duration
	stampedAt  time.Duration
	reportedAt time.Duration
	bufferEnd  time.Duration
	tickAt     time.Duration
	granted    proto.Granted // the last one sent, with Born on the link's clock

	viewing  int
	feed     media.ID   // as the phone named it: with no Take, it stands for whichever is current
	take     media.Take // the one that the phone was last told of
	listed   int        // the highest seq of that take that the phone has been told of; -1 if none
	unlisted bool       // the feed may have a higher one, or another take
}

// open starts a session for a phone whose ticket has been checked, and ends the viewer's oldest if it has too many.
func (l *link) open(id plan.ViewerID, stamp time.Duration, out outlet, mostSessions int) *session {
	now := l.lock()
	defer l.mu.Unlock()
	v := l.viewers[id]
	if v == nil {
		v = newViewer(now, id)
		l.viewers[id] = v
		l.door.refund()
		l.entitle(now, v)
	}
	if len(v.sessions) >= mostSessions {
		v.sessions[0].close()
	}
	s := &session{link: l, viewer: v, outlet: out, reportedAt: now - homeFor}
	s.stamp(now, stamp)
	s.path.Signal(now, 0)
	v.sessions = append(v.sessions, s)
	l.sessions[s], v.account.Connections = struct{}{}, len(v.sessions)
	s.say(now, s.news(now, proto.Append(l.frame[:0], &proto.Welcome{Version: proto.Version, Link: l.id, Ladder: l.ladder})))
	s.watchFlight() // that the welcome drains is the first sign that a dead wire is back
	return s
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
	err := proto.Each(frame, func(message proto.Message) error {
		switch m := message.(type) {
		case *proto.Report:
			s.report(now, m)
		case *proto.Watch:
			s.watch(now, m)
		case *proto.Request:
			reply, asked = s.request(now, m, reply), true
		case *proto.Cancel:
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
	if asked && (l.timerAt > now+leastSleep || l.pressed(now)) {
		l.pump(now)
	}
	return nil
}

func (s *session) stamp(now, stamp time.Duration) { s.offset, s.stampedAt = stamp-now, now }

func (s *session) home(now time.Duration) bool { return now < s.reportedAt+homeFor }

func (s *session) report(now time.Duration, m *proto.Report) {
	s.stamp(now, m.Stamp)
	s.reportedAt, s.tickAt = now, now
	s.bufferEnd = now + time.Duration(m.Report.BufferMs)*time.Millisecond
	// The waits add up to what operators are alerted by.
	m.Report.WaitedMs = min(m.Report.WaitedMs, int(min(now-s.viewer.reportedAt, mostWaited).Milliseconds()))
	m.Report.Viewer, s.viewer.reportedAt = s.viewer.id, now
	s.link.passOn(m.Report)
}

func (s *session) watch(now time.Duration, m *proto.Watch) {
	feed := media.ParseID(m.Feed)
	if m.Viewing != s.viewing || feed != s.feed {
		s.dropRequests()
	}
	s.path.Signal(now, m.SignalKbps)
	s.stamp(now, m.Stamp)
	s.viewing, s.feed = m.Viewing, feed
	s.listed, s.unlisted, s.tickAt = -1, m.Feed != "", now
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
	s.link.frame = frame // keeps the room that it has grown to
	if s.closed {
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

// watchFlight has the pump poll the path until all that was sent on it is acknowledged.
func (s *session) watchFlight() {
	if !s.inFlight && !s.closed {
		s.inFlight = true
		s.link.inFlight = append(s.link.inFlight, s)
	}
}
