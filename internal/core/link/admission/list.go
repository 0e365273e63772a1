package admission

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// All who want video stand in one list: those whom the last plan placed, then those whom the link has, then the rest, each by age.
// A viewer has a place while the lowest rung fits for it and all before it. A phone that may be served beyond a partition stays in the list.

const (
	// unusedSlots is the memory of what a viewer leaves: two segments.
	unusedSlots = 2 * plan.SegmentTime / plan.Slot
	// placeLife is how long a viewer who is not watching keeps a place, as while its phone dials again.
	placeLife = plan.AwaySlots * plan.Slot
	// shortFor is how long a place outlasts a lack of room.
	shortFor = plan.GrantLife
	// SeniorsFirst is the deadline under which pieces go in the list's order, with no plan.
	SeniorsFirst = 4 * proto.RepairTime
	// findsPlansWithin is how long after an edge's last plan its phones take to move to one that has plans, if there is any.
	findsPlansWithin = 5 * plan.GrantLife
	// reserve is the part of the link that a new place must leave free.
	reserve = 1.0 / plan.ReserveShare
)

type class int

const (
	unplaced class = iota
	placed
	planned
)

// place is a viewer's entry in the list.
type place struct {
	class class
	// since is its age. It is 0 while the viewer wants no place.
	since time.Duration
	// It last watched at seenAt, and last fitted at fitsAt.
	seenAt, fitsAt time.Duration
	refused        bool
	// pass says that it has been told that it may go beyond a partition.
	pass bool
	// known says that it brings no place from elsewhere.
	known      bool
	links      int  // that it uses, by its last report; 0 before any
	idle, slow bool // likewise
	// sent is playing time that it has been sent, and that no slot has counted yet. unused is the mean of what it leaves of a slot.
	sent, unused time.Duration
}

func (s *place) give(now time.Duration, c class) {
	s.class, s.since, s.fitsAt, s.refused = max(s.class, c), cmp.Or(s.since, now), now, false
}

func (s *place) evenlyUnused() time.Duration {
	return plan.Slot - plan.Slot/time.Duration(max(1, s.links))
}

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
	return cmp.Or(cmp.Compare(other.class, s.class), cmp.Compare(s.since, other.since))
}

// room is a part of a link: of its wire, and of its time if it is a radio.
type room struct {
	kbps plan.Kbps
	air  plan.Air
}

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

// CrowdsOut tells whether a viewer may not even have idle capacity.
func (a *Admission) CrowdsOut(now time.Duration, s *Seat) bool {
	return s.refused && a.Ledger.Fresh(now)
}

// Ask follows a subscription to a feed. One that is no tap goes on with a viewing that began at another edge, and yields to those who played there.
func (a *Admission) Ask(now time.Duration, s *Seat, p Path, tap bool) {
	if s.since == 0 {
		a.asked, s.known, s.since, s.seenAt = true, s.known || tap && !p.Scout, now, now
		if p.Phone && !tap {
			s.since += ReturnsWithin
		}
	}
}

// ReviewAsked decides on those who have asked since the last tick, before they are sent anything.
func (a *Admission) ReviewAsked(now time.Duration) {
	if a.asked {
		a.reviewBudget(now)
		a.rank(now)
	}
}

// rank walks the list.
func (a *Admission) rank(now time.Duration) {
	if a.asked = false; a.SentElsewhere(now) || a.parted(now) {
		return
	}
	whole, free := a.rooms(now)
	var list []Viewer
	for v := range a.Link.Viewers() {
		s := v.Seated()
		if g, _ := a.Ledger.Grant(now, s.id); g.On(a.ID) > 0 && !a.passesNeeded {
			free = a.without(free, s, g.On(a.ID)*a.Ladder[0]/a.Ladder[min(g.Rung, a.Ladder.Top())])
			continue
		}
		if !v.Watches(now) && !(a.passesNeeded && s.Paths > 0 && !s.pass && v.Newest(now).wantsPass()) || a.away(now, v) {
			continue
		}
		if s.since, s.seenAt = cmp.Or(s.since, now), now; s.playing && !s.known {
			s.give(now, placed)
			s.known, s.since, s.unused = true, now-placeLife, s.evenlyUnused()
		}
		list = append(list, v)
	}
	slices.SortFunc(list, func(v, w Viewer) int {
		return cmp.Or(v.Seated().Compare(w.Seated()), cmp.Compare(v.Seated().id, w.Seated().id))
	})
	idle := a.Ledger.Fresh(now) && now >= a.busyUntil && !a.passesNeeded
	for _, v := range list {
		s, kbps := v.Seated(), a.Ladder[0]
		if s.refused {
			s.unused = 0
		} else if s.unused > plan.Slot/4 && !a.passesNeeded {
			kbps -= kbps * plan.Kbps(s.unused.Milliseconds()) / plan.Kbps(plan.Slot.Milliseconds())
		}
		left, holds := a.without(free, s, kbps), s.class > unplaced && !s.refused
		switch {
		case idle, left.has(reserve, whole), holds && left.has(0, whole):
			s.give(now, placed)
		case !holds || now > s.fitsAt+shortFor:
			s.refused = true
		}
		if s.class > unplaced {
			free = left
		}
		a.Entitle(now, v)
	}
}

