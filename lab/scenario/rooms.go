package scenario

import (
	"cmp"
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/topology"
)

// Senders is how many a link has. It goes by the first rate, so no later one deals the phones anew.
func (s *Scenario) Senders(l Link) int {
	if s.Edges == 0 || l.IsRadio() {
		return 1
	}
	return cmp.Or(l.Senders, topology.ShardsFor(l.Kbps))
}

// NodeNames lists the controllers, the origins and the edges.
func (s *Scenario) NodeNames() (names []string) {
	for i := range s.Controllers {
		names = append(names, ControllerName(i))
	}
	for i := range s.Origins {
		names = append(names, OriginName(i))
	}
	return append(names, s.EdgeNames()...)
}

// AllRooms is the Rooms, if there are any, and then one for each node that they leave out.
func (s *Scenario) AllRooms() [][]string {
	rooms, placed := slices.Clone(s.Rooms), slices.Concat(s.Rooms...)
	for _, node := range s.NodeNames() {
		if len(s.Rooms) > 0 && !slices.Contains(placed, node) {
			rooms = append(rooms, []string{node})
		}
	}
	return rooms
}

func (v *validator) checkRooms() {
	if len(v.Rooms) == 0 || len(v.first) > 0 { // the counts of nodes may be wild
		return
	}
	nodes, placed := v.NodeNames(), map[string]bool{}
	for i, room := range v.Rooms {
		f := field{"rooms", i, ""}
		if len(room) == 0 {
			v.add("%v: has no nodes", f)
		}
		for _, node := range room {
			if oneOf(&v.mistakes, f, node, nodes...); placed[node] {
				v.add("%v: %q is in two rooms", f, node)
			}
			placed[node] = true
		}
	}
}
