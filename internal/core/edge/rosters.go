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

// Part takes out the rosters of a census's links, which go with that and not with its batch.
func (r Rosters) Part(census *proto.Census) (later Rosters) {
	later = Rosters{}
	for i := 0; census != nil && i < len(census.Links); i++ {
		id := census.Links[i].Link
		later[id] = r[id]
		delete(r, id)
	}
	return later
}

// Told is the rosters that one connection has been sent. The zero value is none.
type Told struct{ rosters Rosters }

// Tell is what the connection lacks of some rosters, or nil. Those of the other part are left as they are, and any link in neither has gone.
func (t *Told) Tell(part, other Rosters) *proto.Rosters {
	before, next := Rosters{}, maps.Clone(part)
	for id, roster := range t.rosters {
		if _, left := other[id]; left {
			next[id] = roster
		} else {
			before[id] = roster
		}
	}
	t.rosters = next
	return part.Since(before)
}
