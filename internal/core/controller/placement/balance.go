package placement

import (
	"cmp"
	"maps"
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/topology"
)

// Links are placed so that the edges' loads are even, and so that few phones have two paths at one edge. Both are one cost:
//
//	evenness * (the sum of the edges' loads squared) / (2 * their mean) + (the pairs of one phone's paths that share an edge)
//
// A link whose edge is unfit goes at once to its backup, where its phones already are. Any other moves only if that lowers the cost
// by more than the move itself is worth. The cost cannot fall for ever, so while the crowd stands still the moves come to an end.
//
// Backups are placed in the same way, once for each edge, in the venue as it would be without that edge. So its links would spread
// over all the others, which is what leaves room for it to die.

const (
	// idleLoad is what a link weighs besides its viewers. It spreads the links of an empty hall, and keeps a few fans from moving any.
	idleLoad = 32
	// evenness makes a gap of a quarter of the mean load between two edges worth a shared edge for all of a link's viewers.
	evenness = 4
	// leastGain is what a move must gain for each of the link's viewers, who pay for it with a handshake and a slot without grants.
	leastGain = 0.25
	// One link in moveShare may move in a slot without need. An edge that returns to two others has its third of them in 4 s.
	moveShare = 24
)

// balance chooses every link's edge and backup.
func balance(in Input, crowd *topology.Crowd, h health) plan.Senders {
	links := in.Topology.Links()
	v := venue{crowd: crowd, health: h, on: make(map[plan.LinkID]plan.EdgeID, len(links)), loads: map[plan.EdgeID]int{}}
	var movable []topology.Link
	for _, l := range links {
		if v.on[l.ID] = l.Edges[0]; len(l.Edges) > 1 {
			movable, v.mean = append(movable, l), v.mean+float64(v.load(l.ID))/float64(len(l.Edges))
		}
	}
	v.place(movable, topology.Link.AllEdges, func(link plan.LinkID) []plan.EdgeID {
		if last, known := in.Last.Of(link); known {
			return []plan.EdgeID{last.Edge, last.Backup}
		}
		return nil
	})
	backups := v.backups(movable, in.Last)
	senders := make(plan.Senders, len(links))
	for i, l := range links {
		senders[i] = plan.Sender{Link: l.ID, Edge: v.on[l.ID], Backup: v.on[l.ID]}
		if backup, has := backups[l.ID]; has && h[backup].fitness < leaving {
			senders[i].Backup = backup
		}
	}
	return senders
}

// venue is one way of placing the links.
type venue struct {
	crowd  *topology.Crowd
	health health
	on     map[plan.LinkID]plan.EdgeID
	loads  map[plan.EdgeID]int // of the links that can move
	mean   float64
}

func (v *venue) load(link plan.LinkID) int { return idleLoad + v.crowd.Viewers(link) }

// backups places each edge's links again, without that edge.
func (v *venue) backups(links []topology.Link, last plan.Senders) map[plan.LinkID]plan.EdgeID {
	byEdge, backups := map[plan.EdgeID][]topology.Link{}, map[plan.LinkID]plan.EdgeID{}
	for _, l := range links {
		byEdge[v.on[l.ID]] = append(byEdge[v.on[l.ID]], l)
	}
	for edge, its := range byEdge {
		without := venue{v.crowd, v.health, maps.Clone(v.on), maps.Clone(v.loads), v.mean}
		others := func(l topology.Link) []plan.EdgeID {
			return slices.DeleteFunc(l.AllEdges(), func(other plan.EdgeID) bool { return other == edge })
		}
		without.place(its, others, func(link plan.LinkID) []plan.EdgeID {
			if was, known := last.Of(link); known {
				return []plan.EdgeID{was.Backup}
			}
			return nil
		})
		for _, l := range its {
			backups[l.ID] = without.on[l.ID]
		}
	}
	return backups
}

// place puts each link on one of the edges that are allowed: on the first that it would rather keep, or else where it costs least.
// It then makes the few moves that gain the most.
func (v *venue) place(links []topology.Link, allowed func(topology.Link) []plan.EdgeID, kept func(plan.LinkID) []plan.EdgeID) {
	var homeless []topology.Link
	for _, l := range links {
		delete(v.on, l.ID)
		able := v.fittest(allowed(l), recovering)
		if still := slices.DeleteFunc(kept(l.ID), func(e plan.EdgeID) bool { return !slices.Contains(able, e) }); len(still) > 0 {
			v.put(l.ID, still[0])
		} else {
			homeless = append(homeless, l)
		}
	}
	for _, l := range homeless {
		v.put(l.ID, v.cheapest(l.ID, v.fittest(allowed(l), fit)))
	}

	var moves []move
	for _, l := range links {
		if m := v.bestMove(l, allowed(l)); m.gain > leastGain {
			moves = append(moves, m)
		}
	}
	slices.SortStableFunc(moves, func(a, b move) int { return cmp.Compare(b.gain, a.gain) })
	left := 1 + len(links)/moveShare
	for _, planned := range moves {
		if m := v.bestMove(planned.link, allowed(planned.link)); left > 0 && m.gain > leastGain { // the moves before it have changed its gain
			v.put(m.link.ID, m.to)
			left--
		}
	}
}

// fittest keeps the best of some edges, and any others that are good enough.
func (v *venue) fittest(edges []plan.EdgeID, enough fitness) []plan.EdgeID {
	best := absent
	for _, e := range edges {
		best = min(best, v.health[e].fitness)
	}
	return slices.DeleteFunc(edges, func(e plan.EdgeID) bool { return v.health[e].fitness > max(best, enough) })
}

type move struct {
	link topology.Link
	to   plan.EdgeID
	gain float64
}

// bestMove gains nothing if no edge is fit.
func (v *venue) bestMove(l topology.Link, edges []plan.EdgeID) move {
	to := v.cheapest(l.ID, v.fittest(edges, fit))
	if v.health[to].fitness != fit {
		return move{}
	}
	return move{l, to, v.cost(l.ID, v.on[l.ID]) - v.cost(l.ID, to)}
}

func (v *venue) cheapest(link plan.LinkID, edges []plan.EdgeID) plan.EdgeID {
	return slices.MinFunc(edges, func(a, b plan.EdgeID) int { return cmp.Compare(v.cost(link, a), v.cost(link, b)) })
}

// cost is what a link adds by being on an edge, for each unit of its load, but for a term that is the same on all.
func (v *venue) cost(link plan.LinkID, edge plan.EdgeID) float64 {
	others, shared := v.loads[edge], 0
	if v.isOn(link, edge) {
		others -= v.load(link)
	}
	for _, n := range v.crowd.Neighbours(link) {
		if v.isOn(n.Link, edge) {
			shared += n.Viewers
		}
	}
	return evenness*float64(others)/v.mean + float64(shared)/float64(v.load(link))
}

func (v *venue) isOn(link plan.LinkID, edge plan.EdgeID) bool {
	on, placed := v.on[link]
	return placed && on == edge
}

func (v *venue) put(link plan.LinkID, edge plan.EdgeID) {
	if from, placed := v.on[link]; placed {
		v.loads[from] -= v.load(link)
	}
	v.on[link] = edge
	v.loads[edge] += v.load(link)
}
