package admission

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/loan"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// A place is room for one viewer's lowest rung. All who want video stand in one list: those whom the last plan placed, then those who
// have had a place since, then the rest, each by age. The invariant is:
//
//	A viewer with no grant is served only while the link has room for it beside all who are before it in the list.
//
// A viewer who loses its place keeps its rank. Edges know nothing of each other's lists, so no new place is given out of room that is
// awaited: that of fans who are on their way from a silent edge, or may be playing at one. journal/one-list.md has what each rule buys.

const (
	// placeLife is how long a viewer who is not watching keeps its rank, as while its phone dials again.
	placeLife = plan.AwaySlots * plan.Slot
	// reserve is the part of the link that a new place must leave free. It has to leave most of that for placeLife, and is then settled.
	// Even then it leaves half, since the link can only guess what its viewers take from their other links.
	reserve = 1.0 / plan.ReserveShare
	// shortFor is how long a settled place outlasts a lack of room, since another edge's claims may still count a phone that has left it.
	shortFor = plan.GrantLife
	// Of the viewers with other links, one in oustedShare can lose a settled place in each oustEvery, and at least one. A phone that
	// runs dry counts whole on each of its links, so any burst overstates the lack.
	oustedShare, oustEvery = 64, plan.SegmentTime / 2
	// seniorsWithin is the deadline under which pieces go by rank. It is earlier than a phone turns to another link, which costs both the bytes.
	seniorsWithin = 4 * proto.RepairTime
	// findsPlansWithin is how long after an edge's last plan its phones take to move to one that has plans, if there is any.
	findsPlansWithin = 5 * plan.GrantLife
)

// list is what a link keeps of it. Each viewer has its own entry.
type list struct {
	asked       bool          // some viewer has, since the last tick
	unsettled   bool          // some place is, as of the last review
	refuses     bool          // somebody, likewise
	sure        bool          // all who have places use no other link, and fit but for the reserve, likewise
	behindUntil time.Duration // a segment after a viewer with a place last ran dry
	oustsAt     time.Duration // the earliest that more viewers with other links may lose their places
	// awaitedKbps is as of the last review, and so is takeoverKbps, which is the same if the edge has plans.
	awaitedKbps, takeoverKbps plan.Kbps
	// Viewers with no grant have been sent sentBytes since the last plan, at countedFrom. They last took most of their room before
	// fillsUntil, and overfull says that they did not all fit.
	sentBytes               int
	countedFrom, fillsUntil time.Duration
	overfull                bool
}

// GivesPlaces tells whether no plan does.
func (a *Admission) GivesPlaces(now time.Duration) bool {
	return !a.Planned(now) && !a.SentElsewhere(now)
}

// Refuses tells whether the link gives places, and has none for a viewer.
func (a *Admission) Refuses(now time.Duration, s *Seat) bool { return s.refused && a.GivesPlaces(now) }

// Ended tells whether it gives places, and a viewer's replay has ended.
func (a *Admission) Ended(now time.Duration, s *Seat) bool { return s.idle && a.GivesPlaces(now) }

// IsShort tells whether it gives places, and may have too few. A new sender that only waits for the fence, and has refused nobody, has the phones
// that the last plan found room for. They are all behind at once, and catch up soonest in order of deadline.
func (a *Admission) IsShort(now time.Duration) bool {
	return a.GivesPlaces(now) && (a.list.refuses || a.Overdue(now))
}

// SeniorsFirst is the deadline under which pieces go in order of Compare, if the link IsShort. So it is the last in the list who pay
// for a burst. It is doubled while some place is not settled, since links that take in a rush each guess that the others will serve it too.
// It is halved while the link has nothing to guess and its places fit, or the juniors would run dry only to fill the seniors' buffers.
func (a *Admission) SeniorsFirst() time.Duration {
	switch {
	case a.list.sure:
		return seniorsWithin / 2
	case a.list.unsettled:
		return 2 * seniorsWithin
	}
	return seniorsWithin
}

