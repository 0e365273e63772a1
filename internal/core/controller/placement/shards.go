package placement

import (
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/topology"
)

// When a wire with several senders slows, each finds more than its part whenever it looks, since it takes that from the others. So their
// estimates add up to more than the wire carries, and its queue never drains. Those who have been taken from are nearer the truth.

// bookAlike holds a link's shards to one rate, if half of them have found it slow. Fewer may have a slow edge in common.
func bookAlike(venue *topology.Topology, statuses []plan.Status) {
	byLink := map[topology.Shard][]*plan.Status{}
	for i := range statuses {
		if shard := venue.Link(statuses[i].Link).Shard; shard.Count > 0 {
			shard.Index = 0
			byLink[shard] = append(byLink[shard], &statuses[i])
		}
	}
	for link, shards := range byLink {
		slices.SortFunc(shards, func(a, b *plan.Status) int { return int(a.WireKbps - b.WireKbps) })
		if 10*shards[(len(shards)-1)/2].WireKbps >= 9*venue.Link(link.Of).Kbps {
			continue
		}
		most := shards[(len(shards)-1)/4].WireKbps.Payload() * 95 / 100 // as that shard books a slow wire
		for _, s := range shards {
			s.BookableKbps = min(s.BookableKbps, max(most, s.LowestKbps)) // another's word costs rungs, but no places
		}
	}
}
