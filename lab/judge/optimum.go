package judge

import (
	"cmp"
	"math"
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// optimum is the offline fair optimum of one moment: the rates that maximise the sum of log(rate), knowing the true
// state of every link and path.
//
// Under these limits that is also the max-min fair point, which is found by raising everyone's demand together and
// seeing who gets stuck. A viewer's fair rate reaches a level if, with every demand at that level, no best routing can
// leave the viewer short. Only the ladder's levels matter here, and nobody asks for a rung that its screen does not
// want or that its paths could not carry even in an empty hall.
type optimum struct {
	fair      []int8 // by viewer: its fair rung, or -1 if it has none or is not watching
	uncovered []bool // by viewer
	watching  int
	// bound is the most that the viewers' utilities can add up to, if equals take turns on the odd rung.
	bound float64
}

func (v *Verdict) solveOptima() {
	for _, kbps := range v.s.Ladder {
		v.utility = append(v.utility, math.Log(float64(kbps)/float64(v.s.Ladder[0])))
	}
	v.optima = make([]optimum, int(math.Ceil(v.s.DurationS)))
	v.fitting = make([][]int8, len(v.optima))
	inParallel(len(v.optima), func(second int) {
		t := float64(second) + 0.5
		var watching []int
		speeds := map[int]float64{}
		for i := range v.viewings {
			if w := &v.viewings[i]; w.TapS <= t && t < w.EndS {
				watching = append(watching, w.Viewer)
				if w.Speed < 1 {
					speeds[w.Viewer] = w.Speed
				}
			}
		}
		v.optima[second] = solve(v.s, t, watching, speeds, v.utility)
	})
}

// demand is a viewer who wants rungs up to most, each of which costs weight times its bitrate.
type demand struct {
	viewer int
	most   plan.Rung
	weight float64
}

func (d demand) rate(bitrate plan.Kbps) plan.Kbps { return plan.Kbps(d.weight * float64(bitrate)) }

// solve takes the speeds of those in slow motion, for whom each rung costs that much less.
func solve(s *scenario.Scenario, t float64, watching []int, speeds map[int]float64, utility []float64) optimum {
	o := optimum{fair: slices.Repeat([]int8{-1}, len(s.Viewers)), uncovered: make([]bool, len(s.Viewers)), watching: len(watching)}
	demands := make([]demand, len(watching))
	for i, viewer := range watching {
		demands[i] = demand{viewer, s.MaxRung(viewer), cmp.Or(speeds[viewer], 1)}
	}
	covering := plan.Kbps(slices.Max(append([]float64{1.1}, s.SizeFactors...)) * float64(s.Ladder[0]))
	cells, wired := cellsAt(s, t, demands)
	for _, c := range cells {
		c.cover(&o, s.Ladder, covering)
		c.share(&o, s.Ladder, utility)
	}

	h := hallAt(s, t, wired)
	for i, d := range wired {
		h.seats[i].unmet = d.rate(covering)
	}
	h.route()
	for i, short := range h.short() {
		o.uncovered[wired[i].viewer] = short
	}

	o.climb(s.Ladder, hallAt(s, t, wired), wired, utility)
	return o
}

// climb raises everyone in an empty hall a rung at a time.
func (o *optimum) climb(ladder plan.Ladder, h *hall, demands []demand, utility []float64) {
	var below plan.Kbps
	for r, kbps := range ladder {
		var climbers []int
		var asked plan.Kbps
		for i, d := range demands {
			if r == 0 || plan.Rung(r) <= d.most && d.rate(kbps) <= h.seats[i].alone {
				step := d.rate(kbps) - d.rate(below)
				h.seats[i].unmet += step
				climbers, asked = append(climbers, i), asked+step
			}
		}
		climbed := float64(h.route()) / cmp.Or(over(int(asked), len(climbers)), float64(kbps-below))
		o.bound += climbed * (utility[r] - utility[max(0, r-1)])
		short := h.short()
		for _, i := range climbers {
			if !short[i] {
				o.fair[demands[i].viewer] = int8(r)
			}
		}
		below = kbps
	}
}
