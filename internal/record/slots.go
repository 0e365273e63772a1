package record

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/topology"
)

// Slots writes those of one life of an edge. Records know of one unlocated link, and of no link's shards, so it adds those up. They may
// be with different workers, and a sum is written once all have passed the end of its slot. It is safe for concurrent use.
type Slots struct {
	mu     sync.Mutex
	sums   []sum
	last   map[string]sum  // the newest that was begun, by link
	passed map[any]float64 // by worker
	// accepted has the plan that each shard of a link named in its last slot that was written.
	accepted map[string]map[int]plan.ID
}

type sum struct {
	Slot
	// shardKbps is each shard's rate at the slot's end, and mostKbps the highest during it.
	shardKbps, mostKbps plan.Kbps
}

// ShardSlot is what one shard adds to a Slot.
type ShardSlot struct {
	// Shard counts from 0, and Of is how many the link has.
	Shard int `json:"shard"`
	Of    int `json:"of"`
	Slot
}

// Write takes in one of a link.
func (s *Slots) Write(to *Writer, link topology.Link, slot Slot) {
	if !link.Unlocated && link.Shard.Count == 0 {
		to.Write(slot)
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	i := slices.IndexFunc(s.sums, func(sum sum) bool { return sum.T == slot.T && sum.Link == slot.Link })
	if i < 0 {
		i, s.sums = len(s.sums), append(s.sums, s.begin(link, slot))
	}
	sum := &s.sums[i].Slot
	sum.raiseTo(plan.ID{Epoch: slot.Epoch, Slot: slot.Slot})
	sum.DeclaredKbps += slot.DeclaredKbps
	sum.GrantedKbps += slot.GrantedKbps
	sum.SentBytes += slot.SentBytes
	sum.Writes += slot.Writes
	sum.BeforeGrantsMs, sum.AfterGrantsMs = max(sum.BeforeGrantsMs, slot.BeforeGrantsMs), max(sum.AfterGrantsMs, slot.AfterGrantsMs)
	if link.Shard.Count > 0 {
		sum.DeclaredKbps -= s.sums[i].mostKbps
		sum.Shards = append(sum.Shards, ShardSlot{link.Shard.Index, link.Shard.Count, slot})
	}
}

func (s *Slot) raiseTo(id plan.ID) {
	if id.Epoch > s.Epoch || id.Epoch == s.Epoch && id.Slot > s.Slot {
		s.Epoch, s.Slot = id.Epoch, id.Slot
	}
}

// begin starts a sum. It declares the whole link, in which the other edges' shards count at their rates.
func (s *Slots) begin(link topology.Link, slot Slot) sum {
	next := sum{Slot{T: slot.T, Edge: slot.Edge, Link: slot.Link}, link.Kbps, link.Kbps}
	if last := s.last[slot.Link]; slot.T < last.T+plan.Slot.Seconds()*3/2 {
		next.mostKbps = max(link.Kbps, last.shardKbps)
	}
	if s.last == nil {
		s.last = map[string]sum{}
	}
	next.DeclaredKbps, s.last[slot.Link] = next.mostKbps*plan.Kbps(link.Shard.Count), next
	return next
}

// Passed says that one of so many workers has written all its slots that end by some time.
func (s *Slots) Passed(to *Writer, worker any, workers int, t float64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.passed == nil {
		s.passed = map[any]float64{}
	}
	if s.passed[worker] = t; len(s.sums) == 0 || len(s.passed) < workers {
		return
	}
	all := slices.Min(slices.Collect(maps.Values(s.passed)))
	slices.SortStableFunc(s.sums, func(a, b sum) int { return cmp.Compare(a.T, b.T) })
	for len(s.sums) > 0 && s.sums[0].T <= all {
		to.Write(s.withIdleShards(s.sums[0].Slot))
		s.sums = s.sums[1:]
	}
}

// withIdleShards names the newest plan that any of the link's shards holds, since an idle one writes no slot. Each counts for its
// last word and not for its highest, so a sum still goes back if its newest shard does.
func (s *Slots) withIdleShards(sum Slot) Slot {
	if s.accepted == nil {
		s.accepted = map[string]map[int]plan.ID{}
	}
	if s.accepted[sum.Link] == nil {
		s.accepted[sum.Link] = map[int]plan.ID{}
	}
	for _, shard := range sum.Shards {
		s.accepted[sum.Link][shard.Shard] = plan.ID{Epoch: shard.Epoch, Slot: shard.Slot.Slot}
	}
	for _, id := range s.accepted[sum.Link] {
		sum.raiseTo(id)
	}
	return sum
}
