// Package spares chooses the neighbours of each link that is an edge of its own: the links to which it sends its stock players. It is pure.
//
// They are the links that most of its phones also reach. A link keeps them once its phones have left, as they do when it is drained.
// Only until a phone has reported a second path are they a Guess.
package spares

import (
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/core/topology"
)

// Count is the most neighbours that a link has.
const Count = proto.MaxNeighbours

// Guess gives the links after and before the one at an index, round the list. An index of -1 has none.
func Guess(links []plan.LinkID, at int) []plan.LinkID {
	if at < 0 {
		return nil
	}
	n := len(links)
	return []plan.LinkID{links[(at+1)%n], links[(at+n-1)%n]}[:min(Count, n-1)]
}

// Learned has the neighbours that phones have shown.
type Learned map[plan.LinkID][]plan.LinkID

// Around is what one link is told.
type Around struct {
	// Neighbours has the nearest first. Sponsors are the links that have this one among theirs.
	Neighbours, Sponsors []plan.LinkID
}

// Follow takes in a count of the crowd, and tells what is around each of the links.
func (learned Learned) Follow(links []plan.LinkID, crowd *topology.Crowd) map[plan.LinkID]*Around {
	around := make(map[plan.LinkID]*Around, len(links))
	for _, link := range links {
		around[link] = &Around{}
	}
	for i, link := range links {
		var nearest []plan.LinkID
		for _, n := range crowd.Nearest(link) {
			nearest = append(nearest, n.Link)
		}
		var kept []plan.LinkID
		for _, other := range append(nearest, learned[link]...) {
			if around[other] != nil && len(kept) < Count && !slices.Contains(kept, other) {
				kept = append(kept, other)
			}
		}
		if learned[link] = kept; kept == nil {
			kept = Guess(links, i)
		}
		around[link].Neighbours = kept
		for _, other := range kept {
			if a := around[other]; len(a.Sponsors) < proto.MaxSponsors {
				a.Sponsors = append(a.Sponsors, link)
			}
		}
	}
	return around
}
