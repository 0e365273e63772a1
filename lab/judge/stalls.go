package judge

import (
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// Gap is a time in which a viewer had no new picture.
type Gap struct {
	Viewer     plan.ViewerID
	FromS, ToS float64
}

// Gaps lists every viewer's that last over leastS, from its first picture to the end of the evening. It is for an evening in which
// nobody leaves or pauses.
func (r *Run) Gaps(leastS float64) (gaps []Gap) {
	played := make([][]float64, len(r.Scenario.Viewers))
	for i := range r.segments {
		g := &r.segments[i]
		for part := range g.Parts {
			played[g.Viewer] = append(played[g.Viewer], (*segment)(g).playedAt(part))
		}
	}
	for viewer, times := range played {
		slices.Sort(times)
		if len(times) == 0 {
			times = []float64{0}
		}
		for i, next := range append(times[1:], r.Scenario.DurationS) {
			if next-times[i]-partS > leastS {
				gaps = append(gaps, Gap{plan.ViewerID(viewer), times[i] + partS, next})
			}
		}
	}
	return gaps
}
