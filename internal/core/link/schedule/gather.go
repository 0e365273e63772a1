package schedule

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// A link's time goes on writes and not on bytes: a part, a status on a quiet path, and the polls after each. On a radio each write also
// takes a turn on the air, and others for its acknowledgements. So a piece that is not needed soon goes in a longer write:
//
//   - A link that is short of processor time writes to each path as seldom as the phone allows, and sends all that has gathered for it then.
//   - A radio gathers parts until they are worth a turn.
//
// On a wire that gains little, since a phone's parts are dealt over several links.

const (
	// GatherLead is the deadline under which a piece does not wait. It leaves a phone the time for a rescue.
	GatherLead = proto.MostQuiet + 3*proto.RepairTime
	// wholeWrite is the airtime from which a longer write would save little: most of one turn.
	wholeWrite = 3 * time.Millisecond
	// GatheredLack is how much of the live delay a piece that waits may lack. A phone that lacks a third lowers its rung.
	GatheredLack = 0.3
	// ThriftyLack takes its place at a thrifty link.
	ThriftyLack = 0.45
)

// NextReview is how long after one review the next is due.
func (s *Scheduler) NextReview() time.Duration {
	if s.Link.Governor().Thrifty() {
		return 2 * ReviewEvery
	}
	return ReviewEvery
}

// Sparing tells whether the link is thrifty, and a path's phone has been told so.
func (s *Scheduler) Sparing(p *Path) bool {
	return s.Link.Governor().Thrifty() && p.ToldQuiet > proto.MostQuiet
}

// quiet tells whether a path must be written to before the next review. A link that crawls cannot keep its paths from seeming down, and to
// try would leave it no time for batches and plans. It writes as to those that rest, and a phone that has heard of the overload stays connected.
func (s *Scheduler) quiet(now time.Duration, p *Path) bool {
	g, most := s.Link.Governor(), proto.MostQuiet
	switch {
	case p.Subscription.Feed == "":
		return false
	case !s.Sparing(p) || p.blocked:
		most -= min(s.Estimator.Wait(), most/2) // or a phone behind a long queue would leave for an edge that has no grant for it
	case g.Crawling() || p.ToldQuiet == proto.RestingQuiet:
		return now >= p.RestsUntil()
	default:
		most = proto.OverloadedQuiet - g.Lateness()
	}
	return now+s.NextReview()+g.NextTick() > p.wroteAt+most
}

// gathers tells whether a piece that is due at some time should wait for the path's next write. A thrifty link has it wait while more of its
// segment is being filmed. A radio does so only on a path that has caught up with its camera, until there is a whole write.
func (s *Scheduler) gathers(now time.Duration, p *Path, due time.Duration, filmed bool) bool {
	if !p.IsPhone() || p.frame != 0 || due <= now+GatherLead || s.quiet(now+ReviewEvery, p) {
		return false
	}
	if s.Link.Governor().Thrifty() {
		return !filmed && s.Lacking(due-now-s.NextReview()) < ThriftyLack
	}
	return s.Estimator.Radio != nil && p.caughtUp && s.Lacking(due-now) < GatheredLack && p.Rate.Airtime(s.atHand(now, &p.Subscription)) < wholeWrite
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

// goesOn tells whether a write that has so many pieces should take the path's next too, ahead of its turn.
func (s *Scheduler) goesOn(now time.Duration, p *Path, pieces int) bool {
	switch {
	case !p.Queued() || !p.Viewer.account.within(now, false):
		return false
	case s.Link.Governor().Thrifty():
		return p.Rate.HasRoom()
	case s.Estimator.Radio == nil || pieces >= p.gatheredParts() || p.frame == 0 || s.queue[0].next.due <= now+GatherLead:
		return false
	}
	return p.Rate.Airtime(s.frames[p.frame-1].Bytes) < wholeWrite && p.next.part.Bytes*p.next.slices.Len()/media.SlicesPerPart <= p.Rate.Left()
}

// Promote has a path on a radio get its piece next if it must soon be written to anyway, and nobody is short of time. A status alone
// would take a turn too.
func (s *Scheduler) Promote(now time.Duration, p *Path) {
	if next := p.next; s.Estimator.Radio != nil && p.Queued() && s.queue[0].next.due > now+GatherLead && s.quiet(now+ReviewEvery, p) {
		next.due = s.queue[0].next.due
		s.queue.remove(p)
		p.next = next
		s.queue.add(p)
	}
}

// unplaced tells whether a path is sent no video. At a thrifty link, an idle wire is no idle capacity.
func (s *Scheduler) unplaced(p *Path) bool {
	return p.Viewer.account.share == 0 && s.Link.Governor().Thrifty()
}

// Rests tells whether its phone is to keep quiet and expect silence. A fan who waits would otherwise cost as many writes as one who plays.
func (s *Scheduler) Rests(p *Path) bool {
	return s.unplaced(p) && p.IsPhone() && p.Subscription.Feed != ""
}

// RestsUntil is when a path that rests is next written to. Fans are turned away together, and their statuses would fill one long tick. So
// each viewer has a beat of its own, which the golden ratio spreads evenly.
func (p *Path) RestsUntil() time.Duration {
	beat := time.Duration(p.Viewer.Seat.ID()%1000) * proto.RestingQuiet * 618 / 1000
	return p.wroteAt + proto.RestingQuiet - (p.wroteAt+beat)%proto.RestingQuiet
}

// gatheredParts is how many are filmed between two writes to a quiet path, rounded up.
func (p *Path) gatheredParts() int { return int(p.Subscription.cadence.In(proto.MostQuiet)) + 1 }
