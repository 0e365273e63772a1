package drill

import (
	"path/filepath"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

func TestAnEdgeThatComesBackReadsTheRatesThatAreToldByThen(t *testing.T) {
	s := &scenario.Scenario{
		Ladder: plan.Ladder{300, 600}, Controllers: 1, Origins: 1, Edges: 2,
		Links: []scenario.Link{{ID: "ended", Kbps: 9000}, {ID: "told", Kbps: 9000}, {ID: "silent", Kbps: 9000}, {ID: "later", Kbps: 9000}},
		Events: []scenario.Event{
			{AtS: 1, Do: scenario.Rate, Node: "ended", Kbps: 3000, ForS: 2},
			{AtS: 2, Do: scenario.Rate, Node: "told", Kbps: 3000, ForS: 20},
			{AtS: 3, Do: scenario.Rate, Node: "silent", Kbps: 3000, Silent: true},
			{AtS: 11, Do: scenario.Rate, Node: "later", Kbps: 3000},
		},
	}
	h := &Hall{Setup: Setup{Scenario: s, Disks: t.TempDir(), Machines: &Machines{}}, late: true, cameBackS: 10}
	defer h.Close()
	var err error
	if h.Authority, err = trust.NewAuthority(filepath.Join(h.Disks, node.AuthorityFolder)); err != nil {
		t.Fatal(err)
	}
	if h.site, err = onLoopback(s); err != nil {
		t.Fatal(err)
	}
	if err := h.writeNodeFolders(t.Context()); err != nil {
		t.Fatal(err)
	}
	v, err := venue.Load(filepath.Join(h.Folder("e1"), node.VenueFile))
	if err != nil {
		t.Fatal(err)
	}
	for i, want := range []plan.Kbps{9000, 3000, 9000, 9000} {
		if link := v.Links[i]; link.Kbps != want {
			t.Errorf("the link %q has %d kbit/s, want %d", link.Name, link.Kbps, want)
		}
	}
}
