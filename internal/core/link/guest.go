package link

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/loan"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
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

// guest is what a link keeps as one.
type guest struct {
	// sent is its bytes, less those that the sender made room for, in this slot and in those before it.
	sent [loan.SharedSlots]int
	// spent is all that it has sent as one in this slot, and lastSpent in the one before.
	spent, lastSpent int
	// offered is its loan by the newest plan. lent is what it may take, given what the other edges keep.
	offered, lent plan.Kbps
	// backupFrom is when the last backup's bytes have left the time of the fifth slot, so that this edge may have its part.
	backupFrom time.Duration
	// steady is what its phones may take in the long run, as of the last batch.
	steady plan.Kbps
	// others is what those claim, as of the last review. yields says that a sender with no plan is held to a loan for their sake.
	others loan.Others
	yields bool
	// uncounted says that one of them leaves this edge nothing of the fifth slot, so that it has only its loan.
	uncounted bool
	// unplanned is a sender's proto.Estimates.UnplannedKbps.
	unplanned plan.Kbps
	// lends is what a sender leaves to the edges that ask it directly.
	lends    plan.Kbps
	unplaced []plan.ViewerID // by the newest plan
}

func (g *guest) turn() {
	copy(g.sent[1:], g.sent[:])
	g.sent[0], g.spent, g.lastSpent = 0, 0, g.spent
}

// repay takes bytes off what has been sent, the newest first. What is lent cannot be saved up.
func (g *guest) repay(bytes int) {
	for i, sent := range g.sent {
		g.sent[i], bytes = max(0, sent-bytes), max(0, bytes-sent)
	}
}

// Guest tells whether the link is shared, and no plan or the newest has another edge send on it.
func (l *Link) Guest() bool {
	return l.settings.Shared && (l.control.placement == nil || l.control.placement.Edge != l.Edge)
}

// sentElsewhere tells whether a fresh plan has another edge send. With none, any edge is as good as another.
func (l *Link) sentElsewhere(now time.Duration) bool {
	at := l.control.placement
	return l.Guest() && at != nil && now < at.Born+plan.GrantLife
}

// guestBytes is this edge's part of the fifth slot. Most of it is the backup's, since that is where phones go. A little is
// kept back, since a loan does not begin at the same moment at both edges.
func (l *Link) guestBytes() int {
	all, others := l.wire.MostDeclarable().Bytes(plan.Slot)*15/16, l.settings.Edges-2
	switch at := l.control.placement; {
	case l.guest.uncounted:
		return min(all/4/max(1, others), l.guest.lent.Bytes(loan.SharedSlots*plan.Slot))
	case others <= 0:
		return all
	case at != nil && at.Backup == l.Edge && !l.guest.others.OtherBackup && l.tickedAt >= l.guest.backupFrom:
		return all * 3 / 4
	}
	return all / 4 / others
}

// need is the bare lowest rung for the phones that answer, and that with some to spare. Those who have just
// come to the backup have segments to finish, at higher rungs. A sender must be able to refill buffers after a goal.
// It counts only its own part of a phone that has other links too.
func (l *Link) need(now time.Duration) (lowest, wanted plan.Kbps) {
	if !l.settings.Shared {
		return 0, 0
	}
	const refill = 1.5
	var phones, fresh, elsewhere float64
	for _, p := range l.paths {
		if p.counts() && p.wantsVideo(now) && p.viewer.account.share > 0 && p.meter.Quiet() < proto.MostQuiet {
			if phones++; now < p.wishes.tappedAt+plan.SegmentTime {
				fresh++
			}
			if l.givesPlaces(now) && l.overdue(now) {
				elsewhere += p.viewer.seat.unused.Seconds() / plan.Slot.Seconds()
			} else if !l.Guest() {
				elsewhere += p.viewer.elsewhere
			}
		}
	}
	lowest = plan.Kbps((phones - elsewhere) * float64(l.Ladder[0]))
	if !l.Guest() {
		return lowest, plan.Kbps(refill * (phones - elsewhere) * float64(l.Ladder[0]))
	}
	if at := l.control.placement; at == nil || at.Backup == l.Edge {
		phones += fresh
	}
	return lowest, plan.Kbps(headroom*phones*float64(l.Ladder[0])) + l.begunKbps(now)
}

// begunKbps finishes the segments that stock players began at higher rungs while the edge was the sender. They cannot ask the next one for the rest.
// The loan comes up to half a segment's time late, so it is twice their bitrate.
func (l *Link) begunKbps(now time.Duration) (kbps plan.Kbps) {
	for _, p := range l.paths {
		if !p.isPhone() && p.Rung() > 0 && p.wishes.list[0].firstPart() < media.Parts && now < p.wishes.heardAt+proto.MostBuffer {
			kbps += 2 * min(l.Ladder[p.Rung()], p.viewer.bitrate.kbps) / plan.Kbps(p.viewer.downloads())
		}
	}
	return kbps
}

// downloads counts the viewer's paths that are owed something.
func (v *viewer) downloads() (count int) {
	for _, p := range v.paths {
		if len(p.wishes.list) > 0 && p.wishes.list[0].firstPart() < media.Parts {
			count++
		}
	}
	return count
}

// borrows tells whether the edge may send only a guest's own part of the link, or what it is lent.
func (l *Link) borrows() bool { return l.Guest() || l.guest.yields }

// turnsAway tells whether a guest is to have a viewer wait, as the sender would.
func (l *Link) turnsAway(now time.Duration, id plan.ViewerID) bool {
	_, waits := slices.BinarySearch(l.guest.unplaced, id)
	return waits && l.sentElsewhere(now)
}

// budget is the payload that may still be sent in this slot.
func (l *Link) budget() int {
	if !l.borrows() {
		return max(0, l.ledger.Budget()-l.passes.awayKbps.Bytes(plan.Slot))
	}
	left := l.guestBytes()
	for _, sent := range l.guest.sent {
		left -= sent
	}
	return max(0, min(left, l.ledger.Budget()))
}

// spend counts payload against the budget.
func (l *Link) spend(bytes int) {
	if l.ledger.Spend(bytes); l.borrows() {
		l.guest.sent[0] += bytes
		l.guest.spent += bytes
	}
}

// declarable is the whole link's capacity. An edge with no grants may be seeing only its share of the wire, which says nothing of that.
func (l *Link) declarable(now time.Duration) plan.Kbps {
	if l.settings.Shared && !l.ledger.Fresh(now) {
		return l.wire.MostDeclarable()
	}
	return l.wire.Declarable()
}

// share begins a tick, and takes other edges' bytes out of the pace. A guest is credited with what it is lent beyond its own part. A loan that falls short
// shows a full wire. The guest then keeps to that pace, or it would send in bursts as that part comes back, and fill the wire's queue.
func (l *Link) share(now time.Duration) {
	var others plan.Kbps
	passed := min(now-l.tickedAt, plan.Slot)
	if !l.borrows() {
		others = min(l.leftToGuests(now)+l.elsewhereKbps(), l.wire.Kbps().Payload()) + l.callKbps(now)
	} else if own := plan.RateOf(l.guestBytes(), loan.SharedSlots*plan.Slot); l.guest.lent > own {
		l.guest.repay((l.guest.lent - own).Bytes(passed))
		if l.guest.lent < l.guest.steady {
			others = l.wire.Kbps().Payload() - l.guest.lent
		}
	}
	if others > 0 {
		l.wire.Foreign(others.Bytes(passed))
	}
}
