package intake

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// A fan who has lost every link cannot report its stall, so the worst fault would look like an empty hall. When a viewer's
// report expires, it has either left or been cut off:
//
//   - It has left if it said so, or if a link that is alive saw it hang up.
//   - Otherwise its links have died, or hold a connection on which nothing comes. It is cut off.
//
// It stays cut off until it reports again. Nobody sees it leave meanwhile, so it is taken to have left if it does not return
// to a link that works again. This is only counted for operators, and no plan depends on it.
const (
	// returnsWithin is how long a phone can take to find a link that works again: about two of its longest handshakes.
	returnsWithin = 15 * time.Second
	// givesUpAfter is how long a fan is taken to go on trying.
	givesUpAfter = 15 * time.Minute
)

// absence is a viewer that is cut off.
type absence struct {
	via   route // brought its last report
	since time.Duration
	links []plan.LinkID // that it was using
	// unreachableAt is when that link last seemed out of phones' reach.
	unreachableAt time.Duration
	// died says that the link has been dead since. If not, the fault lies between it and the phone, and only other phones'
	// reports show that it can be reached.
	died bool
}

// CutOff counts the viewers that were watching when they lost their last link, as of the last Sweep.
func (in *Intake) CutOff() int { return len(in.cutOff) }

// CutOffFrom counts them by each link that they were using.
func (in *Intake) CutOffFrom() map[plan.LinkID]int {
	counts := map[plan.LinkID]int{}
	for _, a := range in.cutOff {
		for _, link := range a.links {
			counts[link]++
		}
	}
	return counts
}

func (e *entry) linksInUse() (links []plan.LinkID) {
	for _, p := range e.report.Paths {
		if p.State == plan.Up || p.State == plan.Elsewhere {
			links = append(links, p.Link)
		}
	}
	return links
}

// hasLeft judges a viewer whose report has expired.
func (in *Intake) hasLeft(now time.Duration, e *entry) bool {
	sawHangUp := func(id plan.LinkID) bool {
		l := in.link(id)
		if l == nil || !l.Alive(now) || in.sender(id).since > e.sent { // a newer sender has never had the viewer
			return false
		}
		return !sealed(e.report) || !in.connected(id, e.viewer) // a stock player that has stopped may keep its connection
	}
	return e.report.Phase == plan.Idle || sawHangUp(e.via.link) ||
		slices.ContainsFunc(e.report.Paths, func(p plan.Path) bool { return p.State == plan.Up && sawHangUp(p.Link) })
}

// noteAbsences forgets those that are over, and adds those among the viewers whose reports have just expired. A link
// accounts for no more than its quota, since a stolen one may make viewers up.
func (in *Intake) noteAbsences(now time.Duration, expired []*entry) {
	if in.cutOff == nil {
		in.cutOff = map[plan.ViewerID]*absence{}
	}
	byLink := map[plan.LinkID]int{}
	maps.DeleteFunc(in.cutOff, func(viewer plan.ViewerID, a *absence) bool {
		a.follow(now, cmp.Or(in.link(a.via.link), in.word(a.via)))
		over := in.viewers[viewer] != nil || now-a.unreachableAt > returnsWithin || now-a.since > givesUpAfter
		if !over {
			byLink[a.via.link]++
		}
		return over
	})
	for _, e := range expired {
		if via := in.word(e.via); byLink[e.via.link] < Quota(via.Serves) && !in.hasLeft(now, e) {
			byLink[e.via.link]++
			in.cutOff[e.viewer] = &absence{via: e.via, since: now, links: e.linksInUse(), unreachableAt: now, died: !via.Alive(now)}
		}
	}
}

func (a *absence) follow(now time.Duration, via *Link) {
	if !via.Alive(now) {
		a.died, a.unreachableAt = true, now
	} else if !a.died && via.reporting == 0 {
		a.unreachableAt = now
	}
}
