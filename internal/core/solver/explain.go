package solver

import (
	"cmp"
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// Cause is what keeps a viewer from the next rung. Its value is fit to show to an operator.
type Cause string

// The causes, in the order in which Explain looks for them.
const (
	NoPath     Cause = "no link that it reaches is usable"
	TopRung    Cause = "it has the top rung"
	Screen     Cause = "its screen wants no more"
	Drained    Cause = "its link is drained, and no other can take it"
	WeakSignal Cause = "its signal allows no more"
	SlowPaths  Cause = "its paths were measured to carry no more"
	FullLinks  Cause = "its links are full"
	WeakRadio  Cause = "its signal is weak, so the next rung would take more than its share of the radio's time"
	FullRadio  Cause = "its radio's time is used up"
	Unlocated  Cause = "its radio is not known, so it gets a careful share"
	LowBuffer  Cause = "its buffer is nearly empty"
	Climbing   Cause = "it is still climbing"
)

// Explanation says why a viewer has no higher rung.
type Explanation struct {
	Cause Cause
	// Links are those to blame: the unusable, weak, slow or full ones.
	Links []plan.LinkID
}

// Explain says what holds one viewer back in a plan. It needs no Solver, so any replica can answer.
func Explain(ladder plan.Ladder, r plan.Report, links []plan.Status, p plan.Plan) Explanation {
	bookable := make(map[plan.LinkID]plan.Kbps, len(links))
	grant, granted := p.Grant(r.Viewer)
	var drained []plan.LinkID
	for _, status := range links {
		if !status.Draining {
			bookable[status.Link] = status.BookableKbps
		} else if grant.On(status.Link) > 0 {
			drained = append(drained, status.Link)
		}
	}
	usable, unusable := sortPaths(r.Paths, bookable)
	next := grant.Rung + 1
	if !granted || grant.Waiting {
		next = 0
	}
	switch {
	case len(usable)+len(drained) == 0:
		return Explanation{NoPath, unusable}
	case next > ladder.Top():
		return Explanation{Cause: TopRung}
	case next > max(r.MaxRung, 0):
		return Explanation{Cause: Screen}
	case len(drained) > 0:
		return Explanation{Drained, drained}
	}
	if e, ok := weakPaths(usable, r.Speed.Of(ladder[next])); ok {
		return e
	}
	if e, ok := fullRadio(ladder, r, usable, links, p); ok {
		return e
	}
	if e, ok := fullLinks(usable, grant, r.Speed.Of(ladder[next]), bookable, Loads(p)); ok {
		return e
	}
	if r.Phase == plan.Playing && r.BufferMs < plan.LowBufferMs {
		return Explanation{Cause: LowBuffer}
	}
	return Explanation{Cause: Climbing}
}

// Loads is the sum of a plan's shares on each link.
func Loads(p plan.Plan) map[plan.LinkID]plan.Kbps {
	loads := map[plan.LinkID]plan.Kbps{}
	for _, g := range p.Grants {
		for _, share := range g.Split {
			loads[share.Link] += share.Kbps
		}
	}
	return loads
}

// sortPaths picks the paths that a solve would use, and names the links of those that it could not.
func sortPaths(paths []plan.Path, bookable map[plan.LinkID]plan.Kbps) (usable []plan.Path, unusable []plan.LinkID) {
	for _, path := range paths {
		repeated := slices.ContainsFunc(usable, func(p plan.Path) bool { return p.Link == path.Link })
		if path.Ceiling() == 0 || bookable[path.Link] <= 0 {
			unusable = append(unusable, path.Link)
		} else if !repeated && len(usable) < plan.MaxPaths {
			usable = append(usable, path)
		}
	}
	return usable, unusable
}

// weakPaths explains why the paths could not carry rate even on empty links.
func weakPaths(paths []plan.Path, rate plan.Kbps) (Explanation, bool) {
	var reach, bySignal plan.Kbps
	var all, slow []plan.LinkID
	for _, path := range paths {
		signal := plan.Path{SignalKbps: path.SignalKbps}.Ceiling()
		reach, bySignal = reach+path.Ceiling(), bySignal+signal
		if all = append(all, path.Link); path.Ceiling() < signal {
			slow = append(slow, path.Link)
		}
	}
	if max(reach, bySignal) < rate {
		return Explanation{WeakSignal, all}, true
	}
	return Explanation{SlowPaths, slow}, reach < rate
}

// fullLinks explains why the room on the viewer's own links does not carry rate.
func fullLinks(paths []plan.Path, grant plan.Grant, rate plan.Kbps, bookable, loads map[plan.LinkID]plan.Kbps) (Explanation, bool) {
	var most plan.Kbps
	var full []plan.LinkID
	for _, path := range paths {
		room := max(bookable[path.Link]-loads[path.Link], 0)
		if room < bookable[path.Link]/wobble {
			room = 0 // as likely as not, this much is only the reading's wobble
		}
		left := grant.On(path.Link) + room
		if most += min(left, path.Ceiling()); left < path.Ceiling() {
			full = append(full, path.Link)
		}
	}
	return Explanation{FullLinks, full}, most < rate
}

// fullRadio explains why a viewer on the Wi-Fi has no more. Its signal is to blame if most of its neighbours have a higher base.
func fullRadio(ladder plan.Ladder, r plan.Report, paths []plan.Path, links []plan.Status, p plan.Plan) (Explanation, bool) {
	own, _ := p.Grant(r.Viewer)
	for _, path := range paths {
		status := links[slices.IndexFunc(links, func(s plan.Status) bool { return s.Link == path.Link })]
		step := plan.AirOf(r.Speed.Of(ladder[min(own.Rung+1, ladder.Top())])-own.On(path.Link), cmp.Or(path.SoloKbps, plan.GuessSolo))
		switch room := status.Radio.Bookable - status.Radio.Bookable/wobble - status.Radio.Granted; {
		case status.Unlocated:
			return Explanation{Cause: Unlocated}, true
		case !status.OnWiFi() || step <= room:
		case outranked(own, path.Link, p.Grants):
			return Explanation{WeakRadio, []plan.LinkID{path.Link}}, true
		default:
			return Explanation{FullRadio, []plan.LinkID{path.Link}}, true
		}
	}
	return Explanation{}, false
}

func outranked(own plan.Grant, link plan.LinkID, grants []plan.Grant) bool {
	lead := 0
	for _, g := range grants {
		if g.On(link) > 0 && g.Base > own.Base {
			lead++
		} else if g.On(link) > 0 {
			lead--
		}
	}
	return lead > 0
}
