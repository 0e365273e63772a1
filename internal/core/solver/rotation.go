package solver

import (
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

const (
	// turnSlots is one rotation: ten minutes, in which a viewer gains and loses the odd rung once.
	turnSlots = 1200
	// restSlots is how long a viewer that has come round has no claim to keep the odd rung. It is more than one slot
	// so that nobody jumps over it when slots are skipped, or when its neighbours come and go.
	restSlots = 12
)

// seat gives every report its sector and its place there, which decides whose turn it is to hold the odd rung.
//
// The viewers of each home sit evenly spaced on a circle that turns with the slot number. The nearer a viewer is to the
// front, the better its claim. When it passes the front it gives the odd rung up and goes to the back. Since this
// follows from the slot and the reports alone, a new leader needs no history to go on.
func (s *Solver) seat(slot uint64, reports []plan.Report, cold bool) {
	s.places, s.viewers, s.hopes = resize(s.places, len(reports)), resize(s.viewers, len(reports)), resize(s.hopes, len(reports))
	s.lodgers, s.standings = resize(s.lodgers, len(reports)), resize(s.standings, len(reports))
	groups := s.groups(reports)
	sectors := 1
	if !cold { // without a last plan, nothing says how to share the links on a border
		sectors = s.cut(groups, slot, reports)
	}

	first := make([]int32, sectors*turnSlots+1) // by sector, then by distance from the front
	for i, home := range s.homes {
		g := &groups[home]
		stagger := uint64(home) * 371 // so that links do not all hand over in the same slot
		distance := (uint64(g.seated)*turnSlots/uint64(g.size) + stagger + turnSlots - slot%turnSlots) % turnSlots
		g.seated++
		s.places[i] = g.sector*turnSlots + int32(distance)
		first[s.places[i]+1]++
	}
	for i := 1; i < len(first); i++ {
		first[i] += first[i-1]
	}

	s.sectors = slices.Grow(s.sectors[:0], sectors)[:sectors]
	for i := range s.sectors {
		own := first[i*turnSlots:]
		s.sectors[i].viewers, s.sectors[i].resting = s.viewers[own[0]:own[turnSlots]], own[turnSlots-restSlots]-own[0]
		s.sectors[i].standings = s.standings[own[0]:own[turnSlots]]
		s.sectors[i].hopes, s.sectors[i].lodgers = s.hopes[own[0]:own[turnSlots]], s.lodgers[own[0]:own[turnSlots]]
	}
	for i, key := range s.places {
		s.places[i] = first[key]
		first[key]++
	}
}

// group is the viewers that have one home.
type group struct{ size, seated, sector int32 }

// groups finds every report's home, and returns the groups by LinkID.
func (s *Solver) groups(reports []plan.Report) (groups []group) {
	s.homes = resize(s.homes, len(reports))
	s.inParts(len(reports), func(first, end int) {
		for i := first; i < end; i++ {
			s.homes[i] = home(reports[i].Paths)
		}
	})
	for _, home := range s.homes {
		if more := int(home) + 1 - len(groups); more > 0 {
			groups = append(groups, make([]group, more)...)
		}
		groups[home].size++
	}
	return groups
}

// home is the lowest link that a viewer lists. Any of them would do, so long as it does not depend on signal or state, which change too often.
func home(paths []plan.Path) plan.LinkID {
	if len(paths) == 0 {
		return 0
	}
	lowest := paths[0].Link
	for i := range paths {
		lowest = min(lowest, paths[i].Link)
	}
	return lowest
}