// Ask follows a subscription to a feed. One that is no tap goes on with a viewing from another edge. If the viewer was waiting there, it
// yields to those who played, which have video in hand and so follow later.
func (a *Admission) Ask(now time.Duration, s *Seat, p Path, tap bool) {
	if s.since == 0 && a.GivesPlaces(now) {
		a.list.asked, s.known, s.since, s.seenAt = true, s.known || tap && !p.Scout, now, now
		if p.Phone && !tap {
			s.since += ReturnsWithin
		}
	}
}

// Asked tells whether some viewer has asked since the last call. It is to be sent nothing before a Review.
func (a *Admission) Asked() (asked bool) {
	asked, a.list.asked = a.list.asked, false
	return asked
}

// watchers returns the list, and counts the room that is awaited.
//
// That is what silent edges last claimed, less the fans who have come from there. An edge that hears no other also awaits those who left
// it just after its last plan, since another may have plans and be serving them.
func (a *Admission) watchers(now time.Duration) (all []Viewer) {
	gives, overdue := a.GivesPlaces(now), a.Overdue(now)
	alone := gives && a.Edges > 1 && a.edgesHeard(now) == 0
	lapsed, departed := a.budget.others.LapsedKbps, plan.Kbps(0)
	for v := range a.Link.Viewers() {
		s := v.Seated()
		if !v.Watches(now) {
			if alone && s.movedOn() && s.HungUpAt < max(a.startedAt, a.born)+findsPlansWithin {
				departed += s.cost(a.Ladder[0])
			}
			continue
		}
		if s.since, s.seenAt = cmp.Or(s.since, now), now; gives && s.playing && !s.known {
			s.bring(now)
			a.Entitle(now, v)
		}
		if all = append(all, v); now < s.broughtUntil || !overdue && (s.playing || s.Phones == 0) { // a stock player plays only once it is planned
			lapsed -= a.Ladder[0]
		}
	}
	if a.list.awaitedKbps = max(0, lapsed) + departed; !overdue {
		a.list.takeoverKbps = max(0, lapsed)
	}
	return all
}

func ranked(all []Viewer) []Viewer {
	slices.SortFunc(all, func(a, b Viewer) int {
		return cmp.Or(a.Seated().Compare(b.Seated()), cmp.Compare(a.Seated().id, b.Seated().id))
	})
	return all
}

// givePlaces goes down the list of a link with no plan.
func (a *Admission) givePlaces(now time.Duration, watchers []Viewer) {
	whole, free := a.rooms()
	awaited := a.list.awaitedKbps
	a.list.refuses, a.list.sure = false, true
	spared := 0 // so many of the first holders
	for _, v := range watchers {
		if v.Seated().holds() {
			if spared++; v.RunsDry(now) {
				a.list.behindUntil = now + plan.SegmentTime
			}
		}
	}
	if a.list.unsettled = false; now >= a.list.oustsAt {
		spared -= 1 + spared/oustedShare
	}
	for _, v := range ranked(watchers) {
		s := v.Seated()
		keepFree, settled, refused, beside := reserve, false, s.refused, plan.Kbps(0)
		switch {
		case s.class == waiting:
			s.unused, beside = s.evenlyUnused(), awaited
		case refused: // its other links may have refused it too
			s.unused = 0
		case s.class == planned || s.broughtUntil > 0:
			keepFree, settled = 0, true
		case now >= s.since+placeLife:
			keepFree, settled = reserve/2, true
		default:
			keepFree, a.list.unsettled = reserve*3/4, true
		}
		if s.holds() {
			spared--
		}
		kbps := s.cost(a.Ladder[0])
		left := room{free.kbps - kbps, free.air}
		if a.Estimator.Radio != nil {
			left.air -= plan.AirOf(kbps, a.Link.SoloKbps(s.id))
		}
		switch {
		case (room{left.kbps - beside, left.air}).has(keepFree, whole),
			s.holds() && now >= a.list.behindUntil: // whatever the sum, which buffers that are being filled overstate
			s.give(now, placed)
			free = left
		case settled && now < s.fitsAt+shortFor,
			settled && spared >= 0 && s.links > 1 && left.has(float64(1-2*s.links), whole): // the estimate may have dipped by half, too
			free = left
		case s.class != waiting: // no newcomer passes it
			if s.refused, awaited = true, awaited+kbps; settled {
				a.list.oustsAt = now + oustEvery
			}
		default:
			s.refused = true
		}
		a.list.sure = a.list.sure && (!s.holds() || s.links == 1 && left.has(-reserve, whole))
		if a.list.refuses = a.list.refuses || s.refused; s.refused != refused {
			a.Entitle(now, v)
		}
	}
}

