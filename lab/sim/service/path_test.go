package service

import (
	"math"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// The paths are far, and an estimate that has fallen is confirmed by the little that the path is then given. That alone puts fans two rungs under fair.
func TestBugAPathsEstimateRisesAgain(t *testing.T) {
	t.Parallel()
	wildNight(t, 293).alwaysHolds(t)
}

// No phone can read its signal, and the paths are all far weaker than the first guess, on a wire with room for all. The link doubts its wire.
// If it then measured no path, the bytes that it gave them by that guess would keep it in doubt.
func TestBugWeakPathsAreMeasuredWhileTheWireIsInDoubt(t *testing.T) {
	t.Parallel()
	h := newHall(30, scenario.Link{ID: "L0", Kbps: 200_000, DelayMs: 2, JitterMs: 1, LossPercent: 0.1})
	h.Ladder = plan.Ladder{120, 240, 460, 900, 1800, 3500, 6800, 9500}
	h.PartShares = []float64{0.28, 0.08, 0.08, 0.08, 0.08, 0.08, 0.08, 0.08, 0.08, 0.08}
	for i := range 40 {
		h.seat(scenario.Paths{"L0": plan.Kbps(300 * math.Pow(1.1, float64(i)))}, 0)
	}
	h.alwaysHolds(t)
}
