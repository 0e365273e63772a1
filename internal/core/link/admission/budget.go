package admission

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/loan"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// Any edge that shares a link takes its phones, since it cannot know that their sender has not just failed them. But only the
// sender has grants. At any other edge the link is a guest: it finishes begun segments and serves the lowest rung, as with no plan,
// and tells its phones where to go. It cannot see how full the wire is, so it lends nobody idle capacity.
//
// A guest asks in each batch for what its phones need, and the plan that follows lends it what the sender can spare (package loan). The
// sender leaves all of that unused. But a guest must begin before it has been answered, and its sender may be one that answers no more. Promise 1 lets
// all edges together send five slots' bytes in any four slots, and the sender may use four. So each guest has a part of the fifth, and
// sends that part or its loan, whichever is more.
//
// An edge whose plans are overdue cannot ask the leader, and promise 4 owes all its phones the lowest rung. So it takes what the other edges
// leave it. So does a sender whose grants have run out, since the link may have another by now.

// budget is what an edge keeps of that.
type budget struct {
	// sent is its bytes, less those that the sender made room for, in this slot and in those before it.
	sent [loan.SharedSlots]int
	// spent is all that it has sent as one in this slot, and lastSpent in the one before.
	spent, lastSpent int
	// offered is its loan by the newest plan. lent is what it may take, given what the other edges keep.
	offered, lent plan.Kbps
	// backupFrom is when the last backup's bytes have left the time of the fifth slot, so that this edge may have its part.
	backupFrom time.Duration
	// ownedAt is when it last sent as much as it liked.
	ownedAt time.Duration
	// steady is what its phones may take in the long run, as of the last batch.
	steady plan.Kbps
	// others is what those claim, as of the last review. yields says that a sender with no plan is held to a loan for their sake.
	others loan.Others
	yields bool
	// uncounted says that one of them leaves this edge nothing of the fifth slot, so that it has only its loan.
	uncounted bool
	// These are a sender's proto.Estimates.GuestKbps and UnplannedKbps.
	guestKbps, unplanned plan.Kbps
	// lends is what a sender leaves to the edges that ask it directly.
	lends    plan.Kbps
	unplaced []plan.ViewerID // by the newest plan
}

// EndSlot ends one.
func (a *Admission) EndSlot() {
	g := &a.budget
	copy(g.sent[1:], g.sent[:])
	g.sent[0], g.spent, g.lastSpent = 0, 0, g.spent
}

// repay takes bytes off what has been sent, the newest first. What is lent cannot be saved up.
func (g *budget) repay(bytes int) {
	for i, sent := range g.sent {
		g.sent[i], bytes = max(0, sent-bytes), max(0, bytes-sent)
	}
}

// guestBytes is this edge's part of the fifth slot. Most of it is the backup's, since that is where phones go. A little is
// kept back, since a loan does not begin at the same moment at both edges. A sender that has lost the link without hearing of it has
// used much of that slot already, by sending beside its successor.
func (a *Admission) guestBytes() int {
	all, others := a.Estimator.Wire.MostDeclarable().Bytes(plan.Slot)*15/16, a.Edges-2
	if g := &a.budget; g.yields && g.others.PlannedKbps > 0 && a.tickedAt < g.ownedAt+loan.SharedSlots*plan.Slot {
		all /= 4
	}
	switch at := a.placement; {
	case a.budget.uncounted:
		return min(all/4/max(1, others), a.budget.lent.Bytes(loan.SharedSlots*plan.Slot))
	case others <= 0:
		return all
	case at != nil && at.Backup == a.Edge && !a.budget.others.OtherBackup && a.tickedAt >= a.budget.backupFrom:
		return all * 3 / 4
	}
	return all / 4 / others
}

