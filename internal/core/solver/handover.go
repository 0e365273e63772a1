package solver

import (
	"maps"
	"math"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// When an edge fails, its links are left out of the plans until their grants have run out, and their viewers crowd onto the other links. That
// lowers the rungs there, but not what is fair, since the links still work. So the invariant is:
//
//	While links change hands, a viewer who reaches none of them keeps its place, and its floor as far as its grant goes.
//
// The viewers who do reach one are not in the steady state of promise 5, and so it is they who give way. Their places on it
// go to no newcomer while they look for its new sender.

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

// standing is a viewer's claim to a place.
type standing struct {
	// seniority is its tenure (places.go). A bystander's is above any other's.
	seniority uint16
	// awaits is 1 + the index of a link whose new sender it has yet to reach, or 0.
	awaits int32
}

// readStanding also finds whether the viewer is a bystander: some links are changing hands, and it reaches none of them.
func (s *Solver) readStanding(r *plan.Report, m *memory) standing {
	st := standing{seniority: uint16(m.place.tenure)}
	if m.bystander = len(s.history.handovers) > 0; !m.bystander {
		return st
	}
	for _, p := range r.Paths {
		if _, changes := s.history.handovers[p.Link]; changes {
			if m.bystander = false; p.Ceiling() == 0 {
				st.awaits = max(st.awaits, s.index[p.Link])
			}
		}
	}
	if m.bystander {
		st.seniority += math.MaxUint8 + 1
	}
	return st
}

// reserveAwaited follows the offer of the lowest rung to all who are watching. It keeps a place for each who got none, on the link that it awaits.
func (n *sector) reserveAwaited() {
	for i, st := range n.standings {
		if v := &n.viewers[i]; st.awaits > 0 && v.stage != starting && v.rung == none && v.top != none {
			n.links[st.awaits-1].reserve(int64(n.need(v)))
		}
	}
}

// keepFloor remembers a grant's floor, or gives a bystander's grant the one that it had.
func (m *memory) keepFloor(g *plan.Grant) {
	if !m.bystander {
		m.floor = rung(g.Floor())
	} else if floor := min(plan.Rung(m.floor), g.Rung); floor > g.Floor() {
		g.Base, g.Tight = floor, true
	}
}
