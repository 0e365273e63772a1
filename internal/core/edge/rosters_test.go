package edge

import (
	"reflect"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

func TestEachRosterIsToldOnceWhetherWithTheBatchOrWithItsCensus(t *testing.T) {
	var told Told
	slot := func(all Rosters, census *proto.Census) (got [2][]proto.Roster) {
		later := all.Part(census)
		for i, changes := range []*proto.Rosters{told.Tell(all, later), told.Tell(later, all)} {
			if changes != nil {
				got[i] = changes.Links
			}
		}
		return got
	}
	ofTwo, seven, eight := &proto.Census{Links: []proto.LinkCensus{{Link: 2}}}, []plan.ViewerID{7}, []plan.ViewerID{8}
	for i, c := range []struct {
		rosters Rosters
		census  *proto.Census
		want    [2][]proto.Roster
	}{
		{Rosters{1: {7: {}}, 2: {8: {}}}, ofTwo, [2][]proto.Roster{{{Link: 1, Joined: seven}}, {{Link: 2, Joined: eight}}}},
		{Rosters{1: {7: {}}, 2: {8: {}}}, nil, [2][]proto.Roster{}},
		{Rosters{2: {8: {}}}, ofTwo, [2][]proto.Roster{{{Link: 1, Left: seven}}}},
		{Rosters{}, nil, [2][]proto.Roster{{{Link: 2, Left: eight}}}},
	} {
		if got := slot(c.rosters, c.census); !reflect.DeepEqual(got, c.want) {
			t.Errorf("slot %d tells %+v", i, got)
		}
	}
}
