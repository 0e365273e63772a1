package origin

import (
	"path/filepath"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	core "github.com/kestrel-fabric/kestrel/internal/core/relay"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

func TestAnEdgeOfSharedLinksIsSuppliedWithoutWaitingItsTurn(t *testing.T) {
	v, dir := venue.Default(), t.TempDir()
	v.Controllers, v.Origins = []venue.Controller{{Name: "c0", Address: "a:1"}}, []venue.Origin{{Name: "o0", Address: "a:2"}}
	v.Edges = []venue.Edge{{Name: "e0", Public: "a:3", Address: "a:4"}}
	v.Links = []venue.Link{{Name: "north", Kbps: 300_000, Subnets: []string{"10.0.0.0/8"}}}
	if _, err := node.Init(v, dir); err != nil {
		t.Fatal(err)
	}
	n, err := node.Open(filepath.Join(dir, "o0"), "")
	if err != nil {
		t.Fatal(err)
	}
	if route := (&origin{node: n}).routesOf(trust.Identity{Name: "e0"})(&proto.Fetch{}); route != core.Tree {
		t.Errorf("the only edge's fetches take the route %v", route)
	}
}
