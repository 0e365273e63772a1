package edge

import (
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

func TestAPhoneIsToldItsSenderThenItsBackupAndNoOtherLink(t *testing.T) {
	v := &venue.Venue{
		Edges: []venue.Edge{{Name: "a", ID: 0}, {Name: "b", ID: 1, Public: "b:443"}, {Name: "c", ID: 2}, {Name: "d", ID: 3}},
		Links: []venue.Link{{ID: 7, Subnets: []string{"10.0.0.0/8"}}, {ID: 9, Public: "own:443"}},
	}
	for want, senders := range map[string]plan.Senders{
		"abcd": {{Link: 6, Edge: 3, Backup: 2}},
		"dbac": {{Link: 7, Edge: 3, Backup: 1}},
		"cabd": {{Link: 7, Edge: 2, Backup: 2}},
	} {
		told, got := describe(v, v.Topology(), 7, 1, senders), ""
		for _, e := range told.Edges {
			got += e.Name
		}
		if got != want || len(told.Links) != 1 || told.Links[0].URL != "https://b:443" || len(told.Nearby()) != 1 {
			t.Errorf("with %v it tells %+v, want the edges %s", senders, told, want)
		}
	}
}
