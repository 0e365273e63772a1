package drill

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/topology"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// seating says which machine has each node, each link's shaper and each viewer. The zero seating has all on machine 0.
// On many machines, none with a node has a viewer or a shared link.
type seating struct {
	nodes, links map[string]int
	viewers      map[int]int
	split        split // links has each of their wires
}

func (m *Machines) seat(s *scenario.Scenario) (seating, error) {
	seats := seating{nodes: map[string]int{}, links: map[string]int{}, viewers: map[int]int{}, split: splitOf(s)}
	crowd, err := m.seatNodes(s, seats.nodes)
	if err != nil {
		return seating{}, err
	}
	first := len(m.Hosts) - crowd
	// Viewers sit with their neighbours, so that most have their links on their own machine.
	nearest, viewers := make([]int, len(s.Viewers)), everyViewer(s)
	for i, v := range s.Viewers {
		if len(v.Paths) > 0 {
			best := slices.MaxFunc(slices.Sorted(maps.Keys(v.Paths)), func(a, b string) int { return cmp.Compare(v.Paths[a], v.Paths[b]) })
			id, _ := s.LinkID(best)
			nearest[i] = int(id)*topology.MaxShards + seats.split.shardOf(best, i)
		}
	}
	slices.SortStableFunc(viewers, func(a, b int) int { return cmp.Compare(nearest[a], nearest[b]) })
	reach := map[string][]int{} // how many phones each wire has on each machine of the crowd
	for _, link := range s.Links {
		for _, wire := range seats.split.wires(link.ID) {
			reach[wire] = make([]int, crowd)
		}
	}
	for i, viewer := range viewers {
		machine := i * crowd / len(viewers)
		seats.viewers[viewer] = first + machine
		for link := range s.Viewers[viewer].Paths {
			reach[seats.split.wireOf(link, viewer)][machine]++
		}
	}
	for wire, phones := range reach {
		if seats.links[wire] = first + slices.Index(phones, slices.Max(phones)); s.Edges == 0 {
			seats.links[wire] = seats.nodes[wire]
		}
	}
	return seats, nil
}

// seatNodes returns how many machines are left for the crowd.
func (m *Machines) seatNodes(s *scenario.Scenario, nodes map[string]int) (crowd int, err error) {
	n := len(m.Hosts)
	if m.Servers != 0 {
		if crowd = n - 1 - m.Servers; m.Servers < 0 || crowd < 1 || m.Crowd != 0 && m.Crowd != crowd {
			return 0, fmt.Errorf("cannot make %d of %d hosts servers: the first judges, and the crowd needs all the rest, at least one", m.Servers, n)
		}
		if len(s.Rooms) > 0 {
			return crowd, seatRooms(s, m.Servers, nodes)
		}
		dealt := map[trust.Role]int{}
		for _, member := range members(s) {
			nodes[member.name] = 1 + dealt[member.role]%m.Servers
			dealt[member.role]++
		}
		return crowd, nil
	}
	core := min(1+s.Controllers+s.Origins, n-2)
	crowd = cmp.Or(m.Crowd, max((n-core)/2, n-core-len(s.EdgeNames())))
	forEdges := n - core - crowd
	if crowd < 1 || forEdges < 1 {
		return 0, fmt.Errorf("cannot give %d of the last %d hosts to the crowd: the edges and the crowd need one each", crowd, n-core)
	}
	if len(s.Rooms) > 0 {
		return crowd, seatRooms(s, n-1-crowd, nodes)
	}
	for i, member := range members(s) {
		nodes[member.name] = (1 + i) % core
	}
	// Neighbours are dealt to different machines: none gets all of the fullest end, and one that falters does not take all of a
	// phone's paths with it.
	for i, edge := range s.EdgeNames() {
		nodes[edge] = core + i%forEdges
	}
	return crowd, nil
}

// seatRooms shares out the machines that follow the first, so that none has nodes of two rooms. Each further one goes to the room with
// the most nodes for each. A room's edges are dealt to its machines from one end, and its other nodes from the other.
func seatRooms(s *scenario.Scenario, machines int, nodes map[string]int) error {
	rooms := s.AllRooms()
	if machines < len(rooms) {
		return fmt.Errorf("cannot seat %d rooms on %d servers: each needs one of its own", len(rooms), machines)
	}
	has := slices.Repeat([]int{1}, len(rooms))
	for range machines - len(rooms) {
		fullest := 0
		for i, room := range rooms {
			if len(room)*has[fullest] > len(rooms[fullest])*has[i] {
				fullest = i
			}
		}
		has[fullest]++
	}
	first, edgeNames := 1, s.EdgeNames()
	for i, room := range rooms {
		edges, others := 0, 0
		for _, node := range room {
			if slices.Contains(edgeNames, node) {
				nodes[node], edges = first+edges%has[i], edges+1
			} else {
				nodes[node], others = first+has[i]-1-others%has[i], others+1
			}
		}
		first += has[i]
	}
	return nil
}

// checkPowerCuts refuses a power cut that would take down more than the scenario says, which the judge would hold against the system.
func (seats seating) checkPowerCuts(s *scenario.Scenario) error {
	for _, i := range s.Faults() {
		e := s.Events[i]
		if e.Do != scenario.Kill {
			continue
		}
		victims := []string{e.Node}
		if _, named := seats.nodes[e.Node]; !named {
			victims = nil
			for c := range s.Controllers {
				victims = append(victims, scenario.ControllerName(c))
			}
		}
		for _, victim := range victims {
			machine := seats.nodes[victim]
			if machine == 0 {
				return fmt.Errorf("event %d: a power cut of %s would stop the first machine; give the drill more hosts", i, victim)
			}
			for _, other := range members(s) {
				if other.name != victim && seats.nodes[other.name] == machine && !slices.ContainsFunc(s.Faults(), func(j int) bool {
					also := s.Events[j]
					return also.Do == scenario.Kill && also.Node == other.name && also.AtS == e.AtS && also.ForS == e.ForS
				}) {
					return fmt.Errorf("event %d: a power cut of %s would stop %s too; kill both by name at the same time and for as long, or give the drill more hosts",
						i, victim, other.name)
				}
			}
		}
	}
	return nil
}
