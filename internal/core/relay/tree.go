package relay

import (
	"hash/crc32"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// The links, in order of their IDs, stand in groups, and the segments fall into as many stripes as a group has links.
// Each link fetches one stripe for its whole group. It gets that stripe from its like in the group above, and only
// the top groups go to the origins. So the origins send a segment topGroups times, however many links there are,
// a link relays at most about twice what it takes in, and a link that dies takes away one stripe of a few neighbours.
// Up to 16 links are at most one link away from an origin, up to 144 at most two, and up to 1,168 at most three.
//
// The top groups are few because one copy of six cameras at every rung is 165 Mbit/s, and an origin may have only a gigabit.
const (
	stripes   = 8
	topGroups = 2
	fanOut    = 8 // groups below each group
)

// stripeOf spreads a feed's rungs, and a rung's seqs, over the stripes.
func stripeOf(ref media.Ref) int {
	return int((uint(crc32.ChecksumIEEE([]byte(ref.Feed))) + uint(ref.Seq) + 3*uint(ref.Rung)) % stripes)
}

// parentOf says which of so many links the one at a place gets a stripe from, and false if it is from the origins.
func parentOf(place, links, stripe int) (parent int, ok bool) {
	group := place / stripes
	size := min(stripes, links-group*stripes) // the last group may be short
	if fetcher := group*stripes + stripe%size; fetcher != place {
		return fetcher, true
	}
	// The groups of a level are dealt in turn to those of the level above, so that a level that is not full loads them evenly.
	for first, groups := 0, topGroups; group >= first+groups; first, groups = first+groups, groups*fanOut {
		parent, ok = (first+(group-first-groups)%groups)*stripes+stripe, true
	}
	return parent, ok
}

// Route says why a link asks a source for a segment. The lowest is served first.
type Route int

const (
	// Tree is as the tree has it.
	Tree Route = iota
	// The others are detours, which go round the link's parent to an origin: for a stripe that it fetches for its group, or for
	// itself alone. Those of orphans, whose parents have failed them, are the likeliest to be needed. An orphan's lowest rung
	// waits for nobody's higher one.
	LowestGroupOrphan
	LowestOrphan
	GroupOrphan
	Orphan
	GroupDetour
	Detour
	routes
)

// RouteOf is the route by which an origin sends a segment to the link at a place, among so many. A link that falsely claims to be an
// orphan still gets only its turn.
func RouteOf(place, links int, ref media.Ref, orphan bool) Route {
	parent, has := parentOf(place, links, stripeOf(ref))
	switch forGroup := parent/stripes != place/stripes; {
	case !has:
		return Tree
	case orphan && forGroup && ref.Rung == 0:
		return LowestGroupOrphan
	case orphan && ref.Rung == 0:
		return LowestOrphan
	case orphan && forGroup:
		return GroupOrphan
	case orphan:
		return Orphan
	case forGroup:
		return GroupDetour
	}
	return Detour
}

// parent is the link from which this one gets a segment, and false if that is from the origins.
func (c Config) parent(ref media.Ref) (Source, bool) {
	place, has := parentOf(c.Place, c.Links, stripeOf(ref))
	return Source{Place: place}, has
}

// feeds tells whether the link at a place gets a segment from this one.
func (c Config) feeds(place int, ref media.Ref) bool {
	if place < 0 || place >= c.Links {
		return false
	}
	parent, has := parentOf(place, c.Links, stripeOf(ref))
	return has && parent == c.Place
}
