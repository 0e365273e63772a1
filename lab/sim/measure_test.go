package sim

import (
	"cmp"
	"slices"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// Each fan's one path carries 1.5 Mbit/s. One phone has no signal, and the other reads ten times too much. So only the
// link's measurements can keep the plan off the top rung, and controllers that have all started again must be told them anew.
func TestThePlanGoesByWhatTheLinkMeasures(t *testing.T) {
	t.Parallel()
	const topKbps = 1550
	for seed := range uint64(12) {
		measureTwoSlowPaths(t, seed+1, topKbps, func(second float64, r reading) {
			if r.kbps < 1300 || r.kbps >= topKbps || r.rung > 1 {
				t.Errorf("at %v s of evening %d a path is taken to carry %d kbit/s, and its viewer has rung %d", second, seed+1, r.kbps, r.rung)
			}
		})
	}
}

// The estimate comes down from a first guess that is far too high, and must not stop short of the 1,435 kbit/s of payload.
func TestAnEstimateThatIsALittleHighDoesNotConfirmItself(t *testing.T) {
	t.Parallel()
	var sum, readings plan.Kbps
	for seed := range uint64(40) {
		measureTwoSlowPaths(t, seed+1, 1550, func(second float64, r reading) {
			if second > 15 {
				sum, readings = sum+r.kbps, readings+1
			}
		})
	}
	if mean := sum / readings; mean < 1405 || mean > 1465 {
		t.Errorf("the paths are taken to carry %d kbit/s on average", mean)
	}
}

// reading is what the leader takes a viewer's path to carry, and the rung that it grants.
type reading struct {
	kbps plan.Kbps
	rung plan.Rung
}

func measureTwoSlowPaths(t *testing.T, seed uint64, topKbps plan.Kbps, note func(second float64, r reading)) {
	s := &scenario.Scenario{
		DurationS: 30, Ladder: plan.Ladder{400, 900, topKbps}, SizeFactors: []float64{1}, Origins: 1, Controllers: 3,
		Feeds: []scenario.Feed{{ID: "main", Kind: scenario.Live}},
		Links: []scenario.Link{{ID: "L0", Kbps: 100_000, DelayMs: 2}},
	}
	for i, factor := range []float64{0, 10} {
		s.Viewers = append(s.Viewers, scenario.Viewer{ID: i, Paths: scenario.Paths{"L0": 1500}, SignalFactor: &factor})
		s.Events = append(s.Events, scenario.Event{Do: scenario.Watch, Viewer: i, Feed: "main"})
	}
	for i := range s.Controllers {
		s.Events = append(s.Events, scenario.Event{AtS: 15, Do: scenario.Kill, Node: scenario.ControllerName(i), ForS: 1})
	}
	w := newWorld(s, seed, storm{}, "")
	var epochs []plan.Epoch
	for _, second := range []float64{14, 19, 29} {
		w.at(second, func() {
			leader := slices.MaxFunc(w.controllers, func(a, b *controller) int { return cmp.Compare(a.draft.ID.Epoch, b.draft.ID.Epoch) })
			epochs = append(epochs, leader.draft.ID.Epoch)
			for i, r := range leader.problem.Reports {
				note(second, reading{r.Paths[0].MeasuredKbps, leader.draft.Grants[i].Rung})
			}
			if len(leader.problem.Reports) != 2 {
				t.Errorf("at %v s the plan is made from %v", second, leader.problem.Reports)
			}
		})
	}
	if w.play(); w.promises.broken != nil || epochs[1] == epochs[0] {
		t.Error(w.promises.broken, epochs)
	}
}
