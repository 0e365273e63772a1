package venue

import (
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/register"
)

// Room has servers that can fail together, as they do when they share a switch or a power supply.
type Room struct {
	Name string `yaml:"name"`
	// Nodes names its controllers, origins and edges.
	Nodes []string `yaml:"nodes,flow"`
	// Links has the names of the links that are near it, in which * stands for any characters.
	Links []string `yaml:"links,omitempty,flow"`
}

// Has tells whether a node is in the room.
func (r Room) Has(node string) bool { return slices.Contains(r.Nodes, node) }

func (r Room) isNear(l Link) bool {
	return slices.ContainsFunc(r.Links, func(pattern string) bool { return l.matches(pattern) })
}

func (l Link) matches(pattern string) bool {
	matches, _ := path.Match(pattern, l.Name) // Validate reports a pattern that matches nothing
	return matches && l.Shared()
}

// Room finds one by name.
func (v *Venue) Room(name string) (Room, bool) {
	return find(v.Rooms, func(r Room) bool { return r.Name == name })
}

// RoomOf is a node's, or the zero Room in a venue that lists none.
func (v *Venue) RoomOf(node string) Room {
	room, _ := find(v.Rooms, func(r Room) bool { return r.Has(node) })
	return room
}

// TreeOf lists the edges that relay video to each other with the named one, by their places in the tree. Each room has a tree of its
// own, so the loss of one holds up no other's video.
func (v *Venue) TreeOf(edge string) []Edge {
	room := v.RoomOf(edge)
	return slices.DeleteFunc(v.Relays(), func(e Edge) bool { return room.Name != "" && !room.Has(e.Name) })
}

// edgesIn lists those of a room that share links.
func (v *Venue) edgesIn(r Room) (ids []plan.EdgeID) {
	for _, e := range v.Edges {
		if r.Has(e.Name) {
			ids = append(ids, e.ID)
		}
	}
	return ids
}

// servers names the controllers, the origins and the edges.
func (v *Venue) servers() (controllers, origins, edges []string) {
	for _, c := range v.Controllers {
		controllers = append(controllers, c.Name)
	}
	for _, o := range v.Origins {
		origins = append(origins, o.Name)
	}
	for _, e := range v.AllEdges() {
		edges = append(edges, e.Name)
	}
	return controllers, origins, edges
}

// checkRooms goes on from the names that the nodes and links have taken, since can-stop takes a room's as well.
func (m *mistakes) checkRooms(v *Venue, names taken) {
	controllers, origins, edges := v.servers()
	servers, placed := slices.Concat(controllers, origins, edges), taken{}
	for i, r := range v.Rooms {
		key := fmt.Sprintf("rooms[%d].", i)
		if m.checkName(key+"name", r.Name, names); len(r.Nodes) == 0 {
			m.add(key+"nodes", "has none, want the names of the room's controllers, origins and edges")
		}
		for j, node := range r.Nodes {
			if key := fmt.Sprintf("%snodes[%d]", key, j); slices.Contains(servers, node) {
				m.claim(key, node, placed)
			} else {
				m.add(key, "is %q, which is no controller, origin or edge of this file", node)
			}
		}
		if len(r.Links) > 0 && len(v.edgesIn(r)) == 0 {
			m.add(key+"links", "are for a room with edges, and %s has none", r.Name)
		}
		for j, pattern := range r.Links {
			if !slices.ContainsFunc(v.Links, func(l Link) bool { return l.matches(pattern) }) {
				m.add(fmt.Sprintf("%slinks[%d]", key, j), "is %q, which matches no link that the edges share", pattern)
			}
		}
	}
	if left := slices.DeleteFunc(servers, func(node string) bool { return placed[node] != "" }); len(v.Rooms) > 0 && len(left) > 0 {
		m.add("rooms", "leaves out %s: put each server in a room, which may be one of its own", strings.Join(left, ", "))
	}
}

// RoomRisks says, in a sentence each, what the venue would lack after the loss of one room.
func (v *Venue) RoomRisks() (risks []string) {
	controllers, origins, edges := v.servers()
	needs := v.Topology().SharedKbps()
	var witnesses []string
	for _, w := range v.Witnesses() {
		witnesses = append(witnesses, w.Node)
	}
	_, confirming := register.Quorums(len(witnesses))
	for _, r := range v.Rooms {
		risk := func(format string, args ...any) {
			risks = append(risks, fmt.Sprintf("the loss of room %s would %s", r.Name, fmt.Sprintf(format, args...)))
		}
		left := func(nodes []string) int { return len(slices.DeleteFunc(slices.Clone(nodes), r.Has)) }
		if 2*left(controllers) <= len(controllers) {
			risk("leave %d of %d controllers, which is no majority, so every fan would get the lowest rung. Spread them over three rooms", left(controllers), len(controllers))
		} else if n := left(witnesses); n < confirming && n < len(witnesses)-1 { // three machines can spare none, with rooms or without
			risk("leave %d of %d witnesses, too few to confirm a drain, so can-stop will refuse it. "+
				"Put its controller and origin on one machine, and give a feed a host", n, len(witnesses))
		}
		if left(origins) == 0 {
			risk("take every origin, so all video would stop. Put one in another room")
		}
		if left(edges) == 0 {
			risk("take every edge, so all video would stop. Put some in another room")
		} else if has, known := v.KbpsWithout(r.Nodes); known && has < needs && len(v.edgesIn(r)) > 0 {
			risk("leave edges that can send %d kbit/s, where full links carry %d, so fans would get lower rungs. Add edges to the other rooms", has, needs)
		}
	}
	return risks
}

// KbpsWithout is what the Edges can send without some nodes. That is known only if all the rest have a Kbps.
func (v *Venue) KbpsWithout(nodes []string) (kbps plan.Kbps, known bool) {
	for _, e := range v.Edges {
		switch {
		case slices.Contains(nodes, e.Name):
		case e.Kbps == 0:
			return 0, false
		default:
			kbps += e.Kbps
		}
	}
	return kbps, true
}
