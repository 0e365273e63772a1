package intake

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/loan"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// The edges that are not a link's sender borrow what their phones need (package loan). The sender leaves them
// what they send or are lent. Whatever they say, it keeps the lowest rung for the phones that it serves.

// countGuests adds their part to the estimates.
func (in *Intake) countGuests(now time.Duration, estimates map[plan.LinkID]proto.Estimates) {
	for _, l := range in.links {
		s := in.sender(l.Link)
		if l.NeedKbps+l.SentKbps == 0 || !l.Guest || s.Edge == l.Edge || !l.Alive(now) {
			continue
		}
		e := estimates[l.Link]
		lendable := max(0, in.lendable(now, l)-e.GuestKbps)
		kbps := min(l.NeedKbps, lendable)
		if kbps > 0 && e.Loans == nil {
			e.Loans = map[plan.EdgeID]plan.Kbps{}
		}
		if kbps > 0 {
			e.Loans[l.Edge] = kbps
		}
		e.GuestKbps += max(kbps, min(l.SentKbps, max(lendable, l.DeclaredKbps/loan.SharedSlots-e.GuestKbps)))
		estimates[l.Link] = e
	}
	in.offerToBackups(now, estimates)
}

// offerToBackups is for the links whose senders have missed two batches. Their phones are on their way to the backups, faster than batches
// can ask for them, and the sender's last word still counts them. So a backup is offered all that the other guests are not. That is not taken from the
// sender, which may only be late: a guest borrows nothing that an edge which it hears has kept.
func (in *Intake) offerToBackups(now time.Duration, estimates map[plan.LinkID]proto.Estimates) {
	for sender := range in.sent {
		backup := in.word(route{sender.Link, in.sender(sender.Link).Backup})
		if backup == nil || backup == sender || !backup.Guest || !backup.Alive(now) || backup.Sent <= sender.Sent+heardFor {
			continue
		}
		e := estimates[sender.Link]
		if e.Loans == nil {
			e.Loans = map[plan.EdgeID]plan.Kbps{}
		}
		e.Loans[backup.Edge] += max(0, backup.DeclaredKbps-e.GuestKbps)
		estimates[sender.Link] = e
	}
}

// lendable is what the sender of a guest's link can lend.
func (in *Intake) lendable(now time.Duration, guest *Link) plan.Kbps {
	sender := in.link(guest.Link)
	if sender == nil || !sender.Alive(now) || sender.LowestKbps == 0 { // one that has lost all its phones takes the wire for dead
		return guest.DeclaredKbps
	}
	return loan.Spare(sender.Status, in.guestsLowest(now, sender))
}

// guestsLowest is the lowest rung for the phones at all the other edges of a sender's link.
func (in *Intake) guestsLowest(now time.Duration, sender *Link) (kbps plan.Kbps) {
	for l := range in.guestsOf(now, sender.Link) {
		kbps += l.LowestKbps
	}
	return kbps
}

// SeatGuests readies the reports and statuses of a plan for the phones that guests serve.
//
// A place is on a link, whichever edge sends it. So a phone that has nothing but a guest is planned like any other, or its place would go to a fan
// who waits while the wire still carries both. The lowest rung of those whom the plan cannot so count is taken off the link's offer.
func (in *Intake) SeatGuests(now time.Duration, reports []plan.Report, statuses []plan.Status, estimates map[plan.LinkID]proto.Estimates) {
	for i := range statuses {
		s := &statuses[i]
		var unseated plan.Kbps
		for guest := range in.guestsOf(now, s.Link) {
			seated, counted := in.seat(guest, reports)
			unseated += max(0, guest.LowestKbps-plan.Kbps(counted)*guest.placeKbps)
			if s.LowestOnly || s.Unsupplied || s.LowestKbps == 0 || 2*s.BookableKbps < guest.DeclaredKbps {
				continue // if they get no places, that may be the sender's fault and not the wire's
			}
			e := estimates[s.Link]
			if e.Seated == nil {
				e.Seated = map[plan.EdgeID][]plan.ViewerID{}
			}
			e.Seated[guest.Edge], estimates[s.Link] = seated, e
		}
		if unseated > 0 {
			e := estimates[s.Link]
			e.UnplannedKbps = min(unseated, e.GuestKbps)
			s.BookableKbps, estimates[s.Link] = loan.Offer(*s, e.UnplannedKbps), e
		}
	}
}

// seat has the plan count the phones that have nothing but a guest. It returns them, and how many of the guest's viewers the plan counts on its link in all.
func (in *Intake) seat(guest *Link, reports []plan.Report) (seated []plan.ViewerID, counted int) {
	here := func(p plan.Path) bool { return p.Link == guest.Link }
	upElsewhere := func(p plan.Path) bool { return !here(p) && p.State == plan.Up }
	for viewer := range in.rosters[guest.Link][guest.Edge] {
		i, reported := slices.BinarySearchFunc(reports, viewer, func(r plan.Report, v plan.ViewerID) int { return cmp.Compare(r.Viewer, v) })
		if !reported || !slices.ContainsFunc(reports[i].Paths, here) {
			continue
		}
		r := reports[i]
		p := &r.Paths[slices.IndexFunc(r.Paths, here)]
		if in.viewers[viewer].via == guest.route() && sealed(r) && !slices.ContainsFunc(r.Paths, upElsewhere) && (p.State == plan.Up || p.State == plan.Elsewhere) {
			p.State, p.MeasuredKbps = plan.Up, 0 // the sender has measured only its own loss of the phone
			seated = append(seated, viewer)
		}
		if p.State == plan.Up {
			counted++
		}
	}
	return seated, counted
}

// guestsOf yields the words of the other edges that serve phones on a sender's link.
func (in *Intake) guestsOf(now time.Duration, link plan.LinkID) iter.Seq[*Link] {
	return func(yield func(*Link) bool) {
		for _, l := range in.wordsOn(link) {
			if l.Guest && (l.LowestKbps > 0 || l.reporting > 0) && !in.sends(l) && l.Alive(now) && !yield(l) {
				return
			}
		}
	}
}
