package admission

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// A plan can have viewers waiting on a wire that it has not filled, as when their paths seem too weak. The link serves them all the same, since only
// video shows what a path carries. But too many would jam the wire, every path would then seem weak, and no later plan would fill it. The invariant is:
//
//	A shared wire serves all whom a plan has waiting only if it has the lowest rung for them beside those with grants, or while they leave that room unused.
//
// Otherwise it gives them half of that room. They have buffers to fill, and paths cannot be measured until the wire's queue has drained.

// unplaced is what a link knows of its viewers without grants.
type unplaced struct {
	// They have been sent sentBytes since the last plan, at countedFrom.
	sentBytes   int
	countedFrom time.Duration
	// fillsUntil is a while after they last took most of their room. Those whose paths really are weak cannot.
	fillsUntil time.Duration
	overfull   bool // as of the last plan
}

// seatUnplaced follows a plan. Those who are playing go first, and then those who came first.
func (a *Admission) seatUnplaced(now time.Duration) {
	u := &a.unplaced
	taken := plan.RateOf(u.sentBytes, max(now-u.countedFrom, plan.Slot))
	u.sentBytes, u.countedFrom = 0, now
	if u.overfull = false; !a.Shared || a.Estimator.OnWiFi() || a.Ledger.TurnsAway(now) && a.bookedUp(now) { // the last serves none
		return
	}
	free := a.Usable()
	var waiting []*Seat
	for v := range a.Link.Viewers() {
		s := v.Seated()
		g, _ := a.Ledger.Grant(now, s.id)
		if s.fitsUnplaced, free = false, free-min(g.On(a.ID), a.Ladder[0]); g.Waiting && v.Watches(now) {
			waiting = append(waiting, s)
		}
	}
	fit := int(max(0, free) / a.Ladder[0])
	if fit < len(waiting) && taken >= free*3/4 {
		u.fillsUntil = now + placeLife
	}
	if u.overfull = fit < len(waiting) && now < u.fillsUntil; !u.overfull {
		return
	}
	slices.SortFunc(waiting, func(a, b *Seat) int {
		switch {
		case a.playing == b.playing:
			return cmp.Or(cmp.Compare(a.CameAt, b.CameAt), cmp.Compare(a.id, b.id))
		case a.playing:
			return -1
		}
		return 1
	})
	for _, v := range waiting[:(fit+1)/2] {
		v.fitsUnplaced = true
	}
}

// CrowdsOut tells whether the link has no room to serve a viewer without a grant. A watcher who has just come may be about to get one.
func (a *Admission) CrowdsOut(now time.Duration, s *Seat) bool {
	return a.unplaced.overfull && !s.fitsUnplaced && a.Ledger.Fresh(now) && (!s.playing || !s.Newcomer(now))
}
