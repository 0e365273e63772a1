package admission

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/loan"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// Plans say who has a place. A link that served all alike whenever it had none would let those who wait stall everybody. The invariant is:
//
//	With no plan, a viewer is served only while the link has room for it beside all who had their places before it.
//
// Those whom the last plan placed come first. A place counts as the lowest rung, less what its viewer could have had and has left,
// as when a phone takes most from another link. So a viewer who gets too little, for whatever reason, makes no room for another.
// That is the safe side for giving a place, but not for taking one back: phones that run dry count whole on each of their links. So those lose
// theirs a few at a time, until the link keeps up. A viewer who has lost a place keeps its rank, and no newcomer passes it on a wire.
// Edges know nothing of each other's order, so the places of one that falls silent go to no newcomer until its fans have had time to follow.
// Nor do those of fans who leave an edge that hears no other just after its last plan, since another edge may have plans and be serving them.

const (
	// unusedSlots is the memory of what a viewer leaves: two segments.
	unusedSlots = 2 * plan.SegmentTime / plan.Slot
	// placeLife is how long a viewer who is not watching keeps a place, as while its phone dials again.
	placeLife = plan.AwaySlots * plan.Slot
	// shortFor is how long a place outlasts a lack of room. The link's estimate may have dipped, or another edge's claims still count a phone that has left it.
	shortFor = plan.GrantLife
	// needyWithin is the deadline under which seniority counts. It is earlier than a phone turns to another link, which costs both the bytes.
	// It is doubled while some place is not settled, since links that take in a rush each guess that the others will serve it too.
	needyWithin = 4 * proto.RepairTime
	// One in oustedShare of the viewers who have other links too can lose a place in each oustEvery, and at least one.
	oustedShare, oustEvery = 64, plan.SegmentTime / 2
	// findsPlansWithin is how long after an edge's last plan its phones take to move to one that has plans, if there is any.
	findsPlansWithin = 5 * plan.GrantLife
	// reserve is the part of the link that a new place must leave free. It has to leave most of that for placeLife, and is then settled.
	reserve = 1.0 / plan.ReserveShare
)

// places is what a link keeps while it gives them.
type places struct {
	wanted bool // by a viewer who has come since the last tick
	// behindUntil is a segment after a viewer with a place last ran dry.
	behindUntil time.Duration
	// oustsAt is the earliest that more of the viewers with other links may lose their places.
	oustsAt   time.Duration
	unsettled bool // some place is, as of the last review
}

// place is what a link knows of a viewer's place.
type place struct {
	until   time.Duration // it has one
	planned bool          // and a plan gave it
	// since is when it got its last, or else began to wait for one. It is 0 while the viewer wants none.
	since time.Duration
	// yieldsUntil is set for a viewer who has come from another edge. Those who watched there may be slower to follow, so any place that it is given
	// meanwhile counts from then.
	yieldsUntil time.Duration
	// broughtUntil is how long a place that it has brought may be one of those that are kept for a silent edge's fans.
	broughtUntil time.Duration
	// refused says that the last plan had it waiting, or that the link has since found no room for it.
	refused bool
	// away says that it has hung up while it played. It may be trying another edge, and is as senior if it returns.
	away bool
	// known says that it brings no place from elsewhere: it has been seen to start here, a plan has named it, or it has brought one already.
	known      bool
	links      int  // that it uses, by its last report; 0 before any
	idle, slow bool // likewise
	// sent is playing time that it has been sent, and that no slot has counted yet. unused is the mean of what it leaves of a slot.
	sent, unused time.Duration
}

// keep gives a place, gives it back, or renews it.
func (s *place) keep(now time.Duration) {
	if s.until == 0 {
		s.since = max(now, s.yieldsUntil)
	}
	s.until, s.refused, s.away = now+placeLife, false, false
}

func (s *place) refuse(now time.Duration) {
	s.until, s.since, s.refused, s.away = min(s.until, now), cmp.Or(s.since, now), true, false
}

// bring is for a viewer who comes from another edge or link, and is playing. When an edge dies, those who waited there dial the next one
// before those who have video in hand. So these count as having come earlier.
func (s *place) bring(now time.Duration) {
	s.keep(now)
	s.known, s.since, s.broughtUntil, s.unused = true, now-placeLife, now+placeLife+loan.OverdueAfter, s.evenlyUnused()
}

