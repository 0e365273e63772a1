package drill

import (
	"fmt"
	"slices"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/record"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

func TestALargeLinksShardsSitWithTheirPhones(t *testing.T) {
	s := &scenario.Scenario{Controllers: 3, Origins: 2, Edges: 2, Links: []scenario.Link{{ID: "cellular", Kbps: 8_000_000}}}
	for id := range 4000 {
		s.Viewers = append(s.Viewers, scenario.Viewer{ID: id, Paths: scenario.Paths{"cellular": 5000}})
	}
	seats, machines, near := seated(t, s, 12, 3), map[int]bool{}, 0
	for viewer := range s.Viewers {
		machine := seats.links[seats.split.wireOf("cellular", viewer)]
		if machines[machine] = true; machine == seats.viewers[viewer] {
			near++
		}
	}
	if len(machines) != 8 || near < 3950 {
		t.Errorf("the link is on %d machines, and %d phones sit with their wires", len(machines), near)
	}
}

func TestNoMachineHasNodesOfTwoRooms(t *testing.T) {
	hall := smallHall(t, 4)
	s := &scenario.Scenario{Controllers: 3, Origins: 2, Edges: 4, Links: hall.Links, Viewers: hall.Viewers, Rooms: [][]string{{"e0", "e1", "c0", "o0"}, {"e2", "e3", "c1", "o1"}}}
	for servers, want := range map[int]string{3: "[[1 1 1 1] [2 2 2 2] [3]]", 5: "[[1 2 2 1] [3 4 4 3] [5]]", 9: "[[1 2 4 3] [5 6 8 7] [9]]"} {
		seats := seated(t, s, servers+2, servers)
		var got [][]int
		for _, room := range s.AllRooms() {
			var machines []int
			for _, node := range room {
				machines = append(machines, seats.nodes[node])
			}
			got = append(got, machines)
		}
		if fmt.Sprint(got) != want {
			t.Errorf("on %d servers the rooms' nodes are on %v, want %s", servers, got, want)
		}
	}
}

func TestShardsCountsAddUpToTheirLinks(t *testing.T) {
	count := func(shard int, t float64, bytes int64) shardCount {
		return shardCount{record.Wire{T: t, Link: "cellular", Bytes: bytes}, shard}
	}
	got := addUp([]shardCount{count(1, 0.5, 0), count(1, 1.5, 40), count(1, 2.5, 50), count(0, 0, 1), count(0, 1, 100), count(0, 2, 200)})
	if want := []record.Wire{count(0, 0, 1).Wire, count(0, 1, 120).Wire, count(0, 2.5, 250).Wire}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
