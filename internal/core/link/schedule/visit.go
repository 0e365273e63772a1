package schedule

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// A link's time goes on writes and not on bytes. On a radio each write also takes a turn on the air, and others for its acknowledgements.
// So a path is served by the visit: when its earliest deadline comes up, one write takes its later pieces too. The others wait for that, so
//
//	a visit is as long as the link's slack allows, and a write as long as its own pieces can wait.
//
// With no slack, that is one part, in pieces that a tap can overtake. A link that is short of processor time is the far end: its visits take
// all that is at hand. journal/visits.md has what each number buys.

const (
	// A visit reaches as far beyond the next deadline of the link as that is beyond leastSlack, and no further than mostReach.
	leastSlack, mostReach = 300 * time.Millisecond, 400 * time.Millisecond
	// A write may take an eighth of the time until its piece plays, and at most longestWrite. A tap may find that in its way.
	longestWrite = 80 * time.Millisecond
	// wholeWrite is the airtime from which a longer write would save little: most of one turn.
	wholeWrite = 3 * time.Millisecond
	// GatheredLack is how much of the live delay a piece may lack while it waits for a visit. A phone that lacks a third lowers its rung.
	GatheredLack = 0.3
	// ThriftyLack takes its place at a thrifty link.
	ThriftyLack = 0.45
)

// room is how many more bytes a path's write may take, by its deadline. A phone sees none of a frame until all of it has come.
func (s *Scheduler) room(now time.Duration, p *Path) int {
	// A phone that has just been waiting may well ask for more at once, and the socket of a path that is slower than its rung may never empty.
	if now < p.Viewer.account.urgentAt+proto.MostQuiet || p.Rate.Kbps(now) < s.Ladder[p.next.request.Rung] {
		return 0
	}
	due := p.next.due
	if p.frame != 0 {
		due = min(due, s.frames[p.frame-1].due)
	}
	return p.Rate.LeftFor(min((due-now)/8, longestWrite))
}

// goesOn tells whether a visit that has so many pieces takes the path's next too, ahead of its turn.
func (s *Scheduler) goesOn(now time.Duration, p *Path, pieces int) bool {
	if !p.Queued() || !p.Viewer.account.within(now, false) {
		return false
	}
	if s.Link.Governor().Thrifty() {
		return p.Rate.HasRoom() && s.Estimator.Open()
	}
	if p.frame == 0 {
		return false
	}
	written, first := s.frames[p.frame-1].Bytes, s.queue[0].due
	if s.Estimator.Radio != nil {
		return first > now+proto.NeededWithin && pieces < p.gatheredParts() && p.Rate.Airtime(written) < wholeWrite && p.next.bytes() <= p.Rate.Left()
	}
	return p.next.due <= first+min(first-now-leastSlack, mostReach) && written < s.Estimator.LongestVisit() && 2*p.next.bytes() <= 3*s.room(now, p)
}

// gathers tells whether a piece that is due at some time waits for more of its segment, and notes until when. A thrifty link has it wait while that is being filmed.
// A radio does so only on a path that has caught up with its camera, until there is a whole write. A full wire has a backlog anyway.
func (s *Scheduler) gathers(now time.Duration, p *Path, due time.Duration, filmed bool) bool {
	var inHand time.Duration
	switch {
	case !p.IsPhone() || p.frame != 0 || due <= now+proto.NeededWithin:
		return false
	case s.Link.Governor().Thrifty() && !filmed:
		inHand = s.keeping(ThriftyLack) + s.NextReview()
	case !s.Link.Governor().Thrifty() && s.Estimator.Radio != nil && p.caughtUp && p.Rate.Airtime(s.atHand(now, &p.Subscription)) < wholeWrite:
		inHand = s.keeping(GatheredLack)
	default:
		return false
	}
	if until := min(due-max(inHand, proto.NeededWithin), s.silentUntil(p)-ReviewEvery); now < until {
		p.gatheredUntil = until
	}
	return p.gatheredUntil != 0
}

// keeping is the time in hand that lacks so much of the live delay.
func (s *Scheduler) keeping(lack float64) time.Duration {
	return time.Duration((1 - lack) * float64(s.LiveDelay))
}

// atHand counts the bytes that a subscription is owed, and that the store has.
func (s *Scheduler) atHand(now time.Duration, sub *Subscription) (bytes int) {
	for i := range sub.requests {
		r := &sub.requests[i]
		parts, _ := s.Link.Store().Parts(now, sub.ref(r))
		for _, part := range parts {
			bytes += part.Bytes * r.Slices[part.Index].Len() / media.SlicesPerPart
		}
	}
	return bytes
}

// promote has a path on a radio visited next, in place of the status that it would soon need, unless somebody is short of time. On a wire that costs rungs.
func (s *Scheduler) promote(now time.Duration, p *Path) {
	if next := p.next; s.Estimator.Radio != nil && p.Queued() && s.queue[0].due > now+proto.NeededWithin {
		next.due = s.queue[0].due
		s.queue.remove(p)
		p.next = next
		s.queue.add(p)
	}
}

// gatheredParts is how many are filmed between two writes to a quiet path, rounded up.
func (p *Path) gatheredParts() int { return int(p.Subscription.cadence.In(proto.MostQuiet)) + 1 }
