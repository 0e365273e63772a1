package link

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
func (l *Link) seatUnplaced(now time.Duration) {
	u := &l.unplaced
	taken := plan.RateOf(u.sentBytes, max(now-u.countedFrom, plan.Slot))
	u.sentBytes, u.countedFrom = 0, now
	if u.overfull = false; !l.settings.Shared || l.settings.onWiFi() || l.ledger.TurnsAway(now) && l.bookedUp(now) { // the last serves none
		return
	}
	free := l.usable()
	var waiting []*viewer
	for _, v := range l.viewers {
		g, _ := l.ledger.Grant(now, v.id)
		if v.fitsUnplaced, free = false, free-min(g.On(l.ID), l.Ladder[0]); g.Waiting && v.watches(now) {
			waiting = append(waiting, v)
		}
	}
	fit := int(max(0, free) / l.Ladder[0])
	if fit < len(waiting) && taken >= free*3/4 {
		u.fillsUntil = now + placeLife
	}
	if u.overfull = fit < len(waiting) && now < u.fillsUntil; !u.overfull {
		return
	}
	slices.SortFunc(waiting, func(a, b *viewer) int {
		switch {
		case a.playing == b.playing:
			return cmp.Or(cmp.Compare(a.cameAt, b.cameAt), cmp.Compare(a.id, b.id))
		case a.playing:
			return -1
		}
		return 1
	})
	for _, v := range waiting[:(fit+1)/2] {
		v.fitsUnplaced = true
	}
}

// crowdsOut tells whether the link has no room to serve a viewer without a grant. A watcher who has just come may be about to get one.
func (l *Link) crowdsOut(now time.Duration, v *viewer) bool {
	return l.unplaced.overfull && !v.fitsUnplaced && l.ledger.Fresh(now) && (!v.playing || !v.isNewcomer(now))
}
