package schedule

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// A radio gives equal turns to all who have packets waiting, whatever their deadlines and their grants, and each burst of other traffic is one more.
// The more the link queues there, the more of the time it takes, and the longer a round of turns lasts. But time that is taken from other traffic
// is only borrowed, and a phone that needs a tenth of the time falls behind once ten are waiting. So on a radio deadline order is not enough:
//
//   - Buffers pay for other traffic first. The link borrows only as they run dry, and not while that leaves behind a phone which uses every turn.
//   - The more time a phone needs, the further ahead of the others it is served. They can catch up later, and it cannot.
//   - When those who are settled run dry, fans who have just tapped or roamed in wait behind them, the longer the more time they need.
//
// journal/borrowed-airtime.md has what each buys.

const (
	// The radio's queue grows once fans lack borrowLack of the live delay, and is mostWidened longer when they have nothing in hand.
	borrowLack, mostWidened = 0.65, 2.5
	// It grows crowdLack sooner while a crowd of roamers takes over crowdAir, since each that has yet to be located has a turn of every round.
	crowdLack, crowd, crowdAir = 0.15, 3, plan.AllAir / 10
	// It is shorter by mostNarrowed once a path is narrowedBehind the others, or behind GatheredLack if they have more in hand.
	mostNarrowed, narrowedBehind = 0.5, 800 * time.Millisecond
	// Each hundredth of the radio's time that a path needs puts it leadPerPercent early, up to mostLead.
	leadPerPercent, mostLead = 100 * time.Millisecond, 3 * plan.Slot
	// It puts an unsettled one yieldPerPercent late, while a settled one lacks dryLack of the live delay. That is at most one in yieldShare of what
	// the delay has beyond a slot, which is less than the settled one has in hand. So it starves nobody.
	yieldPerPercent, yieldShare, dryLack = 250 * time.Millisecond, 5, 0.75
)

// ReviewTurns sizes a radio's queue, and finds whether settled fans are running dry. Paths with less than the link's slack say nothing of the rest.
func (s *Scheduler) ReviewTurns(now, slack time.Duration, roamers int) {
	starved, others := proto.MostBuffer, proto.MostBuffer
	s.dry = false
	for p := range s.queue.paths {
		if p.Starting(now) || p.Rate.Astray(now) || !s.Entitled(now, p.Viewer, false) {
			continue
		}
		inHand, settled := p.next.due-now, p.Viewer.Settled(now)
		s.dry = s.dry || settled && s.Lacking(inHand) > dryLack
		switch awaits := p.Rate.AwaitsTurns(); {
		case awaits && settled:
			starved = min(starved, inHand)
		case !awaits && inHand >= slack:
			others = min(others, inHand)
		}
	}
	behind := min(others, s.keeping(GatheredLack)) - starved
	narrowing := min(max(float64(behind)/float64(narrowedBehind), 0), 1)
	lack := s.Lacking(others) - borrowLack
	if roamers >= crowd && s.Estimator.Air-s.Estimator.Radio.Usual() > crowdAir {
		lack += crowdLack
	}
	widening := mostWidened * min(max(lack/(1-borrowLack), 0), 1)
	s.Estimator.Radio.Press((1-narrowing)*widening - narrowing*mostNarrowed)
}

// needs is the hundredths of a radio's time that a path takes at some rung. To ask for more than the grant counts for nothing.
func (s *Scheduler) needs(p *Path, rung plan.Rung) float64 {
	return 100 * float64(min(s.Ladder[rung], p.Viewer.Seat.Rate.Kbps)) / float64(p.Rate.SoloKbps())
}

// lead is how early a path's pieces of some rung are served. That comes out of the others' buffers, so an unsettled viewer gets none on a quiet radio.
func (s *Scheduler) lead(now time.Duration, p *Path, rung plan.Rung) time.Duration {
	if r := s.Estimator.Radio; r == nil || !p.Viewer.Settled(now) && r.Free() > s.Estimator.Air*19/20 {
		return 0
	}
	return min(mostLead, time.Duration(s.needs(p, rung)*float64(leadPerPercent)))
}

// yield is how late they are.
func (s *Scheduler) yield(now time.Duration, p *Path, rung plan.Rung) time.Duration {
	if s.Estimator.Radio == nil || !s.dry || p.Viewer.Settled(now) {
		return 0
	}
	return min(max(0, s.LiveDelay-plan.Slot)/yieldShare, time.Duration(s.needs(p, rung)*float64(yieldPerPercent)))
}

// aheadOf is the granted path whose lead puts it furthest before the most urgent one, or else that. Nothing goes before a fan who is about to wait.
func (s *Scheduler) aheadOf(now time.Duration, first *Path) *Path {
	if s.Estimator.Radio == nil || first.next.due <= now+mostDoubt {
		return first
	}
	for _, e := range s.queue {
		if p := e.path; e.early < first.next.due-first.next.lead && p.Rate.HasRoom() && p.Viewer.Seat.Granted(now) && s.Entitled(now, p.Viewer, false) {
			first = p
		}
	}
	return first
}
