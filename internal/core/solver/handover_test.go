package solver

import (
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

func TestAViewerKeepsItsFloorWhileOthersLinksChangeHands(t *testing.T) {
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

// Both links are full at the lowest rung. The fans who came first reach both, and are slow to find the second one's new sender.
func TestWatchersKeepTheirPlacesWhileAnotherLinkChangesHands(t *testing.T) {
	const both, bystanders, others, waiting = 12, 22, 10, 10
	h := newHall(1, ladder, 20_000, 20_000)
	h.links[0].Movable, h.links[1].Movable = true, true
	h.seat(both, 0, 1)
	h.run(t, 10)
	h.seat(bystanders, 0)
	h.seat(others, 1)
	h.run(t, 10)
	h.seat(waiting, 1)
	wantPlaces := func(slots, first, end int) {
		t.Helper()
		for range slots {
			for i := both + bystanders + others; i < len(h.reports); i++ {
				if i >= len(h.plan.Grants) || h.plan.Grants[i].Waiting {
					h.reports[i].Phase = plan.Starting
				} else {
					h.reports[i].Phase = plan.Playing
				}
			}
			h.run(t, 1)
			for _, g := range h.plan.Grants[first:end] {
				if g.Waiting {
					t.Fatalf("viewer %d waits in slot %d", g.Viewer, h.plan.ID.Slot)
				}
			}
		}
	}
	setPaths := func(state plan.PathState) {
		for i := range both {
			h.reports[i].Paths[1].State = state
		}
	}
	wantPlaces(10, 0, both+bystanders+others)
	h.links = h.links[:1]
	setPaths(plan.Down)
	wantPlaces(6, both, both+bystanders)
	h.links = h.links[:2]
	wantPlaces(6, both, both+bystanders+others)
	setPaths(plan.Up)
	wantPlaces(30, 0, both+bystanders+others)
}
