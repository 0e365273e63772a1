package intake

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// Tickets, measurements and reports come in any order, and every report claims a measurement for every path. Each path
// still has the last word of its own link, and what a solve has been handed does not change under it.
func TestAPathIsMeasuredByItsOwnLinkAlone(t *testing.T) {
	type path struct {
		link   plan.LinkID
		viewer plan.ViewerID
	}
	in, random, plain := sealing(), rand.New(rand.NewPCG(5, 6)), map[path]plan.Kbps{}
	var handed, copied []plan.Report
	measured := 0
	for now := time.Duration(0); now < 10*time.Minute; now += 20 * ms {
		p := path{plan.LinkID(random.IntN(4)), plan.ViewerID(random.IntN(20))}
		switch random.IntN(8) {
		case 0:
			if random.IntN(3) == 0 {
				in.list(p.link, &proto.Roster{Left: []plan.ViewerID{p.viewer}}, leastQuota)
				delete(plain, p)
			} else {
				in.list(p.link, &proto.Roster{Joined: []plan.ViewerID{p.viewer}}, leastQuota)
				plain[p] = 0
			}
		case 1, 2, 3:
			kbps := plan.Kbps(1000 * random.IntN(9))
			in.list(p.link, &proto.Roster{Measurements: []proto.Measurement{{Viewer: p.viewer, Kbps: kbps}}}, leastQuota)
			if _, shown := plain[p]; shown {
				plain[p] = kbps
			}
		default:
			r := watching(p.viewer)
			for range 3 {
				r.Paths = append(r.Paths, plan.Path{Link: plan.LinkID(random.IntN(4)), MeasuredKbps: 1})
			}
			if p.viewer%2 == 0 {
				r = sealedAt(now, r)
			}
			in.carry(p.link, now, r)
		}
		if !reflect.DeepEqual(handed, copied) {
			t.Fatalf("at %v the reports that a solve holds have changed", now)
		}
		handed = in.Reports(now)
		copied = slices.Clone(handed)
		for i, r := range handed {
			copied[i].Paths = slices.Clone(r.Paths)
			for _, got := range r.Paths {
				want := plain[path{got.Link, r.Viewer}]
				if measured += min(int(want), 1); got.MeasuredKbps != want {
					t.Fatalf("at %v viewer %d has %+v, want a rate of %d", now, r.Viewer, got, want)
				}
			}
		}
	}
	if measured == 0 {
		t.Error("no path was ever measured")
	}
}
