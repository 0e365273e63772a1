package admission

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/loan"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// An edge's budget is the link, less what the others claim and what edges out of hearing may be using. Plans lend nothing.

type budget struct {
	// sent is a borrower's bytes, less those that were lent, in this slot and in those before it.
	sent             [loan.SharedSlots]int
	spent, lastSpent int
	lent, lends      plan.Kbps
	backupFrom       time.Duration
	steady           plan.Kbps
	others           loan.Others
	yields           bool
	uncounted        bool
	unheardKbps      plan.Kbps
	unplanned        plan.Kbps
	turnedAway       []plan.ViewerID
	slotBytes        int
}

func (a *Admission) followLoan(now time.Duration, orders *proto.Orders, table proto.Table) {
	was := a.placement
	a.turnedAway, a.unplanned = orders.Unplaced, table.Estimates.UnplannedKbps
	if sender, _ := orders.Senders.Of(a.ID); was == nil && sender.Pending || was != nil && was.Backup != a.Edge {
		a.backupFrom = now + loan.SharedSlots*plan.Slot
	}
}

// EndSlot ends one.
func (a *Admission) EndSlot(now time.Duration) {
	if plan.RateOf(a.slotBytes, plan.Slot) >= a.Usable()*3/4 || a.Ledger.TurnsAway(now) && a.Ledger.Granted(now) >= a.Usable()*3/4 {
		a.busyUntil = now + placeLife
	}
	copy(a.sent[1:], a.sent[:])
	a.sent[0], a.spent, a.lastSpent, a.slotBytes = 0, 0, a.spent, 0
}

// ownBytes is this edge's part of the fifth slot.
func (a *Admission) ownBytes() int {
	all, others := a.Estimator.Wire.MostDeclarable().Bytes(plan.Slot)*15/16, a.Edges-2
	switch at := a.placement; {
	case a.uncounted:
		return min(all/4/max(1, others), a.lent.Bytes(loan.SharedSlots*plan.Slot))
	case others <= 0:
		return all
	case at != nil && at.Backup == a.Edge && !a.others.OtherBackup && a.tickedAt >= a.backupFrom:
		return all * 3 / 4
	}
	return all / 4 / others
}

// need is the bare lowest rung for the phones that answer, and that with some to spare.
func (a *Admission) need(now time.Duration) (lowest, wanted plan.Kbps) {
	if !a.Shared {
		return 0, 0
	}
	const refill = 1.5
	var phones, fresh, elsewhere float64
	var begun plan.Kbps
	for v := range a.Link.Connected() {
		begun += v.BegunKbps(now)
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
		return lowest, plan.Kbps(refill * float64(lowest))
	}
	if at := a.placement; at == nil || at.Backup == a.Edge {
		phones += fresh
	}
	return lowest, plan.Kbps(Headroom*phones*float64(a.Ladder[0])) + 2*begun
}

func (a *Admission) borrows() bool { return a.Guest() || a.yields }

func (a *Admission) asks(now time.Duration) bool { return a.Overdue(now) || a.Guest() || a.withheld }

func (a *Admission) turnsAway(now time.Duration, id plan.ViewerID) bool {
	_, waits := slices.BinarySearch(a.turnedAway, id)
	return waits && a.SentElsewhere(now)
}

// Usable is what is bookable, and not taken by phones that the plan does not count.
func (a *Admission) Usable() plan.Kbps { return max(0, a.Link.Bookable()-a.unplanned-a.unheardKbps) }

