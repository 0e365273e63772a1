package placement

import (
	"cmp"
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/topology"
)

// Links are placed so that the edges' loads are even, so that few phones have two paths that fail together, and near their edges. All are one cost:
//
//	evenness * (the sum of the edges' loads squared) / (2 * their mean)
//	+ (the pairs of one phone's paths that share an edge) + (those that share a room of several edges)
//	+ distance * (the load of the links that are not at an edge near them)
//
// A link whose edge is unfit goes to its backup, where its phones go too. Any other moves only if that lowers the cost
// by more than the move itself is worth. The cost cannot fall for ever, so while the crowd stands still the moves come to an end.
//
// Backups are placed in the same way, once for each room, in the venue as it would be without that room. So its links would spread
// over all the other edges, which is what leaves room for it to fail. If no other room could take a link, only its sender is taken away.

const (
	// idleLoad is what a link weighs besides its viewers. It spreads the links of an empty hall, and keeps a few fans from moving any.
	idleLoad = 32
	// evenness makes a gap of a quarter of the mean load between two edges worth a shared edge for all of a link's viewers.
	evenness = 4
	// distance outweighs any gap between the loads of up to 256 edges. A near edge that is busy is not fit, and takes no more.
	distance = evenness << 8
	// leastGain is what a move must gain for each of the link's viewers, who pay for it with a handshake.
	leastGain = 0.25
	// One link in moveShare may move in a slot without need. An edge that returns to two others has its third of them in 4 s.
	moveShare = 24
	// Pricing a link on every edge is most of a large venue's slot, so links take turns at it, about pricedLinks at a time.
	pricedLinks = 500
)

// nowhere is no edge.
const nowhere = -1

// venue is one way of placing the links. It is kept from plan to plan only for its memory.
type venue struct {
	crowd *topology.Crowd
	on    [1 << 16]int32 // by link: 1 + its edge, or 0
	edges []edgeLoad     // by ID
	mean  float64
}

type edgeLoad struct {
	fitness fitness
	room    topology.Room
	load    int
	shared  int // with the link that is being priced
	// These are of the room that has the edge's ID.
	sharedInRoom, roomSize int
}

// candidate is a link that is to be placed.
type candidate struct {
	*topology.Link
	history *linkHistory
	load    int
	// kept are the edges that it would rather have, the first most. Both may be nowhere.
	kept    [2]int
	without loss
	// stays says that it is not to be moved without need: the crowd has yet to be counted, its phones have just lost a sender, or it is
	// pressed. A move loses what is in flight, and starts TCP and the estimates afresh.
	stays bool
}

// loss is what a backup stands by for: a whole room, or else one edge. The other is nowhere.
type loss struct{ room, edge int }

func (v *venue) takes(l loss, edge int) bool {
	return edge == l.edge || int(v.edges[edge].room) == l.room
}

// lossOf is the greatest that could take a link's sender, and leave it an edge that works.
func (v *venue) lossOf(l topology.Link, sender int) loss {
	room := v.edges[sender].room
	if slices.ContainsFunc(l.Edges, func(e plan.EdgeID) bool { return v.edges[e].room != room && v.edges[e].fitness <= overloaded }) {
		return loss{int(room), nowhere}
	}
	return loss{nowhere, sender}
}

// balance chooses the edge that each shared link should have, and its backup.
func (v *venue) balance(in Input, crowd *topology.Survey, h health, ms moves) plan.Senders {
	links, edges := in.Topology.Shared(), in.Topology.Edges()
	*v = venue{crowd: &crowd.Crowd, edges: make([]edgeLoad, int(edges[len(edges)-1])+1)}
	for _, id := range edges {
		v.edges[id].fitness, v.edges[id].room = h[id].fitness, in.Topology.Room(id)
		v.edges[v.edges[id].room].roomSize++
	}
	pressed := map[plan.LinkID]bool{}
	for i := range in.Links {
		if s := &in.Links[i]; s.Pressed {
			last, _ := in.Last.Of(s.Link)
			pressed[s.Link] = !in.Edges[last.Edge].Overloaded // or the move is the cure
		}
	}
	turns := uint64(1 + len(links)/pricedLinks)
	stays := func(place int) bool { return !crowd.Counted || uint64(place)%turns != in.Plan.Slot%turns }
	all, backups := make([]candidate, len(links)), make([]int, len(links))
	for i, l := range links {
		c := candidate{Link: &links[i], history: ms[l.ID], load: idleLoad + crowd.Viewers(l.ID), kept: [2]int{nowhere, nowhere}, without: loss{nowhere, nowhere}}
		c.stays = stays(i) || pressed[l.ID]
		if last, known := in.Last.Of(l.ID); known {
			if c.kept, c.stays = [2]int{int(last.Edge), int(last.Backup)}, c.stays || last.Pending; last.Stage != plan.Steady {
				slices.Reverse(c.kept[:])
			}
		}
		all[i], backups[i], v.mean = c, c.kept[1], v.mean+float64(c.load)/float64(len(l.Edges))
	}
	v.place(all)

	senders, byLoss := make(plan.Senders, len(links)), map[loss][]int{}
	for i, l := range links {
		edge := v.edgeOf(l.ID)
		senders[i] = plan.Sender{Link: l.ID, Edge: plan.EdgeID(edge), Backup: plan.EdgeID(edge)}
		if len(l.Edges) > 1 {
			lost := v.lossOf(l, edge)
			byLoss[lost] = append(byLoss[lost], i)
		}
	}
	for lost, places := range byLoss {
		its := make([]candidate, len(places))
		for j, i := range places {
			its[j] = all[i]
			its[j].kept, its[j].without, its[j].stays = [2]int{backups[i], nowhere}, lost, stays(i)
			v.put(&its[j], nowhere)
		}
		v.place(its)
		for j, i := range places {
			if backup := v.edgeOf(its[j].ID); v.edges[backup].fitness < leaving {
				senders[i].Backup = plan.EdgeID(backup)
			}
			v.put(&its[j], int(senders[i].Edge))
		}
	}
	return senders
}