// evenlyUnused is the first guess: that the viewer takes as much from each of its links.
func (s *place) evenlyUnused() time.Duration {
	return plan.Slot - plan.Slot/time.Duration(max(1, s.links))
}

// hear takes in a report.
func (s *place) hear(r plan.Report) {
	first := s.links == 0
	s.links, s.idle, s.slow, s.known = 0, r.Phase == plan.Idle, r.Speed != plan.FullSpeed, s.known || r.Phase == plan.Starting
	for _, p := range r.Paths[:min(len(r.Paths), plan.MaxPaths)] {
		if p.State == plan.Up || p.State == plan.Elsewhere {
			s.links++
		}
	}
	if first {
		s.unused = s.evenlyUnused()
	}
}

// Compare puts the senior first.
func (s *Seat) Compare(other *Seat) int {
	switch {
	case s.planned == other.planned:
		return cmp.Compare(s.since, other.since)
	case s.planned:
		return -1
	}
	return 1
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

// GivesPlaces tells whether no plan does.
func (a *Admission) GivesPlaces(now time.Duration) bool {
	return !a.Planned(now) && !a.SentElsewhere(now)
}

// Refuses tells whether the link gives places, and has none for a viewer.
func (a *Admission) Refuses(now time.Duration, s *Seat) bool { return s.refused && a.GivesPlaces(now) }

// Ended tells whether it gives places, and a viewer's replay has ended.
func (a *Admission) Ended(now time.Duration, s *Seat) bool { return s.idle && a.GivesPlaces(now) }

// Ask follows a subscription to a feed, so that a newcomer is sent nothing before the link has decided. One that is no tap goes on
// with a viewing that may have begun at another edge.
func (a *Admission) Ask(now time.Duration, s *Seat, p Path, tap bool) {
	if s.since == 0 && a.GivesPlaces(now) {
		a.places.wanted, s.known = true, s.known || tap && !p.Scout
		if p.Phone && !tap {
			s.yieldsUntil = now + ReturnsWithin
		}
	}
}

// Asked tells whether some viewer has asked since the last call.
func (a *Admission) Asked() (asked bool) {
	asked, a.places.wanted = a.places.wanted, false
	return asked
}

// reviewPlaces serves those who have places, as far as they fit, and gives any that are free to those who have waited longest.
func (a *Admission) reviewPlaces(now time.Duration) {
	if !a.GivesPlaces(now) {
		return
	}
	for v := range a.Link.Viewers() {
		if !v.Seated().refused && v.RunsDry(now) {
			a.places.behindUntil = now + plan.SegmentTime
		}
	}
	keepsUp := now >= a.places.behindUntil // whatever the sum, which buffers that are being filled overstate
	whole, free := a.rooms()
	var holders, ousted, others []Viewer
	departed, alone := room{}, a.Edges > 1 && a.edgesHeard(now) == 0 // the first is negative
	soughtUntil := max(a.startedAt, a.born) + findsPlansWithin
	for v := range a.Link.Viewers() {
		switch s := v.Seated(); {
		case !v.Watches(now):
			if alone && s.hasMovedOn(now) && s.HungUpAt < soughtUntil {
				departed = a.without(departed, v)
			}
		case s.away && s.playing:
			s.away, s.until, holders = false, now+placeLife, append(holders, v)
		case s.playing && !s.known:
			s.bring(now)
			a.Entitle(now, v)
			fallthrough
		case now < s.until:
			holders = append(holders, v)
		case s.until > 0: // its other links may have refused it
			s.unused, ousted = 0, append(ousted, v)
		default:
			s.unused, s.since, others = s.evenlyUnused(), cmp.Or(s.since, now), append(others, v)
		}
	}
	awaited, spared := a.guest.others.LapsedKbps, len(holders)
	if a.places.unsettled = false; now >= a.places.oustsAt {
		spared -= 1 + len(holders)/oustedShare
	}
	for i, v := range slices.Concat(inOrder(holders), inOrder(ousted), inOrder(others)) {
		s, left, refused := v.Seated(), a.without(free, v), v.Seated().refused
		holds := now < s.until
		if holds && now < s.broughtUntil {
			awaited = max(0, awaited-(free.kbps-left.kbps))
		}
		settled := holds && (s.planned || now >= s.since+placeLife)
		a.places.unsettled = a.places.unsettled || holds && !settled
		switch {
		case s.until == 0 && !(room{left.kbps + departed.kbps - awaited, left.air + departed.air}).has(reserve, whole):
			s.refuse(now)
		case left.has(reserve, whole), holds && (keepsUp || left.has(reserve*3/4, whole)), settled && left.has(0, whole):
			s.keep(now)
			free = left
		case settled && now < s.until-placeLife+shortFor:
			free = left
		case settled && i < spared && s.links > 1 && left.has(float64(1-2*s.links), whole): // the link's estimate may have dipped by half, too
			s.until, free = now+placeLife-shortFor, left
		default:
			if s.refuse(now); settled {
				a.places.oustsAt = now + oustEvery
			}
			awaited += free.kbps - left.kbps
		}
		if s.refused != refused {
			a.Entitle(now, v)
		}
	}
}

func inOrder(viewers []Viewer) []Viewer {
	slices.SortFunc(viewers, func(a, b Viewer) int {
		return cmp.Or(a.Seated().Compare(b.Seated()), cmp.Compare(a.Seated().id, b.Seated().id))
	})
	return viewers
}

// rooms are all of the link, and what the other edges leave of it. An edge may see only its own share of the wire.
func (a *Admission) rooms() (whole, free room) {
	if whole.kbps = a.Estimator.Wire.Bookable(100); a.Estimator.Radio != nil {
		whole.air = a.Estimator.Radio.Usual()
	}
	unseen := max(0, a.Estimator.Wire.Pace()-a.Estimator.Wire.Kbps()).Payload()
	if a.Guest() && unseen > a.Estimator.Wire.Kbps().Payload() {
		whole.kbps, unseen = a.Estimator.Wire.Pace().Payload(), 0
	}
	if a.dismissal.is {
		whole.kbps = plan.RateOf(a.guestBytes(), (loan.SharedSlots+1)*plan.Slot) // a slot more, since that budget comes back in bursts
	}
	return whole, room{whole.kbps - max(0, a.guest.others.LowestKbps-unseen) - a.passes.awayKbps, whole.air}
}

// without takes a viewer's place off some room. Replays come in bursts, so most of a place counts as all of it.
func (a *Admission) without(r room, v Viewer) room {
	kbps := a.Ladder[0]
	if unused := v.Seated().unused; unused > plan.Slot/4 {
		kbps -= kbps * plan.Kbps(unused.Milliseconds()) / plan.Kbps(plan.Slot.Milliseconds())
	}
	if r.kbps -= kbps; a.Estimator.Radio != nil {
		r.air -= plan.AirOf(kbps, a.Link.SoloKbps(v.Seated().id))
	}
	return r
}

// Measure ends a slot for one viewer, whose grant may have expired.
func (a *Admission) Measure(now time.Duration, v Viewer) {
	defer a.Entitle(now, v)
	s := v.Seated()
	used := min(s.sent, plan.Slot)
	s.sent = min(s.sent-used, plan.SegmentTime)
	switch watches := v.Watches(now); {
	case !watches && s.hasMovedOn(now):
		s.away = true
	case !watches && now >= s.until && !s.away:
		s.place = place{refused: s.refused, known: s.known && !s.playing && s.Paths > 0, links: s.links, idle: s.idle}
	case !watches, v.Paused(now):
	case s.links == 1 && !s.slow, v.RunsDry(now):
		s.unused /= 2
	default:
		s.unused += (plan.Slot - used - s.unused) / unusedSlots
	}
}

// hasMovedOn tells whether the viewer has hung up while it played, with no goodbye.
func (s *Seat) hasMovedOn(now time.Duration) bool {
	return s.Paths == 0 && s.playing && (now < s.until || s.away)
}

// SeniorsFirst is the deadline under which pieces go in order of Compare, if the link gives places. So it is the last to come who pay
// for a burst on a full link, or for a place that was counted too low.
func (a *Admission) SeniorsFirst() time.Duration {
	if a.places.unsettled {
		return 2 * needyWithin
	}
	return needyWithin
}
