package topology

import (
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// Room stands for edges that can fail together. It is the lowest of their IDs. An edge that is in no room fails alone.
type Room plan.EdgeID

// InRooms is the same topology, with the edges of each room. No edge may be in two.
func (t Topology) InRooms(rooms ...[]plan.EdgeID) *Topology {
	t.rooms = map[plan.EdgeID]Room{}
	for _, edges := range rooms {
		for _, edge := range edges {
			t.rooms[edge] = Room(slices.Min(edges))
		}
	}
	return &t
}

// Room is an edge's.
func (t *Topology) Room(edge plan.EdgeID) Room {
	if room, listed := t.rooms[edge]; listed {
		return room
	}
	return Room(edge)
}

// Alternate orders edges so that each is followed by one of another room, as far as there are any. A phone that tries them in
// turn then does not work through a whole room that is down.
func (t *Topology) Alternate(edges []plan.EdgeID) []plan.EdgeID {
	turn, seen := map[plan.EdgeID]int{}, map[Room]int{}
	for _, edge := range edges {
		turn[edge] = seen[t.Room(edge)]
		seen[t.Room(edge)]++
	}
	return slices.SortedStableFunc(slices.Values(edges), func(a, b plan.EdgeID) int { return turn[a] - turn[b] })
}

// survivors is how many of some edges are left by the worst loss of a room that does not take them all, and at least one.
func (t *Topology) survivors(edges []plan.EdgeID) int {
	lost, sizes := 1, map[Room]int{}
	for _, edge := range edges {
		sizes[t.Room(edge)]++
	}
	for _, size := range sizes {
		if size < len(edges) {
			lost = max(lost, size)
		}
	}
	return max(1, len(edges)-lost)
}
