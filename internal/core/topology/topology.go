// Package topology is the venue's network as data: the links, the edges that may send on each, and which links are neighbours.
// Nothing in it follows from the order or the numbers of the links.
package topology

import (
	"cmp"
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// Link is one bottleneck between the edges and some phones.
type Link struct {
	ID plan.LinkID
	// Kbps is the rate that its wire is said to carry.
	Kbps plan.Kbps
	// Edges may send on it, one at a time. The list is sorted and never empty. Links may share one.
	Edges []plan.EdgeID
	// Near are those of them that should send on it while any is fit to. It is empty if all are as near.
	Near []plan.EdgeID
	// Shared is false for a link that has an edge of its own.
	Shared bool
	// Air makes the link a radio, and is the time in which that can send. Kbps is then the wire behind it.
	Air plan.Air
	// Senders, if above 1, has New replace the link by so many shards, each with a Shard (shards.go). It is at most MaxShards.
	Senders int
	Shard   Shard
	// Unlocated links are added by New (unlocated.go).
	Unlocated bool
}

// Own is a link with a public address of its own, and so an edge of its own.
func Own(id plan.LinkID, kbps plan.Kbps) Link {
	return Link{ID: id, Kbps: kbps, Edges: []plan.EdgeID{plan.EdgeID(id)}}
}

// AllEdges is a copy of Edges.
func (l Link) AllEdges() []plan.EdgeID { return slices.Clone(l.Edges) }

// Topology does not change, and is safe for concurrent use.
type Topology struct {
	links     []Link
	places    []int32 // by ID: 1 + the index into links, or 0
	movable   []Link
	edges     []plan.EdgeID
	shared    map[plan.EdgeID][]plan.LinkID
	shards    map[plan.LinkID][]plan.LinkID
	rooms     map[plan.EdgeID]Room
	unlocated int // how many of the links are
}

// New takes links with distinct IDs, in any order.
func New(links ...Link) *Topology {
	unlocated := unlocatedLinks(links)
	byID := func(a, b Link) int { return cmp.Compare(a.ID, b.ID) }
	links, shards := cut(slices.SortedFunc(slices.Values(links), byID))
	t := &Topology{links: slices.Concat(links, unlocated), shards: shards, unlocated: len(unlocated)}
	slices.SortFunc(t.links, byID)
	t.shared = map[plan.EdgeID][]plan.LinkID{}
	for i, l := range t.links {
		t.places = append(append(t.places, make([]int32, max(0, int(l.ID)-len(t.places)))...), int32(i)+1)
		if t.edges = append(t.edges, l.Edges...); l.Shared {
			t.movable = append(t.movable, l)
		}
		for _, edge := range l.Edges {
			if l.Shared {
				t.shared[edge] = append(t.shared[edge], l.ID)
			}
		}
	}
	slices.Sort(t.edges)
	t.edges = slices.Clone(slices.Compact(t.edges))
	return t
}

// Links is sorted by ID, and must not be changed.
func (t *Topology) Links() []Link { return t.links }

// Shared is the same, without the links that have edges of their own.
func (t *Topology) Shared() []Link { return t.movable }

// Edges is sorted, and must not be changed.
func (t *Topology) Edges() []plan.EdgeID { return t.edges }

// SharedBy lists the shared links that an edge may serve. The list is sorted, and must not be changed.
func (t *Topology) SharedBy(edge plan.EdgeID) []plan.LinkID { return t.shared[edge] }

// Carried is about the most that an edge has to send: its own link, or an even part of those that it shares once another room has failed.
func (t *Topology) Carried(edge plan.EdgeID) (kbps plan.Kbps) {
	for _, l := range t.links {
		if slices.Contains(l.Edges, edge) {
			kbps += l.fullKbps() / plan.Kbps(t.survivors(l.Edges))
		}
	}
	return kbps
}

// SharedKbps is about the most that all the shared links carry together.
func (t *Topology) SharedKbps() (kbps plan.Kbps) {
	for _, l := range t.movable {
		kbps += l.fullKbps()
	}
	return kbps
}

func (l Link) fullKbps() plan.Kbps {
	switch {
	case l.Unlocated: // its phones are on the radios
		return 0
	case l.Air > 0:
		return min(l.Kbps, plan.GuessSolo)
	}
	return l.Kbps
}

// Link finds one. Nodes read a changed venue file at different times, so one that is not listed is taken for a link with an
// edge of its own, for which that edge's certificate vouches, and whose rate is not known.
func (t *Topology) Link(id plan.LinkID) Link {
	if int(id) >= len(t.places) || t.places[id] == 0 {
		return Own(id, 0)
	}
	return t.links[t.places[id]-1]
}

// MayServe tells whether an edge may send on a link, and so be believed about it.
func (t *Topology) MayServe(edge plan.EdgeID, link plan.LinkID) bool {
	return slices.Contains(t.Link(link).Edges, edge)
}
