package solver

import (
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
)

// The first viewer's link has room for its fair rung, which is 4, and a short buffer holds it at 3. The others reach that link only by weak paths.
func TestViewersWhomAnotherLinkHoldsBackLowerNobodysFloor(t *testing.T) {
	if knownbug.Fails(t, "N-plan-17", "has the floor 2") {
		return
	}
	h := newHall(1, ladder, 20_000, 8000)
	h.add(3, []plan.Path{{MeasuredKbps: 20_000}})
	for range 10 {
		h.add(ladder.Top(), []plan.Path{{MeasuredKbps: 1000}, {Link: 1, MeasuredKbps: 20_000}})
	}
	h.run(t, 10)
	h.reports[0].MaxRung, h.reports[0].BufferMs = ladder.Top(), 0
	h.run(t, 10)
	if g := h.plan.Grants[0]; g.Floor() != 3 {
		t.Errorf("%+v has the floor %d, want 3", g, g.Floor())
	}
}
