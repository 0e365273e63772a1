package intake

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// A link that gets no video is better left out of the plan, unless most links get none. Then the origins are at fault, the rest have
// no room for everybody, and fans would lose the replays that play from the links' caches. A viewer who has no other link keeps it in
// any case, and so plays again as soon as video comes.
const (
	// unsuppliedFor lets the word of the other links come in, if the fault is common.
	unsuppliedFor = 2 * plan.Slot
	// commonFor lets all links recover from a common fault, which takes some longer than others.
	commonFor = 3 * plan.SegmentTime
)

// noteSupply is for a link's new word, before that replaces the last.
func (in *Intake) noteSupply(now time.Duration, link, last *Link) {
	link.suppliedAt = last.suppliedAt
	if !link.Unsupplied || !last.Unsupplied {
		link.suppliedAt = link.Sent
		return
	}
	if in.counted {
		return
	}
	if in.counted = true; in.mostUnsupplied(now) {
		in.commonUntil = now + commonFor
	}
}

func (in *Intake) mostUnsupplied(now time.Duration) bool {
	lead := 0 // of the unsupplied links over those that could take their fans
	for l := range in.sent {
		if l.Alive(now) && l.Unsupplied {
			lead++
		} else if l.Alive(now) && !l.Draining {
			lead--
		}
	}
	return lead > 0
}

// recovering tells whether a common fault has just ended. The links that are supplied again catch up at the lowest rung. One that is not
// must be granted no more, or its fans would ask the others for the higher rungs that it cannot send.
func (in *Intake) recovering(now time.Duration) bool {
	return now < in.commonUntil && !in.mostUnsupplied(now)
}

// SetAside tells whether a link is, for want of supply, only for the viewers who have no other.
func (in *Intake) SetAside(now time.Duration, id plan.LinkID) bool {
	l := in.link(id)
	return l != nil && l.Unsupplied && l.Sent >= l.suppliedAt+unsuppliedFor && now >= in.commonUntil
}

// avoidSetAside takes down the paths to links that are set aside, in the reports that have a path to a better one.
func (in *Intake) avoidSetAside(now time.Duration, reports []plan.Report) {
	if !slices.ContainsFunc(in.links, func(l *Link) bool { return l.Unsupplied }) {
		return
	}
	aside, good := map[plan.LinkID]bool{}, map[plan.LinkID]bool{}
	for l := range in.sent {
		if in.SetAside(now, l.Link) && l.Alive(now) {
			aside[l.Link] = true
		} else if l.Alive(now) && (!l.Draining || l.BookableKbps > 0) && !l.Unsupplied {
			good[l.Link] = true
		}
	}
	if len(aside) == 0 {
		return
	}
	isAside := func(p plan.Path) bool { return aside[p.Link] }
	isGood := func(p plan.Path) bool { return good[p.Link] && p.State == plan.Up }
	for i, r := range reports {
		if !slices.ContainsFunc(r.Paths, isAside) || !slices.ContainsFunc(r.Paths, isGood) {
			continue
		}
		for j, p := range r.Paths {
			if isAside(p) {
				reports[i].Paths[j].State = plan.Down
			}
		}
	}
}
