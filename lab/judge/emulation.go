package judge

import (
	"fmt"
	"math"
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/record"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// What a shaper may let through at once, on a whole link and on one path.
const burstBytes, pathBurstBytes = 128 << 10, 24 << 10

// checkEmulation looks for signs that the evening was easier than its scenario.
func (v *Verdict) checkEmulation() {
	for _, i := range v.s.Faults() {
		if _, onLink := v.s.LinkID(v.s.Events[i].Node); onLink || v.Baseline == "" {
			v.checkFault(i)
		}
	}
	for w, g := range v.played {
		for link, bytes := range g.Links {
			if bytes <= 0 {
				continue
			}
			say := func() string { return link + " in " + describe(g) }
			ceiling := v.peakCeiling(w.Viewer, link, g.Requested-lagS, g.Done)
			v.require(ceiling > 0 && float64(bytes) <= 1.1*bytesAt(ceiling, g.Done-g.Requested)+pathBurstBytes, fairPlay, "a path is held to its ceiling", say)
			v.require(!v.deadThrough(link, g.Requested-lagS, g.Done+skewS), fairPlay, "a dead link carries nothing", say)
		}
	}
	v.checkWires()
	if v.Measures["delayed"] = 0; v.run.starts[0].Delayed {
		v.Measures["delayed"] = 1
		v.checkRoundTrips()
	}
}

// checkRoundTrips catches a run that claims a delay which its phones did not have. A viewing's first segment takes a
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
		v.require(g.Done >= earliest-0.001, fairPlay, "a request takes its round trip",
			func() string { return fmt.Sprintf("%s; it could not be done before %.3f s", describe(g), earliest) })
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
	return e.Do != scenario.Starve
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
			slices.ContainsFunc(v.run.slots, func(l record.Slot) bool { return stopped(l.Link, l.T) }) ||
			slices.ContainsFunc(v.run.published, func(l record.Published) bool { return stopped(l.Node, l.T) })
		v.require(!wrote, fairPlay, "a stopped node writes nothing", say)
	}
	const enoughS = 3
	deposed := e.Node == scenario.Leader && e.Do != scenario.Starve // a starved leader may keep its lease
	if end := min(e.EndS(), v.s.DurationS); deposed && end-e.AtS > enoughS && v.majorityThrough(e.AtS, end) {
		v.require(slices.ContainsFunc(v.run.takeovers, func(l record.Takeover) bool {
			return l.Node != victim && l.T > e.AtS-skewS && l.T < end
		}), fairPlay, "a stricken leader is replaced", say)
	}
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
