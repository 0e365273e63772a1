package solver

import "math/bits"

// graph has an arc from one link to another where some viewer has a path to both. Moving such a viewer's share along
// the arc moves room the other way. The graph is built at a solve's first search.
type graph struct {
	built   bool
	nodes   []node // by link
	arcs    []arc
	movers  []mover // grouped by arc
	anyShut bool

	search  uint32   // counts searches
	visited []uint16 // the links that the last search reached, nearest first
	scratch []mover
	// Most of a search goes on arcs to links that it has reached already, so what shows that lies close together.
	ends []uint16 // by arc: its to
	seen []uint32 // by link: the last search that reached it
}

type node struct {
	firstArc, endArc int32
	via              int32 // the arc by which the last search that reached it came, or -1 where it began
	// shut has, by effort, the bit of every link whose arc is shut to that effort. Links may share a bit.
	shut [efforts]uint64
}

type arc struct {
	from, to uint16
	// shutTo is the number of efforts for which no mover can move. It may be too low, never too high: an arc is
	// taken to be open until a move along it falls short.
	shutTo effort
	// Its movers are movers[first:end]. They take turns, starting with next.
	first, next, end int32
}

// mover is a viewer on an arc.
type mover struct {
	viewer   int32
	toLink   uint16
	from, to uint8 // paths
}

func (n *sector) buildGraph() {
	g := &n.graph
	if g.built {
		return
	}
	g.built, g.anyShut, g.search = true, false, 0
	g.nodes, g.seen, g.arcs, g.ends = resize(g.nodes, len(n.links)), resize(g.seen, len(n.links)), g.arcs[:0], g.ends[:0]
	clear(g.seen)
	ends := n.listMovers()
	arcTo := make([]int32, len(n.links))
	var first int32
	for l, end := range ends {
		g.addArcs(uint16(l), first, end, arcTo)
		first = end
	}
}

// listMovers sorts all movers by the link that they can leave, and returns where each link's movers end.
func (n *sector) listMovers() []int32 {
	next := make([]int32, len(n.links))
	for i := range n.viewers {
		v := &n.viewers[i]
		for p := range v.paths {
			next[v.link[p]] += int32(v.paths - 1)
		}
	}
	var total int32
	for l, count := range next {
		next[l], total = total, total+count
	}
	movers := resize(n.graph.movers, int(total))
	for i := range n.viewers {
		v := &n.viewers[i]
		for from := range v.paths {
			at := next[v.link[from]]
			for to := range v.paths {
				if to != from {
					movers[at] = mover{int32(i), v.link[to], from, to}
					at++
				}
			}
			next[v.link[from]] = at
		}
	}
	n.graph.movers = movers
	return next
}

// addArcs groups one link's movers into arcs. arcTo is scratch space by link, all zero before and after.
func (g *graph) addArcs(from uint16, first, end int32, arcTo []int32) {
	g.scratch = append(g.scratch[:0], g.movers[first:end]...)
	firstArc := len(g.arcs)
	for _, m := range g.scratch {
		if arcTo[m.toLink] == 0 {
			g.arcs, g.ends = append(g.arcs, arc{from: from, to: m.toLink}), append(g.ends, m.toLink)
		}
		arcTo[m.toLink]++
	}
	arcs := g.arcs[firstArc:]
	for i := range arcs {
		a := &arcs[i]
		a.first, a.next, a.end = first, first, first+arcTo[a.to]
		arcTo[a.to], first = first, a.end
	}
	for _, m := range g.scratch {
		g.movers[arcTo[m.toLink]] = m
		arcTo[m.toLink]++
	}
	for _, a := range arcs {
		arcTo[a.to] = 0
	}
	g.nodes[from] = node{firstArc: int32(firstArc), endArc: int32(len(g.arcs))}
}

// between is the arc from one link to another. Some viewer must have a path to both.
func (g *graph) between(from, to uint16) *arc {
	i := g.nodes[from].firstArc
	for g.arcs[i].to != to {
		i++
	}
	return &g.arcs[i]
}

func bit(link uint16) uint64 { return 1 << (link % 64) }

// shut notes that nobody can move along the arc with effort e.
func (g *graph) shut(a *arc, e effort) {
	a.shutTo, g.anyShut = e+1, true
	g.nodes[a.from].note(a)
}

func (n *node) note(a *arc) {
	for e := range a.shutTo {
		n.shut[e] |= bit(a.to)
	}
}

// forgetShut takes all arcs to be open again, which is cheaper than reopening them after many changes.
func (g *graph) forgetShut() {
	if !g.anyShut {
		return
	}
	for i := range g.arcs {
		g.arcs[i].shutTo = 0
	}
	for i := range g.nodes {
		g.nodes[i].shut = [efforts]uint64{}
	}
	g.anyShut = false
}

// reopen opens the shut arcs along which the viewer can move, now that its shares have changed.
func (n *sector) reopen(v *viewer) {
	g := &n.graph
	if !g.anyShut {
		return
	}
	for from := range v.paths {
		shut := &g.nodes[v.link[from]].shut
		for to := uint8(0); shut[gentle] != 0 && to < v.paths; to++ {
			if target := bit(v.link[to]); shut[gentle]&target != 0 && to != from {
				hardest := effort(bits.OnesCount64(shut[firm]&target) + bits.OnesCount64(shut[strained]&target))
				if n.movable(v, from, to, hardest) > 0 {
					n.open(v, from, to)
				}
			}
		}
	}
}

// open opens one arc to the efforts with which the viewer can move along it.
func (n *sector) open(v *viewer, from, to uint8) {
	g := &n.graph
	a := g.between(v.link[from], v.link[to])
	for a.shutTo > 0 && n.movable(v, from, to, a.shutTo-1) > 0 {
		a.shutTo--
	}
	node := &g.nodes[a.from]
	node.shut = [efforts]uint64{}
	for i := node.firstArc; i < node.endArc; i++ {
		node.note(&g.arcs[i])
	}
}
