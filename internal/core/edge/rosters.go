package edge

import (
	"maps"
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/link"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// Rosters has that of each of an edge's links.
type Rosters map[plan.LinkID]link.Roster

// Since is what a controller that has earlier rosters lacks of these, or nil.
func (r Rosters) Since(before Rosters) *proto.Rosters {
	var all proto.Rosters
	ids := slices.AppendSeq(slices.Collect(maps.Keys(r)), maps.Keys(before))
	slices.Sort(ids)
	for _, id := range slices.Compact(ids) {
		if changes := r[id].Since(before[id]); changes != nil {
			changes.Link = id
			all.Links = append(all.Links, *changes)
		}
	}
	if all.Links == nil {
		return nil
	}
	return &all
}
