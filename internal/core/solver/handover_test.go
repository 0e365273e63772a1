package solver

import (
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

func TestBugAViewerKeepsItsFloorWhileOthersLinksChangeHands(t *testing.T) {
	for name, c := range map[string]struct {
		movable bool
		floor   plan.Rung
	}{
		"another edge will send": {true, 1},
		"the link is lost":       {false, 0},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHall(1, ladder, 31_000, 19_000)
			h.links[0].Movable, h.links[1].Movable = c.movable, c.movable
			h.seat(10, 0)
			h.seat(10, 0, 1)
			wantFloors := func(slots int, bystander, other plan.Rung) {
				t.Helper()
				h.run(t, slots)
				if a, b := h.plan.Grants[0], h.plan.Grants[10]; a.Floor() != bystander || b.Floor() != other {
					t.Errorf("slot %d has %+v and %+v, want the floors %d and %d", h.plan.ID.Slot, a, b, bystander, other)
				}
			}
			wantFloors(10, 1, 1)
			h.links = h.links[:1]
			wantFloors(1, c.floor, 0)
			wantFloors(15, c.floor, 0)
			wantFloors(10, 0, 0) // no edge has taken it
		})
	}
}