// reviewBudget follows the other edges' claims.
func (a *Admission) reviewBudget(now time.Duration) {
	if !a.Shared {
		return
	}
	capacity := a.Estimator.Wire.MostDeclarable()
	a.others, a.lends = a.Link.Claims().On(now, a.ID, capacity, a.Edge), 0
	awaited, away := a.others.LapsedKbps, a.Ladder[0]*plan.Kbps(len(a.passes))
	for v := range a.Link.Viewers() {
		s := v.Seated()
		switch isAway := a.away(now, v); {
		case isAway && !s.pass:
			away += a.Ladder[0]
		case !isAway && s.pass:
			away -= a.Ladder[0]
		case (s.playing || s.Phones == 0) && v.Watches(now):
			awaited -= a.Ladder[0]
		}
	}
	a.unheardKbps = away + max(0, awaited)
	a.uncounted = a.Link.Claims().Heard(now, loan.Unaware) > 0
	a.yields = a.asks(now) && !a.Ledger.Fresh(now) && (a.others.AskedKbps > 0 || a.Overdue(now) && a.others.KeptKbps > 0)
	switch lowest, wanted := a.need(now); {
	case a.dismissal.is:
		a.lent = 0
	case a.borrows():
		if a.lent = max(0, a.others.Leave(capacity, lowest+away)-away); a.Guest() {
			a.lent = min(a.lent, wanted)
		}
	case a.others.AskedKbps > 0:
		own := plan.Status{DeclaredKbps: a.Ledger.Declared(), WireKbps: a.Estimator.Wire.Kbps(), LowestKbps: lowest, NeedKbps: wanted}
		if a.lends = max(0, min(a.others.AskedKbps, loan.Spare(own, a.others.LowestKbps)-away)); lowest == 0 {
			a.lends = min(a.others.AskedKbps, capacity)
		}
	}
}

// Claim is what the other edges are to be told of a shared link.
func (a *Admission) Claim(now time.Duration) loan.Claim {
	a.reviewBudget(now)
	c := loan.Claim{Asks: a.asks(now), KeepsKbps: a.lent}
	if c.LowestKbps, c.NeedKbps = a.need(now); !c.Asks {
		c.Backup = a.placement.Backup
	}
	if !a.borrows() {
		c.KeepsKbps = a.Estimator.Wire.MostDeclarable() - a.lends
	}
	return c
}

// Describe completes a link's status with what the edge needs, and what it offers the plan if most is all that it could.
func (a *Admission) Describe(now time.Duration, s *plan.Status, most plan.Kbps) {
	a.steady = 0
	if s.LowestKbps, s.NeedKbps = a.need(now); a.Guest() {
		s.SentKbps, a.steady = plan.RateOf(a.lastSpent, plan.Slot), plan.Kbps(Headroom*float64(s.LowestKbps))
		return
	}
	s.BookableKbps = max(0, most-a.unheardKbps)
}

// Budget is the payload that may still be sent in this slot.
func (a *Admission) Budget() int {
	if !a.borrows() {
		return max(0, a.Ledger.Budget()-a.unheardKbps.Bytes(plan.Slot))
	}
	left := a.ownBytes()
	for _, sent := range a.sent {
		left -= sent
	}
	return max(0, min(left, a.Ledger.Budget()))
}

// Spend counts a piece that plays for some time against the budget.
func (a *Admission) Spend(s *Seat, bytes int, playTime time.Duration) {
	if a.Ledger.Spend(bytes); a.borrows() {
		a.sent[0] += bytes
		a.spent += bytes
	}
	s.sent, a.slotBytes = s.sent+playTime, a.slotBytes+bytes
}

// Declarable is the whole link's capacity. An edge with no grants may be seeing only its share of the wire, which says nothing of that.
func (a *Admission) Declarable(now time.Duration) plan.Kbps {
	if a.Shared && !a.Ledger.Fresh(now) {
		return a.Estimator.Wire.MostDeclarable()
	}
	return a.Estimator.Wire.Declarable()
}

// BeginTick returns the payload that other edges may have sent since the last, on a link with so many paths.
func (a *Admission) BeginTick(now time.Duration, paths int) (foreignBytes int) {
	var others plan.Kbps
	passed, carries := min(now-a.tickedAt, plan.Slot), a.Estimator.Wire.Kbps().Payload()
	if !a.borrows() {
		others = min(a.lends+a.unheardKbps, carries) + a.callKbps(now, paths)
	} else if own := plan.RateOf(a.ownBytes(), loan.SharedSlots*plan.Slot); a.lent > own {
		bytes := (a.lent - own).Bytes(passed)
		for i, sent := range a.sent {
			a.sent[i], bytes = max(0, sent-bytes), max(0, bytes-sent)
		}
		if a.lent < a.steady {
			others = carries - a.lent
		}
	}
	return max(0, others).Bytes(passed)
}
