package solver

import (
	"maps"
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// When an edge fails, its links are left out of the plans until their grants have run out, and their viewers crowd onto the other links. That
// lowers the rungs there, but not what is fair, since the links still work. So the invariant is:
//
//	While links change hands, a viewer who reaches none of them keeps its floor, as far as its grant goes.
//
// The viewers who do reach one are not in the steady state of promise 5, and so it is they who give way.

// handoverSlots is how long a link takes to get a new sender and all its phones back, and their neighbours to climb again.
const handoverSlots = 20

// noteHandovers finds the links of the last solve that can change hands, and are now left out.
func (s *Solver) noteHandovers(slot uint64, statuses []plan.Status) {
	maps.DeleteFunc(s.history.handovers, func(_ plan.LinkID, since uint64) bool { return slot-since >= handoverSlots })
	listed := make(map[plan.LinkID]bool, len(statuses))
	for _, status := range statuses {
		listed[status.Link] = true
	}
	for _, l := range s.links {
		if l.movable && !listed[l.id] {
			s.history.handovers[l.id] = slot
		}
	}
}

// isBystander tells whether some links are changing hands, and the viewer reaches none of them.
func (h *history) isBystander(r *plan.Report) bool {
	return len(h.handovers) > 0 && !slices.ContainsFunc(r.Paths, func(p plan.Path) bool {
		_, changes := h.handovers[p.Link]
		return changes
	})
}

// keepFloor remembers a grant's floor, or gives a bystander's grant the one that it had.
func (m *memory) keepFloor(g *plan.Grant) {
	if !m.bystander {
		m.floor = rung(g.Floor())
	} else if floor := min(plan.Rung(m.floor), g.Rung); floor > g.Floor() {
		g.Base, g.Tight = floor, true
	}
}
