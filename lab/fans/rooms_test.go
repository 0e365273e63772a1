package fans

import (
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

// grantedSince names the edges that have sent granted video on L0.
func (h *fansHall) grantedSince(from float64) string {
	return strings.Join(slices.Sorted(slices.Values(h.senders(from, h.now())["L0"])), " ")
}

//suite:test cores=1.3
func TestALinksSendersShareStockPlayersAndOutlastARoom(t *testing.T) {
	h := fansOpen(t, fansSetup{edges: 3, links: 1, linkKbps: 60_000, edit: func(v *venue.Venue) {
		v.Links[0].Senders = 3
		v.Rooms = []venue.Room{{Name: "north", Nodes: []string{"c0", "o0", "e0", "e1"}}, {Name: "south", Nodes: []string{"c1", "o1", "e2"}}, {Name: "office", Nodes: []string{"c2"}}}
	}})
	h.film("main")
	h.until(3)
	h.seat(12, "main")
	h.within(20, "P1", "three edges send on the link", func() bool { return h.grantedSince(h.now()-1) == "e0 e1 e2" })
	h.within(10, "P1", "the status has one row for it", h.says("e0 e1 e2", "status", "--links"))

	// A player's connections come in at any shard, and only that of its ticket has its grant.
	var players []*fansStock
	for range 6 {
		players = append(players, h.stock("e2", "main", "granted", false))
	}
	h.within(30, "P1", "every stock player gets more than the lowest rung", func() bool {
		return !slices.ContainsFunc(players, func(s *fansStock) bool {
			return !slices.ContainsFunc(s.history(), func(a fansAnswer) bool { return a.rung > 0 })
		})
	})

	if said, err := h.command(node.OperatorFolder, "can-stop", "north"); err == nil || !strings.Contains(said, "kestrel drain e0") || !strings.Contains(said, "kestrel drain e1") {
		t.Errorf("can-stop north: %v: %s", err, said)
	}
	h.kill("c0", "o0", "e0", "e1")
	from := h.now()
	h.within(20, "P1", "the other room has the link", func() bool { return h.grantedSince(from+3) == "e2" })
	h.verdict()
}
