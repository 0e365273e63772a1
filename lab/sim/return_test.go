package sim

import (
	"slices"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// All servers lose power. Two come back, and their controllers take 16 s more. Fans meanwhile go to either edge, though one is drained,
// and give up looking for plans.
func TestAfterAPowerCutEveryFanSoonFindsTheSender(t *testing.T) {
	t.Parallel()
	const cutAtS, plansAtS, withinS = 8, 28, 8
	unheard := scenario.Event{Do: scenario.Cut, From: scenario.FromLinks}
	for i := range 9 {
		off, drained := i%3, plan.EdgeID(i/3)
		w, _ := playJudged(t, ring(1, 12, 20_000, plansAtS+withinS), 1, func(w *world) {
			w.tamper = func(c *controller, _ *proto.LinkBatch) {
				if c.placer != nil {
					c.placer.Drained = []plan.EdgeID{drained}
				}
			}
			w.at(cutAtS, w.controllers[off].kill)
			for j, e := range w.edges {
				if w.at(cutAtS, e.kill); j != off {
					w.at(12, e.boot)
					w.at(cutAtS, func() { w.at(plansAtS, w.apply(unheard, &w.controllers[j].process)) })
				}
			}
		})
		if fan := slices.IndexFunc(w.promises.viewers, func(b viewerBook) bool { return b.rung == 0 }); fan >= 0 {
			t.Errorf("with server %d off and edge %d drained, fan %d is still at the lowest rung %d s after the controllers' return", off, drained, fan, withinS)
		}
	}
}
