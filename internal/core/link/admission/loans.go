package admission

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/loan"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// This file works out what a shared link borrows and lends, by the rules of package loan. budget.go holds its sending to that.

// followLoan comes before the link takes its placement from the orders.
func (a *Admission) followLoan(now time.Duration, orders *proto.Orders, table proto.Table) {
	g, was := &a.budget, a.placement
	g.offered, g.unplaced = plan.Grant{Split: orders.Loans}.On(a.ID), orders.Unplaced
	g.guestKbps, g.unplanned = table.Estimates.GuestKbps, table.Estimates.UnplannedKbps
	if sender, _ := orders.Senders.Of(a.ID); was == nil && sender.Pending || was != nil && was.Backup != a.Edge {
		g.backupFrom = now + loan.SharedSlots*plan.Slot
	}
}

// planless is the lowest rung of the phones at edges that hear no plans, as far as the sender lends it.
func (g *budget) planless() plan.Kbps { return min(g.lends, g.others.LowestKbps) }

// Usable is what is bookable and not taken by the guests' phones that have no grants.
func (a *Admission) Usable() plan.Kbps {
	return max(0, a.Link.Bookable()-a.budget.unplanned-a.budget.planless()-a.elsewhereKbps())
}

// elsewhereKbps is what an edge out of hearing may be sending on the link. A sender that falls silent may be only cut off, and serves its
// watchers until they have found the next. If that gave the whole link to others, the jam would hold up their dials.
func (a *Admission) elsewhereKbps() plan.Kbps { return a.passes.awayKbps + a.list.takeoverKbps }

// reviewLoan follows the other edges' claims.
func (a *Admission) reviewLoan(now time.Duration) {
	if !a.Shared {
		return
	}
	g, capacity, away := &a.budget, a.Estimator.Wire.MostDeclarable(), a.passes.awayKbps
	g.others, g.lends = a.Link.Claims().On(now, a.ID, capacity, a.Edge), 0
	g.uncounted = a.Link.Claims().Heard(now, loan.Unaware) > 0
	g.yields = a.asks(now) && !a.Ledger.Fresh(now) && (g.others.AskedKbps > 0 || a.Overdue(now) && g.others.KeptKbps > 0)
	switch {
	case a.dismissal.is:
		g.lent = 0
	case a.borrows() && a.asks(now):
		lowest, wanted := a.need(now)
		if g.lent = max(0, g.others.Leave(capacity, lowest+away)-away); a.Guest() {
			g.lent = min(g.lent, wanted)
		}
	case a.borrows():
		g.lent = max(0, min(g.offered, capacity-g.others.KeptKbps))
	case g.others.AskedKbps > 0:
		own := plan.Status{DeclaredKbps: a.Ledger.Declared(), WireKbps: a.Estimator.Wire.Kbps()}
		own.LowestKbps, own.NeedKbps = a.need(now)
		g.lends = max(0, min(g.others.AskedKbps, loan.Spare(own, g.others.LowestKbps)-a.budget.guestKbps-away))
	}
}

// asks tells whether no plan says what the edge may send: its plans are overdue, or it is a sender that must wait for its grants.
func (a *Admission) asks(now time.Duration) bool {
	return a.Overdue(now) || !a.Guest() && a.withheld
}

// Claim is what the other edges are to be told of a shared link.
func (a *Admission) Claim(now time.Duration) loan.Claim {
	a.reviewLoan(now)
	away := a.passes.awayKbps
	c := loan.Claim{Asks: a.asks(now), KeepsKbps: a.budget.lent + away}
	if c.Asks {
		lowest, wanted := a.need(now)
		c.LowestKbps, c.NeedKbps = lowest+away, wanted+away
	} else {
		c.Backup, c.KeepsKbps = a.placement.Backup, a.budget.offered
	}
	if !c.Asks && !a.Guest() {
		c.LowestKbps, _ = a.need(now)
	}
	if !a.borrows() {
		c.KeepsKbps = a.Estimator.Wire.MostDeclarable() - a.leftToGuests(now)
	}
	return c
}

// leftToGuests is what a sender does not use of its link.
func (a *Admission) leftToGuests(now time.Duration) plan.Kbps {
	kbps := a.budget.lends
	if a.Ledger.Fresh(now) || !a.Overdue(now) {
		kbps += a.budget.guestKbps
	}
	return min(kbps, a.Estimator.Wire.MostDeclarable())
}

// bookedUp tells whether the plan has granted about all that it could. On a shared link, the solver's reserve may have cut into a place.
func (a *Admission) bookedUp(now time.Duration) bool {
	granted := a.Ledger.Granted(now)
	if a.Shared {
		granted += a.Ladder[0]
	}
	return granted >= a.Usable()*9/10
}

// Describe completes a link's status with what the edge needs, and what it offers the plan if most is all that it could.
func (a *Admission) Describe(now time.Duration, s *plan.Status, most plan.Kbps) {
	a.budget.steady = 0
	if s.LowestKbps, s.NeedKbps = a.need(now); a.Guest() {
		s.SentKbps, a.budget.steady = plan.RateOf(a.budget.lastSpent, plan.Slot), plan.Kbps(Headroom*float64(s.LowestKbps))
		return
	}
	s.BookableKbps = max(0, most-a.elsewhereKbps())
	s.BookableKbps = loan.Offer(*s, a.budget.planless())
}
