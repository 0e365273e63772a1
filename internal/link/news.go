package link

import (
	"math/rand/v2"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// News is what a phone hears without asking: ticks, its grant, and the listing of its feed.

const (
	// A message costs a link and a phone far more than its bytes, so ticks ride on answers: to each report on the
	// home path, and to each request. A tick of its own leaves after this much quiet: on the home path, on another
	// while the link is in trouble, and on another while it is calm.
	homeTick, troubledTick, calmTick = plan.Slot + 200*time.Millisecond, 900 * time.Millisecond, plan.SegmentTime + 600*time.Millisecond
	// calmSlack is more than makes any phone lower its rung.
	calmSlack = time.Second
	// spreadOver is the time over which news for many phones leaves, so that their answers do not come all at once.
	spreadOver = 150 * time.Millisecond
	// listAhead is how long before its buffer runs out a phone should hear of a new segment.
	listAhead = 2200 * time.Millisecond
	// A phone's clock may have lost clockMargin since its last stamp, or one part in mostDrift if that is more: a path
	// that takes no reports is stamped only at a tap, which may be a whole match ago.
	clockMargin, mostDrift = 10 * time.Millisecond, 10_000
)

func (s *session) tickSoon(now time.Duration) { s.tickAt = min(s.tickAt, now+rand.N(spreadOver)) }

func (l *link) tickAll(now time.Duration) {
	for s := range l.sessions {
		s.tickSoon(now)
	}
}

// newsAt is when the phone will next hear news: with a tick, or in answer to its next report.
func (s *session) newsAt() time.Duration { return min(s.tickAt, s.reportedAt+plan.Slot) }

// hurryGrant brings the next tick forward if the phone's grant has changed, or would otherwise run out.
func (s *session) hurryGrant(now time.Duration) {
	g, ok := s.link.ledger.Grant(now, s.viewer.id)
	if sent := s.granted.Grant; ok && s.home(now) &&
		(g.Rung != sent.Rung || g.Waiting != sent.Waiting || s.granted.Plan.Epoch == 0 || s.newsAt() > s.granted.Born+3*plan.Slot) {
		s.tickAt = min(s.tickAt, now+rand.N(spreadOver/3))
	}
}

// published has the phones that watch a feed, by its short name or a full one, hear of its new segment: with their next
// tick, if that is soon enough. A new take cannot wait, since it follows a break in which buffers have run down.
func (l *link) published(feed string) {
	current := l.supply.Listing(feed).Take
	now := l.lock()
	defer l.mu.Unlock()
	for s := range l.sessions {
		if s.feed.Feed == feed {
			retaken := s.feed.Take == 0 && s.take != current
			if s.unlisted = true; retaken || s.listed < 0 || s.home(now) && s.newsAt() > s.bufferEnd-listAhead {
				s.tickSoon(now)
			}
		}
	}
}

// news adds to a frame a tick and whatever else the phone has not yet heard.
func (s *session) news(now time.Duration, frame []byte) []byte {
	l := s.link
	tick := &proto.Tick{
		Planned: l.ledger.Fresh(now), Draining: l.leaving(), PathKbps: s.path.Measured(),
		SpareKbps: l.spare(now, s), Backlog: l.load.Backlog, Slack: l.load.Slack, Next: troubledTick,
	}
	if s.home(now) {
		tick.Next = homeTick
	} else if tick.Planned && !tick.Draining && tick.Slack >= calmSlack && tick.SpareKbps >= s.path.Kbps() {
		tick.Next = calmTick
	}
	frame, s.tickAt = proto.Append(frame, tick), now+tick.Next
	if id, born := l.ledger.Accepted(); id != s.granted.Plan {
		if g, ok := l.ledger.Grant(now, s.viewer.id); ok {
			s.granted = proto.Granted{Plan: id, Born: born, Grant: g}
			margin := max(clockMargin, (now-s.stampedAt)/mostDrift)
			frame = proto.Append(frame, &proto.Granted{Plan: id, Born: born + s.offset - margin, Grant: g})
		}
	}
	if s.unlisted {
		frame = s.list(frame)
	}
	return frame
}

const (
	// listAtOnce is the most entries in one message.
	listAtOnce = 64
	// liveAtTap is how many of a live feed's newest a tap is told of. A phone starts at the second newest.
	liveAtTap = 3
)

func (s *session) list(frame []byte) []byte {
	listing := s.link.supply.Listing(s.feed.String())
	if listing.Take != s.take { // its seqs have nothing to do with the last take's
		s.take, s.listed = listing.Take, -1
	}
	entries := listing.Entries
	if listing.Kind == media.Live && s.listed < 0 {
		entries = entries[max(0, len(entries)-liveAtTap):]
	}
	for len(entries) > 0 && entries[0].Seq <= s.listed {
		entries = entries[1:]
	}
	listing.Entries = entries[:min(len(entries), listAtOnce)]
	s.unlisted = len(entries) > listAtOnce
	for _, e := range listing.Entries {
		if listing.Kind == media.Live || e.Seq == s.listed+1 { // a gap in a replay is yet to be filled
			s.listed = e.Seq
		}
	}
	return proto.Append(frame, &proto.Listed{Viewing: s.viewing, Listing: listing})
}

// spare is the rate that one session can expect for an urgent request: what the other urgent ones leave, or an equal share.
func (l *link) spare(now time.Duration, of *session) plan.Kbps {
	pace, sharers := l.wire.Pace().Payload(), 1
	left := pace
	for _, it := range l.queue.Items() {
		if !it.Urgent(now) {
			break
		}
		if s := it.Value.session; s != of && !it.Stuck && it.Within(now) {
			left, sharers = left-s.path.Kbps(), sharers+1
		}
	}
	return max(left, pace/plan.Kbps(sharers))
}
