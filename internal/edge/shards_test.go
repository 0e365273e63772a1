package edge

import (
	"net/http"
	"net/http/httptest"
	"net/netip"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

func TestFansBehindOneAddressUseAllOfALinksShards(t *testing.T) {
	v, dir := venue.Default(), t.TempDir()
	v.Controllers = []venue.Controller{{Name: "c0", Address: "localhost:1", Peer: "localhost:2"}}
	v.Origins, v.Edges = []venue.Origin{{Name: "o0", Address: "localhost:3"}}, []venue.Edge{{Name: "e0", Public: "localhost:4"}}
	v.Links = []venue.Link{{Name: "cellular", Kbps: 4_000_000, Subnets: []string{"0.0.0.0/0"}}}
	authority, err := node.Init(v, dir)
	rig.Must(t, err)
	n, err := node.Open(filepath.Join(dir, "e0"), "")
	rig.Must(t, err)
	e, from := newEdge(n, time.Now(), &oneSegment{}, 1), netip.MustParseAddr("192.0.2.1")
	entered, served := map[plan.LinkID]bool{}, map[plan.LinkID]bool{}
	for fan := range 40 {
		ticket, err := authority.Ticket(strconv.Itoa(fan), time.Hour)
		rig.Must(t, err)
		_, shown := proto.SplitTicket(ticket)
		want, _ := e.locate(from, trust.ViewerOf(strconv.Itoa(fan)))
		for port := range uint16(4) {
			in := e.linkOf(from).anyShard(40_000 + port + 4*uint16(fan))
			by := in.serving(httptest.NewRequest(http.MethodGet, "/hls/"+shown+"/main/index.m3u8", nil))
			if entered[in.id], served[by.id] = true, true; by.id != want.Radio {
				t.Fatalf("fan %d's player is served by shard %d, and its phone by %d", fan, by.id, want.Radio)
			}
		}
	}
	if len(entered) != 4 || len(served) != 4 {
		t.Errorf("connections came in at %v, and were served by %v", entered, served)
	}
}
