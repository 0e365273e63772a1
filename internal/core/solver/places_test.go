package solver

import (
	"slices"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// overfull has 40 viewers on a link that can move, and offers the lowest rung for 32.
func overfull() (h *hall, placed func(slots int) []int) {
	h = newHall(1, ladder, 32*ladder[0])
	h.links[0].Movable = true
	h.seat(40, 0)
	return h, func(slots int) (all []int) {
		for range slots {
			h.adopt(h.solve())
		}
		for i, g := range h.plan.Grants {
			if !g.Waiting && g.Rung == 0 {
				all = append(all, i)
			}
		}
		return all
	}
}

func TestTheReserveGoesToNoNewcomerOrHigherRungButCoversADip(t *testing.T) {
	h, placed := overfull()
	before := placed(10)
	h.links[0].BookableKbps = 30 * ladder[0]
	if after := placed(3); len(before) != 30 || !slices.Equal(before, after) {
		t.Errorf("%v had places, and then %v", before, after)
	}
}

func TestAPlaceIsKeptForAViewerWhoIsAwayButNotForLong(t *testing.T) {
	h, placed := overfull()
	before := placed(10)
	path := &h.reports[before[0]].Paths[0]
	for _, step := range []struct {
		state plan.PathState
		want  []int
	}{{plan.Down, before[1:]}, {plan.Up, before}} {
		path.State = step.state
		if got := placed(plan.AwaySlots - 2); !slices.Equal(got, step.want) {
			t.Errorf("with its path in state %d, %v have places", step.state, got)
		}
	}
	path.State = plan.Down
	if got := placed(plan.AwaySlots + 1); len(got) != len(before) {
		t.Errorf("in the end %v have places", got)
	}
}
