package link

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/loan"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// This file works out what a shared link borrows and lends, by the rules of package loan. guest.go holds its sending to that.

// followLoan comes before the link takes its placement from the orders.
func (l *Link) followLoan(now time.Duration, orders *proto.Orders) {
	g, was := &l.guest, l.control.placement
	g.offered, g.unplaced = plan.Grant{Split: orders.Loans}.On(l.ID), orders.Unplaced
	if sender, _ := orders.Senders.Of(l.ID); was == nil && sender.Pending || was != nil && was.Backup != l.Edge {
		g.backupFrom = now + loan.SharedSlots*plan.Slot
	}
}

// planless is the lowest rung of the phones at edges that hear no plans, as far as the sender lends it.
func (g *guest) planless() plan.Kbps { return min(g.lends, g.others.LowestKbps) }

// usable is what is bookable and not taken by the guests' phones that have no grants.
func (l *Link) usable() plan.Kbps {
	return max(0, l.bookable()-l.guest.unplanned-l.guest.planless()-l.elsewhereKbps())
}

// overdue tells whether the edge should have had a newer plan.
func (l *Link) overdue(now time.Duration) bool {
	at := l.control.placement
	return at == nil || now > at.Born+loan.OverdueAfter
}

// reviewLoan follows the other edges' claims.
func (l *Link) reviewLoan(now time.Duration) {
	if !l.settings.Shared {
		return
	}
	g, capacity, away := &l.guest, l.wire.MostDeclarable(), l.passes.awayKbps
	g.others, g.lends = l.Claims.On(now, l.ID, capacity, l.Edge), 0
	l.reviewTakeover(now)
	g.uncounted = l.Claims.Heard(now, loan.Unaware) > 0
	g.yields = l.asks(now) && !l.ledger.Fresh(now) && (g.others.AskedKbps > 0 || l.overdue(now) && g.others.KeptKbps > 0)
	switch {
	case l.dismissal.is:
		g.lent = 0
	case l.borrows() && l.asks(now):
		lowest, wanted := l.need(now)
		if g.lent = max(0, g.others.Leave(capacity, lowest+away)-away); l.Guest() {
			g.lent = min(g.lent, wanted)
		}
	case l.borrows():
		g.lent = max(0, min(g.offered, capacity-g.others.KeptKbps))
	case g.others.AskedKbps > 0:
		own := plan.Status{DeclaredKbps: l.ledger.Declared(), WireKbps: l.wire.Kbps()}
		own.LowestKbps, own.NeedKbps = l.need(now)
		g.lends = max(0, min(g.others.AskedKbps, loan.Spare(own, g.others.LowestKbps)-l.control.guestKbps-away))
	}
}

// asks tells whether no plan says what the edge may send: its plans are overdue, or it is a sender that must wait for its grants.
func (l *Link) asks(now time.Duration) bool {
	return l.overdue(now) || !l.Guest() && l.control.withheld
}

// Claim is what the other edges are to be told of a shared link.
func (l *Link) Claim(now time.Duration) loan.Claim {
	l.reviewLoan(now)
	away := l.passes.awayKbps
	c := loan.Claim{Asks: l.asks(now), KeepsKbps: l.guest.lent + away}
	if c.Asks {
		lowest, wanted := l.need(now)
		c.LowestKbps, c.NeedKbps = lowest+away, wanted+away
	} else {
		c.Backup, c.KeepsKbps = l.control.placement.Backup, l.guest.offered
	}
	if !c.Asks && !l.Guest() {
		c.LowestKbps, _ = l.need(now)
	}
	if !l.borrows() {
		c.KeepsKbps = l.wire.MostDeclarable() - l.leftToGuests(now)
	}
	return c
}

// leftToGuests is what a sender does not use of its link.
func (l *Link) leftToGuests(now time.Duration) plan.Kbps {
	kbps := l.guest.lends
	if l.ledger.Fresh(now) || !l.overdue(now) {
		kbps += l.control.guestKbps
	}
	return min(kbps, l.wire.MostDeclarable())
}

// bookedUp tells whether the plan has granted about all that it could. On a shared link, the solver's reserve may have cut into a place.
func (l *Link) bookedUp(now time.Duration) bool {
	granted := l.ledger.Granted(now)
	if l.settings.Shared {
		granted += l.Ladder[0]
	}
	return granted >= l.usable()*9/10
}
