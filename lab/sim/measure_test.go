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
	s := &scenario.Scenario{
		DurationS: 30, Ladder: plan.Ladder{400, 900, 1550}, SizeFactors: []float64{1}, Origins: 1, Controllers: 3,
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
	w := newWorld(s, 1, storm{}, "")
	var epochs []plan.Epoch
	for _, second := range []float64{14, 19, 29} {
		w.at(second, func() {
			leader := slices.MaxFunc(w.controllers, func(a, b *controller) int { return cmp.Compare(a.draft.ID.Epoch, b.draft.ID.Epoch) })
			epochs = append(epochs, leader.draft.ID.Epoch)
			for i, r := range leader.reports {
				if kbps, g := r.Paths[0].MeasuredKbps, leader.draft.Grants[i]; kbps < 1300 || kbps >= s.Ladder[2] || g.Rung > 1 {
					t.Errorf("at %v s viewer %d is taken to carry %d kbit/s, and has rung %d", second, r.Viewer, kbps, g.Rung)
				}
			}
			if len(leader.reports) != 2 {
				t.Errorf("at %v s the plan is made from %v", second, leader.reports)
			}
		})
	}
	if w.play(); w.promises.broken != nil || epochs[1] == epochs[0] {
		t.Error(w.promises.broken, epochs)
	}
}