// rooms are all of the link, and what the other edges leave of it. An edge may see only its own share of the wire.
func (a *Admission) rooms(now time.Duration) (whole, free room) {
	wire := a.Estimator.Wire
	if whole.kbps = wire.Bookable(100); a.Estimator.Radio != nil {
		whole.air = a.Estimator.Radio.Usual()
	}
	if a.Ledger.Fresh(now) {
		return whole, room{a.Usable(), whole.air}
	}
	unseen := max(0, wire.Pace()-wire.Kbps()).Payload()
	if a.Guest() && unseen > wire.Kbps().Payload() {
		whole.kbps, unseen = wire.Pace().Payload(), 0
	}
	if a.dismissal.is {
		whole.kbps = plan.RateOf(a.ownBytes(), 5*plan.Slot) // a slot more, since that budget comes back in bursts
	}
	return whole, room{whole.kbps - max(0, a.others.LowestKbps-unseen) - a.unheardKbps, whole.air}
}

func (a *Admission) without(r room, s *Seat, kbps plan.Kbps) room {
	if r.kbps -= kbps; a.Estimator.Radio != nil {
		r.air -= plan.AirOf(kbps, a.Link.SoloKbps(s.id))
	}
	return r
}

// Measure ends a slot for one viewer, whose grant may have expired.
func (a *Admission) Measure(now time.Duration, v Viewer) {
	s := v.Seated()
	used := min(s.sent, plan.Slot)
	s.sent = min(s.sent-used, plan.SegmentTime)
	watches := v.Watches(now)
	switch {
	case watches:
		s.seenAt = now
	case now >= s.seenAt+placeLife && !s.pass && !s.movedOn():
		s.place = place{refused: s.refused, known: s.known && !s.playing && s.Paths > 0, links: s.links, idle: s.idle}
	}
	switch {
	case !watches, v.Paused(now):
	case s.links == 1 && !s.slow, v.RunsDry(now):
		s.unused /= 2
	default:
		s.unused += (plan.Slot - used - s.unused) / unusedSlots
	}
	a.Entitle(now, v)
}

// movedOn tells whether the viewer has hung up while it played, with no goodbye.
func (s *Seat) movedOn() bool { return s.Paths == 0 && s.playing && s.class > unplaced && !s.refused }

// away tells whether an edge out of hearing may be serving a viewer.
func (a *Admission) away(now time.Duration, v Viewer) bool {
	s := v.Seated()
	if s.pass {
		return s.Paths == 0 || v.Newest(now).Standby || v.Newest(now).Scout
	}
	return s.movedOn() && a.Edges > 1 && a.edgesHeard(now) == 0 && a.GivesPlaces(now) && s.HungUpAt < max(a.startedAt, a.born)+findsPlansWithin
}

// Partition is what the edge knows of video that it lacks.
type Partition struct{ MissesOrigin, Deaf, Stopped, Unknown bool }

// ReviewPasses tells whether phones need a place in order to hear that the edge is cut off.
func (a *Admission) ReviewPasses(now time.Duration, cut Partition) bool {
	mayBeAway := cut.Unknown || len(a.passes) > 0 && (cut.Deaf || now < a.restoredUntil || cut.MissesOrigin && a.forUnknown)
	was := a.passesNeeded
	a.passesNeeded = (cut.Stopped || mayBeAway) && a.Shared && !a.HearsEveryEdge(now) && !a.SentElsewhere(now)
	for id, seenAt := range a.passes {
		v := a.Link.Viewer(id)
		here := v != nil && v.Seated().Paths > 0
		if here {
			a.passes[id] = now
		}
		if !a.passesNeeded || here && !v.Newest(now).wantsPass() || !here && a.Planned(now) && now > seenAt+ReturnsWithin {
			a.dropPass(id)
		}
	}
	if a.forUnknown = a.forUnknown && a.passesNeeded; was != a.passesNeeded || was {
		a.reviewBudget(now)
		a.rank(now)
	}
	return a.passesNeeded
}

func (a *Admission) dropPass(id plan.ViewerID) {
	if delete(a.passes, id); a.Link.Viewer(id) != nil {
		a.Link.Viewer(id).Seated().pass = false
	}
}

// Passes lists their holders, in order.
func (a *Admission) Passes() []plan.ViewerID { return slices.Sorted(maps.Keys(a.passes)) }

// RestorePasses takes over those of the edge's earlier life.
func (a *Admission) RestorePasses(now time.Duration, holders []plan.ViewerID) {
	a.passesNeeded, a.restoredUntil = true, now+ReturnsWithin
	for _, id := range holders {
		a.passes[id] = now
	}
}

func (p Path) wantsPass() bool { return p.Phone && (p.Standby || p.CutOff) }

// TakePass tells whether a phone may hear that the edge is cut off.
func (a *Admission) TakePass(now time.Duration, s *Seat, p Path, unknown bool) bool {
	if _, s.pass = a.passes[s.id]; s.pass || !a.passesNeeded || p.Scout || p.Standby && a.Guest() {
		return true
	}
	if s.pass = s.class > unplaced && !s.refused && s.fitsAt == now && p.wantsPass(); s.pass {
		a.passes[s.id], a.forUnknown = now, a.forUnknown || unknown
	}
	return s.pass
}

// ReturnPass is for a path that is about to end.
func (a *Admission) ReturnPass(s *Seat, p Path) {
	if s.Paths == 1 && (!p.wantsPass() || !p.Standby && p.Quiet > proto.HangUpAfter) {
		a.dropPass(s.id)
	}
}
