package judge

import (
	"math"
	"slices"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/record"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

func TestTheOptimumOfARadio(t *testing.T) {
	for name, c := range map[string]struct {
		payloads  []float64 // of each phone alone
		busy      float64
		fair      []int8
		uncovered []bool
		doublings float64
	}{
		// The strong one needs 0.4 of the time for the top rung. That leaves the weak one 0.25 for the lowest, and 0.2 towards the next.
		"equal time, and not equal rates": {[]float64{1000, 400}, 5, []int8{2, 0}, []bool{false, false}, 2.8},
		"other traffic takes its part":    {[]float64{1000, 400}, 20, []int8{1, 0}, []bool{false, false}, 2.2},
		"the lowest rung comes first":     {[]float64{1000, 160}, 0, []int8{1, 0}, []bool{false, false}, 1.375},
		"the dearest go short of it":      {[]float64{1000, 100}, 0, []int8{0, -1}, []bool{false, true}, 0},
	} {
		s := &scenario.Scenario{Ladder: plan.Ladder{9500, 19_000, 38_000}, Edges: 1, Links: []scenario.Link{{ID: "L0", Kbps: 1e6, Air: 0.9, BusyPercent: c.busy}}}
		for i, kbps := range c.payloads { // on a ladder of 100, 200 and 400
			s.Viewers = append(s.Viewers, scenario.Viewer{ID: i, Paths: scenario.Paths{"L0": plan.Kbps(100 * kbps)}})
		}
		o := solve(s, 0, []int{0, 1}, nil, []float64{0, 1, 2})
		if !slices.Equal(o.fair, c.fair) || !slices.Equal(o.uncovered, c.uncovered) || !near(o.bound, c.doublings) {
			t.Errorf("%s: got %+v", name, o)
		}
	}
}

// onARadio is the run on edges, with all its bytes on L0, which is a radio.
func onARadio(t testing.TB, replace ...string) *Run {
	r := onEdges(t, append(replace, `"kbps": 1000, "delay_ms": 100`, `"kbps": 9000, "air": 0.8`, `, "L1": 9000`, "",
		`"edges": 2`, `"edges": 2, "locator": {"rate_every_s": 1}`)...)
	for i := range r.segments {
		r.segments[i].Links = map[string]int{"L0": r.segments[i].Bytes}
	}
	for i := range r.wires {
		r.wires[i].Bytes *= 2
	}
	for _, whole := range r.grants {
		whole.Grants[0].SplitKbps = map[string]plan.Kbps{"L0": 200, unlocated: 200}
	}
	for i := range r.slots {
		if s := &r.slots[i]; s.Link == "L0" {
			s.DeclaredAir, s.GrantedAir = 0.8, 0.5
		} else {
			s.Link = unlocated
		}
	}
	return r
}

func (r *Run) dropToLowest(seq int) {
	r.playAt(seq, 0)
	r.segments[seq].Links = map[string]int{"L0": r.segments[seq].Bytes}
}

func TestEachBreachOnARadioIsCaught(t *testing.T) {
	if v := onARadio(t).Judge(); !v.Held() || v.Measures["located"] != 0.5 {
		t.Fatalf("%+v, with %v", v.Promises, v.Measures)
	}
	for _, c := range []struct {
		promise int
		rule    string
		spoil   func(r *Run)
	}{
		{capacity, "no more time", func(r *Run) { r.slots[22].GrantedAir = 0.81 }},
		{capacity, "no more time", func(r *Run) { r.slots[22].DeclaredAir = 0.81 }},
		{capacity, "no more time", func(r *Run) { r.slots[22].GrantedAir = 0 }},
		{capacity, "booked twice", func(r *Run) {
			r.goOn(3, 1, 0)
			for i := range r.slots {
				r.slots[i].DeclaredAir, r.slots[i].GrantedAir = 0.8, 0.5
			}
		}},
		{capacity, "account for every byte", func(r *Run) {
			r.slots = slices.DeleteFunc(r.slots, func(s record.Slot) bool { return s.Link == unlocated && s.T < 5 })
		}},
		{service, "two rungs under", func(r *Run) { r.dropToLowest(8); r.Scenario.Events[1].ForS = 1 }},
		{fairPlay, "shares its time", func(r *Run) { r.baselines, r.Scenario.Links[0].Air = []record.Baseline{{Players: "tuned"}}, 0.04 }},
	} {
		r := onARadio(t)
		c.spoil(r)
		wantBreach(t, r.Judge(), c.promise, c.rule)
	}
}

func TestRoughRatesExcuseNoUnfairRung(t *testing.T) {
	for name, blind := range map[string]func(*scenario.Scenario){
		"no rate":      func(s *scenario.Scenario) { s.Locator.RateEveryS = 0 },
		"a rough rate": func(s *scenario.Scenario) { s.Locator.RateError = 0.3 },
	} {
		t.Run(name, func(t *testing.T) {
			r := onARadio(t, `"for_s": 4`, `"for_s": 1`)
			if blind(r.Scenario); !r.Judge().Held() {
				t.Fatalf("%+v", r.Judge().Promises)
			}
			r.dropToLowest(8)
			wantBreach(t, r.Judge(), service, "two rungs under")
		})
	}
}

func TestADeadRadiosViewingsCountWhileTheyAreCovered(t *testing.T) {
	r := onARadio(t, `"cut", "from": "controllers", "node": "e0", "for_s": 10`, `"rate", "kbps": 0, "silent": true, "node": "L0", "for_s": 3`)
	r.stallBefore(11, 3) // from 22.5 s, and it is covered again from 23.5 s; its start took 0.25 s
	if struck := r.Judge().Measures["struck_wait_p99_s"]; math.Abs(struck-2.25) > 0.02 {
		t.Errorf("got %v s", struck)
	}
}
