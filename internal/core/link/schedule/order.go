package schedule

import (
	"cmp"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/link/estimate"
	"github.com/kestrel-fabric/kestrel/internal/core/link/pathrate"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// pick finds the path to send to, among those whose sockets have room: the earliest deadline of the viewers that are within
// their grants, or else of those that may use idle capacity.
//
// Any number of viewers may come before the plan can turn them away. So once such newcomers are yieldAfter behind, they
// give way to granted viewers who are about to run dry.
func (s *Scheduler) pick(now time.Duration) (beyond *Path) {
	a := s.Admission
	if a.Mute(now) {
		return nil
	}
	if a.IsShort(now) {
		if p := s.seniorInNeed(now); p != nil {
			return p
		}
	}
	var newcomer, dear *Path
	for p := range s.queue.paths {
		switch v := p.Viewer; {
		case newcomer != nil && p.next.due > now+proto.RepairTime:
			return newcomer
		case !p.Rate.HasRoom(), newcomer != nil && !v.Seat.Granted(now):
		case s.isDear(v) && v.account.within(now, p.next.urgent(now)):
			if p.next.due > now+s.keeping(DeferringLack) {
				return cmp.Or(newcomer, dear, p)
			}
			if dear == nil || v.LowestAir < dear.Viewer.LowestAir {
				dear = p
			}
		case s.Entitled(now, v, p.next.urgent(now)):
			if dear != nil && p.next.due > now+s.givesWayWithin(dear.Viewer) {
				return cmp.Or(newcomer, dear)
			}
			if !v.Seat.Newcomer(now) || now < p.next.due+yieldAfter || !s.Ledger.Fresh(now) {
				return s.aheadOf(now, p)
			}
			newcomer = p
		case beyond == nil && !a.Guest() && v.mayUseIdle(now) && (v.Seat.Served() || !a.CrowdsOut(now, &v.Seat)):
			beyond = p
		}
	}
	return cmp.Or(newcomer, dear, beyond)
}

// On a radio that cannot carry everybody, a viewer is dear if its lowest rung takes more than an equal share of the time. The invariant is:
//
//	No fan runs dry while one who is dear is served, and of those who are dear and short of video the cheapest is served first.
//
// So as many play as can, and they are the next that promise 5 will cover. The share is an estimate. One who is barely over it may be
// covered already, and must not wait just so that others can refill their buffers.

// DeferringLack is how much of the live delay a radio's fans must lack before any gives way to another.
const DeferringLack = 0.5

func (s *Scheduler) isDear(v *Viewer) bool {
	return s.Deferral.Equal > 0 && v.LowestAir > s.Deferral.Equal
}

// givesWayWithin is the time in hand under which others go before a dear viewer. It grows with its excess, up to twice the share.
func (s *Scheduler) givesWayWithin(v *Viewer) time.Duration {
	most, excess := s.keeping(DeferringLack), float64(v.LowestAir-s.Deferral.Equal)/float64(s.Deferral.Equal)
	return min(most, s.Estimator.Wait()+time.Duration(excess*float64(most)))
}

// Entitled tells whether a viewer's next piece goes by its deadline, and not only in idle capacity.
func (s *Scheduler) Entitled(now time.Duration, v *Viewer, urgent bool) bool {
	from := s.Deferral.Unsettled
	if v.Settled(now) {
		from = s.Deferral.Settled
	}
	return v.account.within(now, urgent) && (from == 0 || v.LowestAir < from) && !s.isDear(v)
}

// seniorInNeed is the path whose viewer has had its place longest, of those that are about to run dry, or nil.
func (s *Scheduler) seniorInNeed(now time.Duration) (senior *Path) {
	within := s.Admission.SeniorsFirst()
	for p := range s.queue.paths {
		if p.next.due > now+within {
			break
		}
		if (senior == nil || p.Viewer.Seat.Compare(&senior.Viewer.Seat) < 0) && p.Rate.HasRoom() && s.Entitled(now, p.Viewer, p.next.urgent(now)) {
			senior = p
		}
	}
	return senior
}

// Slack is how long before their deadlines pieces are being sent, and whose piece shows that, or nil. It leaves out those at the head of
// the queue who say nothing about a link of so many viewers:
//
//   - some liars, and on a small link a few who have just tapped;
//   - paths that wait only for themselves, if the link is roomy. On a full one, they may be behind because they were served late.
func (s *Scheduler) Slack(now time.Duration, viewers, liars int, roomy bool) (time.Duration, *Viewer) {
	tappers := pathrate.LeastWitnesses - estimate.Liars(viewers)
	for p := range s.queue.paths {
		switch {
		case !p.Oldest || !s.Entitled(now, p.Viewer, p.next.urgent(now)) || p.Rate.Choked() || roomy && p.Rate.HeldByItself():
		case tappers > 0 && now < p.Subscription.TappedAt+plan.SegmentTime:
			tappers--
		case liars > 0:
			liars--
		default:
			return p.next.due - now, p.Viewer
		}
	}
	return proto.MostBuffer, nil
}

// yieldAfter is how late a newcomer's piece is when it begins to give way.
const yieldAfter = 200 * time.Millisecond
