package fans

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/discovery"
	"github.com/kestrel-fabric/kestrel/lab/rig"
	"github.com/kestrel-fabric/kestrel/lab/rig/cluster"
)

// Each side of a partition gets a replay that the other has never heard of, and one side withdraws a third.
//
//suite:test cores=1.3
func TestAPartitionHidesNoReplay(t *testing.T) {
	h := fansOpen(t, fansSetup{edges: 3, links: 1, linkKbps: 8000})
	h.filmGoal()
	h.partition()
	for away, name := range map[string]string{"o0": "north", "o1": "south"} {
		h.kill(away)
		if rig.Must(t, h.cutReplay("main", name, 4)); away == "o0" {
			rig.Must(t, h.withdraw("goal"))
		}
		h.start(away)
		h.wait(8)
	}
	h.within(30, "P150", "the edges' lists together have both, and not the third", func() bool {
		feeds, _ := h.feeds(h.web(cluster.PhoneAddress(0, 199).AsSlice()), h.names('e')...)
		lists := func(name string) bool {
			return slices.ContainsFunc(feeds, func(f discovery.Feed) bool { return f.Has(name) })
		}
		return lists("north") && lists("south") && !lists("goal")
	})
	for _, name := range []string{"north", "south"} {
		p := h.phone("L0")
		h.wait(4) // for it to find the sender
		p.tap(name)
		h.within(40, "P150", "a phone plays "+name, func() bool { return p.Status().Ended && len(p.history()[0].parts) > 0 })
	}
}

func TestAStockPlayerIsToldToWaitForAReplayThatIsOnlyBeyondAPartition(t *testing.T) {
	h := fansOpen(t, fansSetup{edges: 3, links: 1, linkKbps: 8000})
	h.partition()
	h.kill("o1")
	h.filmGoal()
	h.start("o1")
	h.within(40, "P150", "e0 has the replay", func() bool { return h.fetchReplayOnL0("e0", "goal") != "" })
	h.wait(5)
	number, ticket, _ := h.newFan()
	_, shown, _ := strings.Cut(ticket, "~")
	status, text, err := fansGet(h.ctx, h.web(cluster.PhoneAddress(0, number).AsSlice()), h.url("e1")+"/hls/"+shown+"/goal/0/index.m3u8")
	if status != http.StatusServiceUnavailable {
		t.Errorf("the edge on the other side answers %d, %q: %v", status, text, err)
	}
	_, gateway := h.startGateway("L0")
	h.wait(4) // for it to find the sender, which is on the other side
	h.within(40, "P150", "a gateway plays it", func() bool { return len(h.playReplay(gateway, "goal", func(int) {})) > 0 })
}
