package intake

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/loan"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// The edges that are not a link's sender have a quarter of it between them, and may borrow more (package link). The sender leaves them
// what they send or are lent. Whatever they say, it keeps the lowest rung for the phones that it serves.

// countGuests adds their part to the estimates.
func (in *Intake) countGuests(now time.Duration, estimates map[plan.LinkID]proto.Estimates) {
	for i := range in.links {
		l := &in.links[i]
		s := in.sender(l.Link)
		if l.NeedKbps+l.SentKbps == 0 || !l.Guest || s.Edge == l.Edge || !l.Alive(now) {
			continue
		}
		e := estimates[l.Link]
		lendable, most := in.lendable(now, l)
		most -= e.GuestKbps
		for _, lent := range e.Loans {
			lendable -= lent
		}
		kbps := min(l.NeedKbps, lendable)
		if kbps > 0 && e.Loans == nil {
			e.Loans = map[plan.EdgeID]plan.Kbps{}
		}
		if kbps > 0 {
			e.Loans[l.Edge] = kbps
		}
		if now >= s.since+plan.GrantLife { // or else it is the last sender's, and is over
			kbps = max(kbps, min(l.SentKbps, most))
		}
		e.GuestKbps += kbps
		estimates[l.Link] = e
	}
}

// lendable is what the sender of a guest's link can lend, and the most that it leaves to guests in all.
func (in *Intake) lendable(now time.Duration, guest *Link) (kbps, most plan.Kbps) {
	sender := in.link(guest.Link)
	if sender == nil || !sender.Alive(now) {
		return guest.DeclaredKbps * 3 / 4, guest.DeclaredKbps
	}
	return loan.Spare(sender.Status, in.guestsLowest(now, sender))
}

// guestsLowest is the lowest rung for the phones at all the other edges of a sender's link.
func (in *Intake) guestsLowest(now time.Duration, sender *Link) (kbps plan.Kbps) {
	for edge := range in.edges {
		if l := in.word(route{sender.Link, edge}); l != nil && l.Guest && l.Edge != sender.Edge && l.Alive(now) {
			kbps += l.LowestKbps
		}
	}
	return kbps
}
