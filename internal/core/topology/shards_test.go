package topology

import (
	"slices"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

func wire(id plan.LinkID, kbps plan.Kbps) Link {
	return Link{ID: id, Kbps: kbps, Edges: []plan.EdgeID{0, 1}, Shared: true, Senders: ShardsFor(kbps)}
}

func TestShardsHaveIDsOfTheirOwnAndAddUpToTheirLink(t *testing.T) {
	// The second would take the first's block, the third lies in the fourth's, and the last is whole.
	listed := []Link{wire(7, 24_000_001), wire(7+plan.LinkID(MaxSharded), 2_400_000), wire(firstShardID+MaxShards+5, 400_000_000), wire(1, 3_000_000), wire(2, CoreKbps)}
	venue, seen := New(listed...), map[plan.LinkID]bool{}
	for _, l := range listed {
		var sum plan.Kbps
		for _, id := range venue.Shards(l.ID) {
			if seen[id] || venue.Whole(id) != l.ID || !venue.MayServe(1, id) {
				t.Errorf("shard %d of link %d is %+v", id, l.ID, venue.Link(id))
			}
			seen[id], sum = true, sum+venue.Link(id).Kbps
		}
		if len(venue.Shards(l.ID)) != l.Senders || sum > l.Kbps || sum <= l.Kbps-MaxShards {
			t.Errorf("link %d has %d kbit/s, and its %d shards %d", l.ID, l.Kbps, len(venue.Shards(l.ID)), sum)
		}
	}
	if alone := New(listed[0]); !slices.Equal(alone.Shards(7), venue.Shards(7)) {
		t.Errorf("other links have moved the shards from %v to %v", alone.Shards(7), venue.Shards(7))
	}
}

func TestALinkStaysWholeOnceTheShardsIDsHaveRunOut(t *testing.T) {
	var listed []Link
	for id := range plan.LinkID(MaxSharded + 1) {
		listed = append(listed, wire(id, 3*ShardKbps))
	}
	if venue, last := New(listed...), plan.LinkID(MaxSharded); len(venue.Links()) != 3*MaxSharded+1 || venue.Link(last).Kbps != 3*ShardKbps || venue.ShardOf(last, 5) != last {
		t.Errorf("there are %d links, and the last is %+v", len(venue.Links()), venue.Link(last))
	}
}

func TestTicketsAreDealtEvenlyWhateverTheirStep(t *testing.T) {
	const each = 1000
	venue := New(wire(0, 24_000_000))
	for _, step := range []plan.ViewerID{1, 2, 10, 24, 100, 1000, 1 << 16, 1 << 32} {
		dealt := map[plan.LinkID]int{}
		for i := range plan.ViewerID(24 * each) {
			dealt[venue.ShardOf(0, 5_000_000+i*step)]++
		}
		for _, id := range venue.Shards(0) {
			if dealt[id] < each*97/100 || dealt[id] > each*103/100 {
				t.Errorf("in steps of %d, shard %d has %d viewers", step, id, dealt[id])
			}
		}
	}
}
