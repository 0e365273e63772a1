package edge

import (
	"maps"
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/core/topology"
)

// Deal has the worker of each link that the edge sends on. The plan may give it any of the venue's, so no fixed rule would load
// the workers evenly.
type Deal map[plan.LinkID]int

// Follow gives each link that some orders add to the worker whose links have the least capacity. No other link moves.
func (d Deal) Follow(orders *proto.Orders, venue *topology.Topology, workers int) {
	before, loads := maps.Clone(d), make([]plan.Kbps, workers)
	give := func(link plan.LinkID, worker int) {
		d[link] = worker
		loads[worker] += max(1, venue.Link(link).Kbps)
	}
	clear(d)
	for _, t := range orders.Tables {
		if worker, had := before[t.Link]; had {
			give(t.Link, worker)
		}
	}
	for _, t := range orders.Tables {
		if _, had := before[t.Link]; !had {
			give(t.Link, slices.Index(loads, slices.Min(loads)))
		}
	}
}
