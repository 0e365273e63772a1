package judge

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// A radio shares time, and a phone is on one radio. So each has an optimum of its own: equal time for all who can use it, except that
// nobody gets more than the lowest rung until all have that.

const (
	// unlocated is the link that records name for phones whose radio the edges do not know.
	unlocated = "unlocated"
	// roundingAir is allowed on a share of time.
	roundingAir = 0.001
)

// cell is one radio at one moment.
type cell struct {
	free     float64 // the share of all time that other traffic leaves on average
	stations []station
}

type station struct {
	viewer int
	most   plan.Rung
	cost   float64 // the share of all time that each kbit/s of its bitrate takes
}

func (st station) time(kbps plan.Kbps) float64 { return st.cost * float64(kbps) }

// cellsAt deals those who are on a radio to its cell, and returns the others too.
func cellsAt(s *scenario.Scenario, t float64, all []demand) (cells []cell, others []demand) {
	cells = make([]cell, len(s.Links))
	if !everyEdgeIsDown(s, t) {
		for l, link := range s.Links {
			cells[l].free = max(0, s.AirAt(plan.LinkID(l), t)-link.BusyPercent/100)
		}
	}
	for _, d := range all {
		if radio, solo, ok := s.RadioOf(s.PathsAt(d.viewer, t)); ok {
			cells[radio].stations = append(cells[radio].stations, station{d.viewer, max(0, d.most), d.weight / (payloadShare * float64(solo))})
		} else {
			others = append(others, d)
		}
	}
	return cells, others
}

// fairTimes is each station's time, if nobody gets over a floor until all have it.
func (c cell) fairTimes(ladder plan.Ladder, floor plan.Kbps) []float64 {
	times, floors := make([]float64, len(c.stations)), 0.0
	for _, st := range c.stations {
		floors += st.time(floor)
	}
	fill := func(level float64) (sum float64) {
		for i, st := range c.stations {
			if times[i] = min(level, st.time(floor)); floors <= c.free {
				times[i] = max(st.time(floor), min(level, st.time(ladder[st.most])))
			}
			sum += times[i]
		}
		return sum
	}
	level := 0.0
	for step := 1.0; step > 1e-14; step /= 2 {
		if fill(level+step) <= c.free {
			level += step
		}
	}
	fill(level)
	return times
}

// cover finds those whose fair time does not carry a rate.
func (c cell) cover(o *optimum, ladder plan.Ladder, rate plan.Kbps) {
	for i, time := range c.fairTimes(ladder, rate) {
		o.uncovered[c.stations[i].viewer] = time < c.stations[i].time(rate)
	}
}

// share adds the cell to an optimum. The bound spends what the lowest rungs leave on the steps up the ladder that gain most for their time.
func (c cell) share(o *optimum, ladder plan.Ladder, utility []float64) {
	type step struct{ time, gainPerTime float64 }
	var steps []step
	left := c.free
	for i, time := range c.fairTimes(ladder, ladder[0]) {
		st := c.stations[i]
		if left -= min(time, st.time(ladder[0])); time < st.time(ladder[0]) {
			continue
		}
		o.fair[st.viewer] = 0
		for r := plan.Rung(1); r <= st.most; r++ {
			if st.time(ladder[r]) <= time {
				o.fair[st.viewer] = int8(r)
			}
			more := st.time(ladder[r] - ladder[r-1])
			steps = append(steps, step{more, (utility[r] - utility[r-1]) / more})
		}
	}
	slices.SortFunc(steps, func(a, b step) int { return cmp.Compare(b.gainPerTime, a.gainPerTime) })
	for _, s := range steps {
		spent := min(s.time, max(0, left))
		o.bound, left = o.bound+spent*s.gainPerTime, left-spent
	}
}

func (v *Verdict) isRadio(name string) bool {
	link, ok := v.s.LinkID(name)
	return ok && v.s.Links[link].IsRadio()
}

// checkAirtime catches a radio that gave each of its phones its own ceiling.
func (v *Verdict) checkAirtime() {
	usedS := map[string]float64{}
	for w, g := range v.played {
		for link, bytes := range g.Links {
			if v.isRadio(link) {
				usedS[link] += over(float64(bytes), bytesAt(v.peakCeiling(w.Viewer, link, g.Requested-lagS, g.arrived()), 1))
			}
		}
	}
	for _, link := range v.s.Links {
		v.require(usedS[link.ID] <= link.Air*v.s.DurationS, fairPlay, "a radio shares its time",
			func() string { return fmt.Sprintf("%s carried %.1f s of airtime", link.ID, usedS[link.ID]) })
	}
}

// checkRadiosBooks takes all radios together, since an edge may be wrong about which one a phone is on.
func (v *Verdict) checkRadiosBooks() {
	unplaced := v.slots[unlocated].sentBytes()
	kept, written := 0, float64(unplaced)
	for _, link := range v.s.Links {
		if link.IsRadio() {
			unwritten := v.lives(link.ID) * 2 * slotS / v.s.DurationS // a life's last slot, at twice the usual rate
			kept, written = kept+v.keptBytes[link.ID], written+(1+unwritten)*float64(v.slots[link.ID].sentBytes())
		}
	}
	v.require(float64(kept) <= written, capacity, "a link's slots account for every byte",
		func() string {
			return fmt.Sprintf("the radios' slots explain %.0f bytes, and viewers kept %d", written, kept)
		})
	v.Measures["located"] = 1 - over(unplaced, slotList(v.run.slots).sentBytes())
}
