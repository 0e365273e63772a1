package admission

import (
	"cmp"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/loan"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// class is a part of the list. The highest is first.
type class int

const (
	waiting class = iota // has had no place
	placed
	planned
)

// entry is a viewer's in the list.
type entry struct {
	class class
	// since is its age: when it got its first place, or else began to wait for one. It is 0 while the viewer wants none.
	since time.Duration
	// It last watched at seenAt, and last fitted at fitsAt.
	seenAt, fitsAt time.Duration
	// refused says that the last plan had it waiting, or that the link has since found no room for it. fills is as of fillUp.
	refused, fills bool
	// known says that it brings no place from elsewhere: it has been seen to start here, a plan has named it, or it has brought one
	// already. Until broughtUntil, that place may be one of those that are awaited.
	known        bool
	broughtUntil time.Duration
	links        int  // that it uses, by its last report; 0 before any
	idle, slow   bool // likewise
	// sent is playing time that it has been sent, and that no slot has counted yet. unused is the mean of what it leaves of a slot.
	sent, unused time.Duration
}

// Compare puts the senior first.
func (s *Seat) Compare(other *Seat) int {
	return cmp.Or(cmp.Compare(other.class, s.class), cmp.Compare(s.since, other.since))
}

func (e *entry) holds() bool { return e.class != waiting && !e.refused }

// give gives it a place.
func (e *entry) give(now time.Duration, c class) {
	if e.class == waiting {
		e.since = max(e.since, now)
	}
	e.class, e.seenAt, e.fitsAt, e.refused = max(e.class, c), now, now, false
}

// bring is for a viewer who comes from another edge or link, and is playing. When an edge dies, those who waited there dial the next one
// before those who have video in hand. So these count as having come earlier.
func (e *entry) bring(now time.Duration) {
	e.give(now, placed)
	e.known, e.since, e.broughtUntil, e.unused = true, now-placeLife, now+placeLife+loan.OverdueAfter, e.evenlyUnused()
}

// movedOn tells whether the viewer has hung up while it played in its place, with no goodbye. It keeps its rank while it is remembered.
func (s *Seat) movedOn() bool { return s.Paths == 0 && s.playing && s.holds() }

// hear takes in a report.
func (e *entry) hear(r plan.Report) {
	first := e.links == 0
	e.links, e.idle, e.slow, e.known = 0, r.Phase == plan.Idle, r.Speed != plan.FullSpeed, e.known || r.Phase == plan.Starting
	for _, p := range r.Paths[:min(len(r.Paths), plan.MaxPaths)] {
		if p.State == plan.Up || p.State == plan.Elsewhere {
			e.links++
		}
	}
	if first {
		e.unused = e.evenlyUnused()
	}
}

// cost is what its place takes: the lowest rung, less what the viewer could have had and has left, as when its phone takes most from
// another link. So a viewer who gets too little makes no room for another. Replays come in bursts, so most of a place counts as all of it.
func (e *entry) cost(lowest plan.Kbps) plan.Kbps {
	if e.unused <= plan.Slot/4 {
		return lowest
	}
	return lowest - lowest*plan.Kbps(e.unused.Milliseconds())/plan.Kbps(plan.Slot.Milliseconds())
}

// evenlyUnused is the first guess: that the viewer takes as much from each of its links.
func (e *entry) evenlyUnused() time.Duration {
	return plan.Slot - plan.Slot/time.Duration(max(1, e.links))
}

// Measure ends a slot for one viewer, whose grant may have expired.
func (a *Admission) Measure(now time.Duration, v Viewer) {
	const memory = 2 * plan.SegmentTime / plan.Slot
	s := v.Seated()
	used := min(s.sent, plan.Slot)
	s.sent = min(s.sent-used, plan.SegmentTime)
	switch watches := v.Watches(now); {
	case !watches && now >= s.seenAt+placeLife && !s.movedOn():
		s.entry = entry{refused: s.refused, known: s.known && !s.playing && s.Paths > 0, links: s.links, idle: s.idle}
	case !watches, v.Paused(now):
	case s.links == 1 && !s.slow, v.RunsDry(now):
		s.unused /= 2
	default:
		s.unused += (plan.Slot - used - s.unused) / memory
	}
	a.Entitle(now, v)
}
