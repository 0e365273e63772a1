package judge

import (
	"fmt"
	"math"
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/record"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// What a shaper may let through at once, on a whole link and on one path.
const burstBytes, pathBurstBytes = 128 << 10, 24 << 10

// partsBurstBytes is all that a path may add to a run of parts. A shaper's burst would bring most of a viewing's first
// part for nothing, so an emulated phone that plays part by part has to hold it back.
const partsBurstBytes = 4 << 10

// ceilingSlack is how far over its ceiling a path may seem to be.
const ceilingSlack = 1.1

// checkEmulation looks for signs that the evening was easier than its scenario.
func (v *Verdict) checkEmulation() {
	for _, i := range v.s.Faults() {
		if _, onLink := v.s.LinkID(v.s.Events[i].Node); onLink || v.s.IsEdge(v.s.Events[i].Node) || v.Baseline == "" {
			v.checkFault(i)
		}
	}
	for w, g := range v.played {
		v.checkPaths(w.Viewer, g)
	}
	v.checkWires()
	v.checkAirtime()
	if v.Measures["delayed"] = 0; v.run.starts[0].Delayed {
		v.Measures["delayed"] = 1
		v.checkRoundTrips()
	}
}

// pathUse is what a path brought of one segment, and the most that it could carry meanwhile.
type pathUse struct {
	keptBytes float64
	ceiling   plan.Kbps
}

func (p pathUse) mostBytes(seconds float64) float64 {
	return ceilingSlack * bytesAt(p.ceiling, seconds)
}

// checkPaths holds what each link brought of a segment to what the viewer's path to it allowed.
func (v *Verdict) checkPaths(viewer int, g *segment) {
	arrived, paths := g.arrived(), make([]pathUse, 0, 4)
	for link, bytes := range g.Links {
		if bytes <= 0 {
			continue
		}
		say := func() string { return link + " in " + g.String() }
		path := pathUse{float64(bytes), v.peakCeiling(viewer, link, g.Requested-lagS, arrived)}
		v.require(path.ceiling > 0 && path.keptBytes <= path.mostBytes(arrived-g.Requested)+pathBurstBytes, fairPlay, "a path is held to its ceiling", say)
		v.require(!v.deadThrough(link, g.Requested-lagS, arrived+skewS), fairPlay, "a dead link carries nothing", say)
		paths = append(paths, path)
	}
	if g.inParts() {
		first, last, found := v.tooFast(g, paths)
		v.require(!found, fairPlay, "no run of parts comes faster than its paths allow",
			func() string { return fmt.Sprintf("parts %d to %d of %v", first, last, g) })
	}
}

// tooFast finds consecutive parts that the paths could not have brought in the time from the request, or from when
// the first of them was published, until all were done. The record does not say which path brought which part, so each
// is credited with all that it could have.
func (v *Verdict) tooFast(g *segment, paths []pathUse) (first, last int, found bool) {
	var offsets [scenario.Parts + 1]int // of each part in the segment
	for part := range g.parts() {
		offsets[part+1] = v.s.PartsBytes(g.Seq, g.Rung, part+1)
	}
	appeared := v.appeared[g.feedSeq()]
	for first := range g.parts() {
		began, tookS := max(g.Requested, appeared.of(first)-skewS), 0.0
		for last := first; last < g.parts(); last++ {
			tookS = max(tookS, g.doneAt(last)-began)
			unexplained := float64(offsets[last+1] - offsets[first] - 2*paddingBytes)
			for _, path := range paths {
				unexplained -= min(path.keptBytes, path.mostBytes(tookS)+partsBurstBytes)
			}
			if unexplained > 0 {
				return first, last, true
			}
		}
	}
	return 0, 0, false
}

// checkRoundTrips catches a run that claims a delay which its phones did not have. A viewing's first part takes a
// round trip to the nearest link that served it, and a cold viewer needs one more to connect.
func (v *Verdict) checkRoundTrips() {
	for i, w := range v.viewings {
		if len(w.segments) == 0 {
			continue
		}
		g, roundTripS := w.segments[0], math.Inf(1)
		for name, bytes := range g.Links {
			if link, _ := v.s.LinkID(name); bytes > 0 {
				roundTripS = min(roundTripS, 2*v.s.Links[link].DelayMs/1000)
			}
		}
		earliest := g.Requested + roundTripS
		if firstTap := i == 0 || v.viewings[i-1].Viewer != w.Viewer; firstTap && v.s.Viewers[w.Viewer].Cold {
			earliest = max(earliest, w.TapS+2*roundTripS)
		}
		v.require(g.doneAt(0) >= earliest-0.001, fairPlay, "a request takes its round trip",
			func() string { return fmt.Sprintf("%v; its first part could not be done before %.3f s", g, earliest) })
	}
}

func (v *Verdict) deadThrough(name string, from, to float64) bool {
	link, ok := v.s.LinkID(name)
	if !ok {
		return false
	}
	e, ok := v.s.FaultAt(link, from)
	switch {
	case !ok || to >= e.EndS():
		return false
	case e.Do == scenario.Rate:
		return e.Kbps == 0
	case e.Do == scenario.Cut:
		return e.From == scenario.FromAll
	}
	return e.Do != scenario.Starve && e.Do != scenario.Busy
}

func (v *Verdict) checkFault(event int) {
	e := &v.s.Events[event]
	say := func() string { return fmt.Sprintf("event %d, %s of %s at %.1f s", event, e.Do, e.Node, e.AtS) }
	i := slices.IndexFunc(v.run.faults, func(f record.Fault) bool { return f.Event == event })
	applied := i >= 0 && math.Abs(v.run.faults[i].T-e.AtS) <= lagS
	if v.require(applied, fairPlay, "every fault is applied, on time", say); !applied {
		return
	}
	victim := v.run.faults[i].Node
	if e.Do == scenario.Kill || e.Do == scenario.Pause {
		stopped := func(node string, t float64) bool { return node == victim && spans(e, t-lagS, t+skewS) }
		wrote := slices.ContainsFunc(v.run.plans, func(l record.Plan) bool { return stopped(l.Node, l.T) }) ||
			slices.ContainsFunc(v.run.slots, func(l record.Slot) bool { return stopped(l.Link, l.T) || stopped(l.Edge, l.T) }) ||
			slices.ContainsFunc(v.run.published, func(l record.Published) bool { return stopped(l.Node, l.T) }) ||
			slices.ContainsFunc(v.run.parts, func(l record.Part) bool { return stopped(l.Node, l.T) })
		v.require(!wrote, fairPlay, "a stopped node writes nothing", say)
	}
	const enoughS = 3
	deposed := e.Node == scenario.Leader && e.Do != scenario.Starve // a starved leader may keep its lease
	end := min(e.EndS(), v.s.DurationS)
	if deposed && v.majorityThrough(e.AtS, end) && (gap{from: e.AtS, to: end}).longestWhile(v.someEdgeIsHeard) > enoughS {
		v.require(slices.ContainsFunc(v.run.takeovers, func(l record.Takeover) bool {
			return l.Node != victim && l.T > e.AtS-skewS && l.T < end
		}), fairPlay, "a stricken leader is replaced", say)
	}
}

// someEdgeIsHeard tells whether any edge runs and reaches the controllers at t. With none, no controller claims the lead.
func (v *Verdict) someEdgeIsHeard(t float64) bool {
	heard := v.s.EdgeNames()
	for _, i := range v.s.Faults() {
		e := &v.s.Events[i]
		if e.InForce(t) && (e.Do == scenario.Kill || e.Do == scenario.Pause || e.Do == scenario.Cut && e.From != scenario.FromLinks) {
			heard = slices.DeleteFunc(heard, func(edge string) bool { return edge == e.Node })
		}
	}
	return len(heard) > 0
}

func (v *Verdict) checkWires() {
	newest := map[string]record.Wire{}
	for _, now := range v.run.wires {
		if then, ok := newest[now.Link]; ok {
			const readingS = 0.25 // a counter is not read at the very time that is written beside it
			rate, sent := v.peakRate(now.Link, then.T-lagS, now.T+skewS, false), now.Bytes-then.Bytes
			v.require(rate == 0 || float64(sent) <= bytesAt(rate, now.T-then.T+readingS)+burstBytes, fairPlay, "a link is held to its rate",
				func() string {
					return fmt.Sprintf("%s sent %d bytes from %.2f s to %.2f s", now.Link, sent, then.T, now.T)
				})
		}
		newest[now.Link] = now
	}
	for _, link := range v.s.Links {
		kept, crossed := int64(v.keptBytes[link.ID]), newest[link.ID].Bytes
		v.require(kept <= crossed, fairPlay, "the bytes crossed the shaped wire",
			func() string {
				return fmt.Sprintf("viewers kept %d bytes from %s, whose wire counted %d", kept, link.ID, crossed)
			})
	}
}
