package fans

import (
	"maps"
	"slices"
	"testing"
)

// senders has, for each link, the edges that sent granted video on it between two times.
func (h *fansHall) senders(from, to float64) map[string][]string {
	byLink := map[string][]string{}
	for _, s := range h.records("e", "slot") {
		if s.T >= from && s.T <= to && s.Granted > 0 && s.Sent > 0 && !slices.Contains(byLink[s.Link], s.Edge) {
			byLink[s.Link] = append(byLink[s.Link], s.Edge)
		}
	}
	return byLink
}

// wantSenders checks that in the last 2 s each link has had one sender, and that those are the given edges.
func (h *fansHall) wantSenders(edges ...string) {
	h.t.Helper()
	byLink := h.senders(h.now()-2, h.now())
	all := slices.Concat(slices.Collect(maps.Values(byLink))...)
	if slices.Sort(all); len(byLink) != h.links || len(all) != h.links || !slices.Equal(slices.Compact(all), edges) {
		h.t.Errorf("at %.1f s the links' senders are %v, want one each, and all of %v", h.now(), byLink, edges)
	}
}

// fansOpenOnEdges returns once 24 fans have watched for some seconds, on six links of three edges.
func fansOpenOnEdges(t *testing.T) (*fansHall, []*fansPhone) {
	h := fansOpen(t, fansSetup{edges: 3, links: 6, linkKbps: 6000})
	h.film("main")
	h.until(3)
	fans := h.seat(24, "main")
	h.until(11)
	h.wantSenders("e0", "e1", "e2")
	return h, fans
}

func TestTheLinksOfAKilledEdgeMoveAndReturn(t *testing.T) {
	h, _ := fansOpenOnEdges(t)
	h.kill("e1")
	h.wait(8)
	h.wantSenders("e0", "e2")
	h.start("e1")
	h.AwaitReady("e1")
	h.wait(12)
	h.wantSenders("e0", "e1", "e2")
	h.judge()
}
