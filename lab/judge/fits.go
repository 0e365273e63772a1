package judge

import (
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// The fair rung is reckoned at nominal sizes and with no loss. In a scene that is heavier than a step of the ladder, even the rung
// under it may be more than any system could deliver, and a viewer that kept to it would have to stall. So a steady segment must
// be at one under the fair rung or, only where that rung does not fit, at the highest that does. What fits is the same optimum, of
// the bytes that the segments really have, and of the payload that loss leaves. Nobody takes more in it than the rung that it is
// owed, so a viewer is excused only if no system could have kept everybody to the rule.

// fittingRung is the viewer's lowest rung in those optima, for the segment that it asks for at t and for the one before, which is
// the last whose size it can know. A longer memory would let one heavy segment in five excuse a whole evening.
func (v *Verdict) fittingRung(viewer int, t float64) plan.Rung {
	fits := v.s.Ladder.Top()
	for second := v.second(t - segmentS + 0.5); second <= v.second(t+0.5); second++ {
		if v.fitting[second] == nil {
			v.fitting[second] = v.solveFitting(float64(second) + 0.5)
		}
		fits = min(fits, plan.Rung(v.fitting[second][viewer]))
	}
	return fits
}

// solveFitting returns each viewer's rung, up to one under its fair one. Each has the weight of the segment that it has last asked for.
func (v *Verdict) solveFitting(t float64) []int8 {
	var watching []demand
	for i := range v.viewings {
		w := &v.viewings[i]
		if t < w.TapS || t >= w.EndS {
			continue
		}
		weight := 1.0
		for _, g := range w.segments {
			if g.Requested <= t && len(v.s.SizeFactors) > 0 {
				weight = v.s.SizeFactors[g.Seq%len(v.s.SizeFactors)]
			}
		}
		owed := plan.Rung(v.optima[v.second(t)].fair[w.Viewer]) - 1
		watching = append(watching, demand{w.Viewer, owed, weight * w.Speed})
	}
	o := optimum{fair: slices.Repeat([]int8{-1}, len(v.s.Viewers))}
	cells, wired := cellsAt(v.s, t, watching)
	for l, c := range cells {
		c.free *= 1 - v.s.Links[l].LossPercent/100
		c.share(&o, v.s.Ladder, v.utility)
	}
	o.climb(v.s.Ladder, hallAt(v.s, t, wired).afterLoss(v.s.Links), wired, v.utility)
	return o.fair
}

// afterLoss takes from each link and its paths the share of packets that it loses.
func (h *hall) afterLoss(links []scenario.Link) *hall {
	for i := range h.seats {
		h.seats[i].alone = 0
	}
	for l := range h.links {
		link, left := &h.links[l], 1-links[l].LossPercent/100
		link.room = plan.Kbps(left * float64(link.room))
		for _, path := range link.paths {
			path.room = plan.Kbps(left * float64(path.room))
			h.seats[path.seat].alone += min(path.room, link.room)
		}
	}
	return h
}