// room is a part of a link: of its wire, and of its time if it is a radio.
type room struct {
	kbps plan.Kbps
	air  plan.Air
}

// has tells whether it is at least some part of a whole link.
func (r room) has(part float64, whole room) bool {
	return float64(r.kbps) >= part*float64(whole.kbps) && float64(r.air) >= part*float64(whole.air)
}

// rooms are all of the link, and what the other edges leave of it. An edge may see only its own share of the wire.
func (a *Admission) rooms() (whole, free room) {
	wire := a.Estimator.Wire
	if whole.kbps = wire.Bookable(100); a.Estimator.Radio != nil {
		whole.air = a.Estimator.Radio.Usual()
	}
	unseen := max(0, wire.Pace()-wire.Kbps()).Payload()
	if a.Guest() && unseen > wire.Kbps().Payload() {
		whole.kbps, unseen = wire.Pace().Payload(), 0
	}
	if a.dismissal.is {
		whole.kbps = plan.RateOf(a.guestBytes(), (loan.SharedSlots+1)*plan.Slot) // a slot more, since that budget comes back in bursts
	}
	return whole, room{whole.kbps - max(0, a.budget.others.LowestKbps-unseen) - a.passes.awayKbps, whole.air}
}

// fillUp goes down the list of those whom a plan has waiting on a shared wire that it has not filled, as when their paths seem too weak.
// The link serves them all the same, since only video shows what a path carries. But too many would jam the wire, every path would then
// seem weak, and no later plan would fill it. So if they do not all fit, and do use their room, they get half of it: they have buffers to
// fill, and the wire's queue must drain.
func (a *Admission) fillUp(now time.Duration) {
	l := &a.list
	taken := plan.RateOf(l.sentBytes, max(now-l.countedFrom, plan.Slot))
	if l.sentBytes, l.countedFrom, l.overfull = 0, now, false; !a.Shared || a.Estimator.OnWiFi() || a.full(now) {
		return
	}
	free := a.Usable()
	var all []Viewer
	for v := range a.Link.Viewers() {
		g, _ := a.Ledger.Grant(now, v.Seated().id)
		if v.Seated().fills, free = false, free-min(g.On(a.ID), a.Ladder[0]); g.Waiting && v.Watches(now) {
			all = append(all, v)
		}
	}
	fit := int(max(0, free) / a.Ladder[0])
	if fit < len(all) && taken >= free*3/4 {
		l.fillsUntil = now + placeLife
	}
	if l.overfull = fit < len(all) && now < l.fillsUntil; l.overfull {
		for _, v := range ranked(all)[:(fit+1)/2] {
			v.Seated().fills = true
		}
	}
}

// CrowdsOut tells whether that has left no room for a viewer with no grant. A watcher who has just come may be about to get one.
func (a *Admission) CrowdsOut(now time.Duration, s *Seat) bool {
	return a.list.overfull && !s.fills && a.Ledger.Fresh(now) && (!s.playing || !s.Newcomer(now))
}
