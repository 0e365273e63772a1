package drill

import (
	"fmt"
	"maps"
	"strings"
	"testing"

	"github.com/kestrel-fabric/kestrel/lab/scenario"
	"github.com/kestrel-fabric/kestrel/lab/scenario/evening"
)

func smallHall(t *testing.T, edges int) *scenario.Scenario {
	s, err := evening.Make("small", evening.Options{Edges: edges})
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func seated(t *testing.T, s *scenario.Scenario, hosts, servers int) seating {
	seats, err := (&Machines{Hosts: make([]string, hosts), Servers: servers}).seat(s)
	if err != nil {
		t.Fatal(err)
	}
	return seats
}

func TestSeatingKeepsNodesApartFromViewersAndSharedLinks(t *testing.T) {
	for _, edges := range []int{0, 3} {
		s := smallHall(t, edges)
		for _, hosts := range []int{3, 5, 8, 24} {
			seats, nodesOn := seated(t, s, hosts, 0), map[int]int{}
			for _, machine := range seats.nodes {
				nodesOn[machine]++
			}
			for viewer := range s.Viewers {
				if machine := seats.viewers[viewer]; machine == 0 || nodesOn[machine] > 0 || machine >= hosts {
					t.Fatalf("on %d hosts, a viewer is on machine %d", hosts, machine)
				}
			}
			for _, link := range s.Links {
				if machine := seats.links[link.ID]; edges == 0 && machine != seats.nodes[link.ID] || edges > 0 && (machine == 0 || nodesOn[machine] > 0) {
					t.Errorf("on %d hosts with %d edges, %s is on machine %d", hosts, edges, link.ID, machine)
				}
			}
			if hosts == 24 && len(nodesOn) != len(seats.nodes) {
				t.Errorf("with a host for each, %d nodes are on %d", len(seats.nodes), len(nodesOn))
			}
		}
	}
}

func TestMostPathsEndOnTheirLinksMachine(t *testing.T) {
	s := smallHall(t, 3)
	seats, near, all := seated(t, s, 7, 3), 0, 0
	for viewer, v := range s.Viewers {
		for link := range v.Paths {
			if all++; seats.links[link] == seats.viewers[viewer] {
				near++
			}
		}
	}
	if near < all/2 { // a third would, by chance
		t.Errorf("only %d of %d do", near, all)
	}
}

func TestThreeServersEachHaveOneOfEveryNode(t *testing.T) {
	want := map[string]int{"c0": 1, "o0": 1, "e0": 1, "c1": 2, "o1": 2, "e1": 2, "c2": 3, "e2": 3}
	if got := seated(t, smallHall(t, 3), 6, 3).nodes; !maps.Equal(got, want) {
		t.Errorf("got %v", got)
	}
}

func TestWhatManyMachinesCannotPlayIsRefusedByName(t *testing.T) {
	for _, c := range []struct {
		hosts  int
		layout Machines
		rooms  [][]string
		killed []string
		want   string // empty if it plays
	}{
		{hosts: 2, want: "at least 3 hosts"},
		{hosts: 4, layout: Machines{Servers: 3}, want: "the crowd needs"},
		{hosts: 8, layout: Machines{Crowd: 2}, want: "need one each"},
		{hosts: 6, layout: Machines{Servers: 3}, rooms: [][]string{{"e0", "c0"}}, want: "7 rooms on 3 servers"},
		{hosts: 6, layout: Machines{Servers: 3, PowerCuts: true}, rooms: [][]string{{"e0", "e1", "c0", "o0"}, {"e2", "c1", "o1"}, {"c2"}}, killed: []string{"e0", "e1", "c0", "o0"}},
		{hosts: 12, layout: Machines{NetworkDelays: true}, want: "--network-delays"},
		{hosts: 6, layout: Machines{Servers: 3, PowerCuts: true}, killed: []string{"e1", "c1"}, want: "would stop o1 too"},
		{hosts: 6, layout: Machines{Servers: 3, PowerCuts: true}, killed: []string{"leader"}, want: "would stop o0 too"},
		{hosts: 3, layout: Machines{PowerCuts: true}, killed: []string{"c0"}, want: "the first machine"},
		{hosts: 6, layout: Machines{Servers: 3, PowerCuts: true}, killed: []string{"e1", "c1", "o1"}},
		{hosts: 6, layout: Machines{Servers: 3}, killed: []string{"e1"}},
		{hosts: 12, layout: Machines{PowerCuts: true}, killed: []string{"leader", "e2"}},
	} {
		hall := smallHall(t, 3)
		s := &scenario.Scenario{Controllers: hall.Controllers, Origins: hall.Origins, Edges: hall.Edges, Links: hall.Links, Viewers: hall.Viewers, Rooms: c.rooms}
		for _, node := range c.killed {
			s.Events = append(s.Events, scenario.Event{AtS: 5, Do: scenario.Kill, Node: node, ForS: 5})
		}
		c.layout.Hosts = make([]string, c.hosts)
		if err := c.layout.check(s); (err == nil) != (c.want == "") || !strings.Contains(fmt.Sprint(err), c.want) {
			t.Errorf("%+v: got %v", c, err)
		}
	}
}