// place puts each link on the first edge that it would rather keep, if that is able, or else where it costs least.
// It then makes the few moves that gain the most.
func (v *venue) place(links []candidate) {
	var homeless []*candidate
	for i := range links {
		c := &links[i]
		enough := recovering
		if best := v.bestFitness(c); best != fit {
			enough = max(best, overloaded)
		}
		if kept := slices.IndexFunc(c.kept[:], func(edge int) bool {
			return edge != nowhere && slices.Contains(c.Edges, plan.EdgeID(edge)) && v.fitness(c, edge) <= enough
		}); kept >= 0 {
			v.put(c, c.kept[kept])
		} else {
			homeless = append(homeless, c)
		}
	}
	for _, c := range homeless {
		v.put(c, v.cheapest(c))
	}

	var moves []move
	for i := range links {
		if m := v.bestMove(&links[i]); m.gain > leastGain {
			moves = append(moves, m)
		}
	}
	slices.SortStableFunc(moves, func(a, b move) int { return cmp.Compare(b.gain, a.gain) })
	left := 1 + len(links)/moveShare
	for _, planned := range moves {
		if m := v.bestMove(planned.link); left > 0 && m.gain > leastGain { // the moves before it have changed its gain
			v.put(m.link, m.to)
			left--
		}
	}
}

// fitness is an edge's for one link.
func (v *venue) fitness(c *candidate, edge int) fitness {
	switch {
	case v.takes(c.without, edge):
		return absent + 1
	case c.history.bars(plan.EdgeID(edge)):
		return max(v.edges[edge].fitness, impaired)
	}
	return v.edges[edge].fitness
}

func (v *venue) bestFitness(c *candidate) fitness {
	best := absent
	for _, edge := range c.Edges {
		best = min(best, v.fitness(c, int(edge)))
	}
	return best
}

type move struct {
	link *candidate
	to   int
	gain float64
}

// bestMove gains nothing if no edge is fit.
func (v *venue) bestMove(c *candidate) move {
	if c.stays {
		return move{}
	}
	to := v.cheapest(c)
	if v.fitness(c, to) != fit {
		return move{}
	}
	return move{c, to, v.cost(c, v.edgeOf(c.ID)) - v.cost(c, to)}
}

// cheapest is among the fittest edges. It readies cost for the same link.
func (v *venue) cheapest(c *candidate) int {
	for _, edge := range c.Edges {
		v.edges[edge].shared, v.edges[v.edges[edge].room].sharedInRoom = 0, 0
	}
	for _, n := range v.crowd.Neighbours(c.ID) {
		if edge := v.edgeOf(n.Link); edge != nowhere {
			v.edges[edge].shared += n.Viewers
			v.edges[v.edges[edge].room].sharedInRoom += n.Viewers
		}
	}
	found, best := nowhere, v.bestFitness(c)
	for _, id := range c.Edges {
		if edge := int(id); v.fitness(c, edge) == best && (found == nowhere || v.cost(c, edge) < v.cost(c, found)) {
			found = edge
		}
	}
	return found
}

// cost is what a link adds by being on an edge, for each unit of its load, but for a term that is the same on all.
func (v *venue) cost(c *candidate, edge int) float64 {
	others := v.edges[edge].load
	if v.edgeOf(c.ID) == edge {
		others -= c.load
	}
	shared := v.edges[edge].shared
	if room := v.edges[v.edges[edge].room]; room.roomSize > 1 {
		shared += room.sharedInRoom
	}
	cost := evenness*float64(others)/v.mean + float64(shared)/float64(c.load)
	if len(c.Near) > 0 && !slices.Contains(c.Near, plan.EdgeID(edge)) {
		cost += distance
	}
	return cost
}

func (v *venue) edgeOf(link plan.LinkID) int { return int(v.on[link]) - 1 }

func (v *venue) put(c *candidate, edge int) {
	if from := v.edgeOf(c.ID); from != nowhere {
		v.edges[from].load -= c.load
	}
	if v.on[c.ID] = int32(edge) + 1; edge != nowhere {
		v.edges[edge].load += c.load
	}
}
