package drill

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/topology"
	"github.com/kestrel-fabric/kestrel/internal/record"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// One machine cannot shape a link as large as cellular. So on many machines, a link with several senders is played as one wire for each
// of its shards, with that shard's phones and part of the rate. Every edge's packets for those phones cross that wire, so a shard
// that is booked twice still shows. Shards do not compete for one queue, as they do in a drill on one machine.

// split counts the wires of each link that is played so. The zero split has none.
type split map[string]int

func splitOf(s *scenario.Scenario) split {
	links := split{}
	for _, l := range s.Links {
		if senders := s.Senders(l); senders > 1 {
			links[l.ID] = senders
		}
	}
	return links
}

// wires names those of a link. The first has the link's own name.
func (sp split) wires(link string) []string {
	names := []string{link}
	for i := 1; i < sp[link]; i++ {
		names = append(names, wireName(link, i))
	}
	return names
}

// wireOf names the one that a viewer's packets cross.
func (sp split) wireOf(link string, viewer int) string {
	return wireName(link, sp.shardOf(link, viewer))
}

func (sp split) shardOf(link string, viewer int) int {
	return topology.ShardIndex(plan.ViewerID(viewer), max(1, sp[link]))
}

func wireName(link string, shard int) string {
	if shard == 0 {
		return link
	}
	return fmt.Sprintf("%s/%d", link, shard)
}

// shardCount is a record.Wire of one shard.
type shardCount struct {
	record.Wire
	Shard int `json:"shard"`
}

// Ev implements record.Line.
func (shardCount) Ev() string { return "shard_wire" }

// addUpShards writes each link's own counts, once every machine's records are here.
func (h *Hall) addUpShards() error {
	if len(h.site.seats.split) == 0 || h.site.here != 0 {
		return nil
	}
	account, err := ReadAccount(h.Dir)
	if err != nil {
		return err
	}
	for _, sum := range addUp(account.shards) {
		h.records.Write(sum)
	}
	return nil
}

// addUp gives a link a count whenever its first shard has one, and puts the last off until all have ended. Machines count at slightly different times, so
// a shard is taken to have sent evenly between two of its own.
func addUp(counts []shardCount) (sums []record.Wire) {
	slices.SortStableFunc(counts, func(a, b shardCount) int { return cmp.Compare(a.T, b.T) })
	byLink, end := map[string]map[int][]record.Wire{}, map[string]float64{}
	for _, c := range counts {
		if byLink[c.Link] == nil {
			byLink[c.Link] = map[int][]record.Wire{}
		}
		byLink[c.Link][c.Shard], end[c.Link] = append(byLink[c.Link][c.Shard], c.Wire), c.T
	}
	for _, link := range slices.Sorted(maps.Keys(byLink)) {
		moments := slices.Clone(byLink[link][0])
		if len(moments) > 0 {
			moments[len(moments)-1].T = end[link]
		}
		for _, sum := range moments {
			sum.Bytes = 0
			for _, own := range byLink[link] {
				sum.Bytes += countAt(own, sum.T)
			}
			sums = append(sums, sum)
		}
	}
	return sums
}

func countAt(counts []record.Wire, t float64) int64 {
	i, _ := slices.BinarySearchFunc(counts, t, func(c record.Wire, t float64) int { return cmp.Compare(c.T, t) })
	if i == 0 || i == len(counts) {
		return counts[max(0, i-1)].Bytes
	}
	before, after := counts[i-1], counts[i]
	return before.Bytes + int64(float64(after.Bytes-before.Bytes)*(t-before.T)/(after.T-before.T))
}