// need is the bare lowest rung for the phones that answer, and that with some to spare. Those who have just
// come to the backup have segments to finish, at higher rungs. A sender must be able to refill buffers after a goal.
// It counts only its own part of a phone that has other links too.
func (a *Admission) need(now time.Duration) (lowest, wanted plan.Kbps) {
	if !a.Shared {
		return 0, 0
	}
	const refill = 1.5
	var phones, fresh, elsewhere float64
	var begun plan.Kbps
	for v := range a.Link.Connected() {
		if a.Guest() {
			begun += v.BegunKbps(now)
		}
		if s, p := v.Seated(), v.Newest(now); p.Subscribed && s.served && p.Quiet < proto.MostQuiet {
			if phones++; p.Tapped {
				fresh++
			}
			if a.GivesPlaces(now) && a.Overdue(now) {
				elsewhere += s.unused.Seconds() / plan.Slot.Seconds()
			} else if !a.Guest() {
				elsewhere += s.elsewhere
			}
		}
	}
	lowest = plan.Kbps((phones - elsewhere) * float64(a.Ladder[0]))
	if !a.Guest() {
		return lowest, plan.Kbps(refill * (phones - elsewhere) * float64(a.Ladder[0]))
	}
	if at := a.placement; at == nil || at.Backup == a.Edge {
		phones += fresh
	}
	return lowest, plan.Kbps(Headroom*phones*float64(a.Ladder[0])) + 2*begun // the loan comes up to half a segment's time late
}

// borrows tells whether the edge may send only a guest's own part of the link, or what it is lent.
func (a *Admission) borrows() bool { return a.Guest() || a.budget.yields }

// turnsAway tells whether a guest is to have a viewer wait, as the sender would.
func (a *Admission) turnsAway(now time.Duration, id plan.ViewerID) bool {
	_, waits := slices.BinarySearch(a.budget.unplaced, id)
	return waits && a.SentElsewhere(now)
}

// Budget is the payload that may still be sent in this slot.
func (a *Admission) Budget() int {
	if !a.borrows() {
		return max(0, a.Ledger.Budget()-a.passes.awayKbps.Bytes(plan.Slot))
	}
	left := a.guestBytes()
	for _, sent := range a.budget.sent {
		left -= sent
	}
	return max(0, min(left, a.Ledger.Budget()))
}

// Spend counts a piece that plays for some time against the budget.
func (a *Admission) Spend(s *Seat, bytes int, playTime time.Duration) {
	if a.Ledger.Spend(bytes); a.borrows() {
		a.budget.sent[0] += bytes
		a.budget.spent += bytes
	}
	if s.sent += playTime; s.Level <= 0 {
		a.list.sentBytes += bytes
	}
}

// Declarable is the whole link's capacity. An edge with no grants may be seeing only its share of the wire, which says nothing of that.
func (a *Admission) Declarable(now time.Duration) plan.Kbps {
	if a.Shared && !a.Ledger.Fresh(now) {
		return a.Estimator.Wire.MostDeclarable()
	}
	return a.Estimator.Wire.Declarable()
}

// BeginTick returns the payload that other edges may have sent since the last, on a link with so many paths.
// A guest is credited with what it is lent beyond its own part. A loan that falls short
// shows a full wire. The guest then keeps to that pace, or it would send in bursts as that part comes back, and fill the wire's queue.
func (a *Admission) BeginTick(now time.Duration, paths int) (foreignBytes int) {
	var others plan.Kbps
	passed := min(now-a.tickedAt, plan.Slot)
	if !a.borrows() {
		a.budget.ownedAt = now
		others = min(a.leftToGuests(now)+a.elsewhereKbps(), a.Estimator.Wire.Kbps().Payload()) + a.callKbps(now, paths)
	} else if own := plan.RateOf(a.guestBytes(), loan.SharedSlots*plan.Slot); a.budget.lent > own {
		a.budget.repay((a.budget.lent - own).Bytes(passed))
		if a.budget.lent < a.budget.steady {
			others = a.Estimator.Wire.Kbps().Payload() - a.budget.lent
		}
	}
	return max(0, others).Bytes(passed)
}
