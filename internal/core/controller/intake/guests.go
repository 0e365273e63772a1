package intake

import (
	"time"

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
		lendable, quarter := in.lendable(now, l)
		most := lendable + quarter - e.GuestKbps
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

// lendable is what the sender of a guest's link can spare beyond the guests' quarter.
func (in *Intake) lendable(now time.Duration, guest *Link) (kbps, quarter plan.Kbps) {
	sender := in.link(guest.Link)
	if sender == nil || !sender.Alive(now) {
		return guest.DeclaredKbps * 3 / 4, guest.DeclaredKbps / 4
	}
	return max(0, sender.DeclaredKbps*3/4-sender.NeedKbps), sender.DeclaredKbps / 4
}
