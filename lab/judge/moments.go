package judge

import (
	"math"
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/record"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// disturbs tells whether the event began or ended too lately for t to be steady.
func disturbs(e *scenario.Event, t float64) bool {
	recent := func(at float64) bool { return at <= t && at > t-settleS }
	return recent(e.AtS) || recent(e.EndS())
}

// spans tells whether a fault was in force from one time to another.
func spans(e *scenario.Event, from, to float64) bool { return e.InForce(from) && to < e.EndS() }

// serves tells whether a node is the link, or an edge that may send on it.
func (v *Verdict) serves(node, link string) bool { return node == link || v.s.IsEdge(node) }

// concerns tells whether a node is one of the viewer's links at t, or an edge.
func (v *Verdict) concerns(node string, viewer int, t float64) bool {
	return v.s.PathsAt(viewer, t)[node] > 0 || v.s.IsEdge(node)
}

// strikes tells whether a fault, which began or ended at some time, has touched the viewer by t. An edge's has only if that edge has
// sent on one of the viewer's links, from a segment before.
func (v *Verdict) strikes(node string, viewer int, at, t float64) bool {
	if at > t || at <= t-settleS {
		return false
	}
	paths := v.s.PathsAt(viewer, t)
	if !v.s.IsEdge(node) {
		return paths[node] > 0
	}
	sentOn := func(link string) bool {
		return slices.ContainsFunc(v.slots[link].after(at-segmentS).until(t+slotS+skewS), func(s record.Slot) bool {
			return s.Edge == node && (s.GrantedKbps > 0 || float64(s.SentBytes) >= bytesAt(v.s.Ladder[0], slotS))
		})
	}
	for link := range paths {
		if sentOn(link) {
			return true
		}
	}
	return v.s.Viewers[viewer].Unlocated && sentOn(unlocated) || everyEdgeIsDown(v.s, at-skewS)
}

// steady tells whether the viewer, its own links and their senders have been left alone for a while.
func (v *Verdict) steady(viewer int, t float64) bool {
	for _, i := range v.s.EventsOf(viewer) {
		if disturbs(&v.s.Events[i], t) {
			return false
		}
	}
	for _, i := range v.s.Faults() {
		if e := &v.s.Events[i]; v.strikes(e.Node, viewer, e.AtS, t) || v.strikes(e.Node, viewer, e.EndS(), t) {
			return false
		}
	}
	return true
}

// controllersSettled tells whether there is a majority, and no controller's fault has lately begun or ended.
func (v *Verdict) controllersSettled(t float64) bool {
	for _, i := range v.s.Faults() {
		if e := &v.s.Events[i]; disturbs(e, t) && v.s.IsController(e.Node) {
			return false
		}
	}
	return v.majorityAt(t)
}

func (v *Verdict) majorityAt(t float64) bool {
	healthy := v.s.Controllers
	for _, i := range v.s.Faults() {
		if e := &v.s.Events[i]; e.InForce(t) && v.s.IsController(e.Node) {
			healthy--
		}
	}
	return healthy > v.s.Controllers/2
}

// majorityThrough tells whether there was a majority at every moment. It can only be lost as a fault begins.
func (v *Verdict) majorityThrough(from, to float64) bool {
	for _, i := range v.s.Faults() {
		if at := v.s.Events[i].AtS; from < at && at <= to && !v.majorityAt(at) {
			return false
		}
	}
	return v.majorityAt(from)
}

// plansReach tells whether no fault can be keeping plans from the link at t, or lately was.
func (v *Verdict) plansReach(link string, t float64) bool {
	for _, i := range v.s.Faults() {
		e := &v.s.Events[i]
		offline := v.serves(e.Node, link) && e.Do != scenario.Rate && e.Do != scenario.Busy && e.Do != scenario.Corrupt && (e.InForce(t) || disturbs(e, t))
		if offline || disturbs(e, t) && v.s.IsController(e.Node) && e.Node != scenario.Follower {
			return false
		}
	}
	return v.majorityThrough(t-settleS, t)
}

// optimaAround is the optima from the last one solved before one time to the first one solved after another.
func (v *Verdict) optimaAround(from, to float64) []optimum {
	first := v.second(from - 0.5)
	return v.optima[first : max(first, v.second(to+0.5))+1]
}

// second is the whole second of the evening that holds t, or is nearest.
func (v *Verdict) second(t float64) int { return int(min(max(t, 0), math.Ceil(v.s.DurationS)-1)) }

// covered tells whether the viewer's fair rate could carry the lowest rung all the while.
func (v *Verdict) covered(viewer int, from, to float64) bool {
	optima := v.optimaAround(from, to)
	for i := range optima {
		if optima[i].uncovered[viewer] {
			return false
		}
	}
	return true
}

// peakRate is the link's highest rate between two times: its true one, or else the one that its process was told.
func (v *Verdict) peakRate(name string, from, to float64, told bool) plan.Kbps {
	link, ok := v.s.LinkID(name)
	if !ok {
		return 0
	}
	peak := v.s.Links[link].Kbps
	for _, i := range v.s.FaultsOf(link) {
		switch e := &v.s.Events[i]; {
		case e.Do != scenario.Rate, told && e.Silent:
		case spans(e, from, to):
			return e.Kbps
		case e.AtS <= to && e.EndS() >= from:
			peak = max(peak, e.Kbps)
		}
	}
	return peak
}

// peakCeiling is the highest ceiling that the viewer's path to the link had between two times.
func (v *Verdict) peakCeiling(viewer int, link string, from, to float64) plan.Kbps {
	peak := v.s.PathsAt(viewer, from)[link]
	for _, i := range v.s.EventsOf(viewer) {
		if e := &v.s.Events[i]; e.AtS > from && e.AtS <= to {
			peak = max(peak, e.Paths[link])
		}
	}
	return peak
}

// bytesAt is what a rate carries in some seconds.
func bytesAt(rate plan.Kbps, seconds float64) float64 { return float64(rate) * 1000 / 8 * seconds }
