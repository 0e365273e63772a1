package solver

import "slices"

// fetchRoom brings up to need of the nearest room towards the links of those paths of v that are under limit.
// It returns true if it is worth calling again, and false if there is none to bring. Every link that it looked at
// is then closed.
//
// Closing loses nobody a fair rung. These links cannot meet the demands made of them so far, so they are on the full
// side of the smallest cut, and a viewer whose fair rate reaches this rung can do without them.
func (n *sector) fetchRoom(v *viewer, limit *split, need kbps, e effort) bool {
	if n.late.now() {
		return false
	}
	n.buildGraph()
	g := &n.graph
	g.search++
	g.visited = g.visited[:0]
	var headroom kbps
	for p := range v.paths {
		if v.share[p] < limit[p] && n.links[v.link[p]].closedAt[e] == never {
			g.visit(v.link[p], -1)
			headroom += limit[p] - v.share[p]
		}
	}
	found, ok := n.nearestRoom(e)
	if !ok && e == strained && n.shutFalseArcs() {
		return true
	}
	if !ok {
		for _, l := range g.visited {
			for lesser := range e + 1 {
				n.links[l].closedAt[lesser] = v.rung + 1
			}
		}
		return false
	}
	amount := kbps(min(int64(min(need, headroom)), n.links[found].roomKbps))
	for via := g.nodes[found].via; via >= 0 && amount > 0; via = g.nodes[g.arcs[via].from].via {
		amount = n.shift(&g.arcs[via], amount, e)
	}
	return true
}

func (g *graph) visit(link uint16, via int32) {
	g.seen[link], g.nodes[link].via = g.search, via
	g.visited = append(g.visited, link)
}

// nearestRoom searches, breadth first from the visited links, for a link with room.
func (n *sector) nearestRoom(e effort) (link uint16, ok bool) {
	g := &n.graph
	seen, search := g.seen, g.search
	for next := 0; next < len(g.visited); next++ {
		from := &g.nodes[g.visited[next]]
		for i, to := range g.ends[from.firstArc:from.endArc] {
			via := from.firstArc + int32(i)
			if seen[to] == search || g.arcs[via].shutTo > e || n.links[to].closedAt[e] != never {
				continue
			}
			g.visit(to, via)
			if n.links[to].roomKbps > 0 {
				return to, true
			}
		}
	}
	return 0, false
}

// shutFalseArcs shuts the arcs that the last search wrongly took to be open, and tells whether there were any.
// Behind such an arc may lie a link that is exactly full, but short of nothing.
func (n *sector) shutFalseArcs() (found bool) {
	g := &n.graph
	for _, l := range g.visited {
		via := g.nodes[l].via
		if via < 0 {
			continue
		}
		a := &g.arcs[via]
		canMove := func(m mover) bool { return n.movable(&n.viewers[m.viewer], m.from, m.to, strained) > 0 }
		if !slices.ContainsFunc(g.movers[a.first:a.end], canMove) {
			g.shut(a, strained)
			found = true
		}
	}
	return found
}

// shift moves up to amount of load along an arc, and returns how much it moved. If that is less, the arc is shut.
// The link at the arc's end must have room for amount.
func (n *sector) shift(a *arc, amount kbps, e effort) kbps {
	left := amount
	for try := a.shutTo; try <= e && left > 0; try++ {
		for turns := a.end - a.first; turns > 0 && left > 0; turns-- {
			m := n.graph.movers[a.next]
			v := &n.viewers[m.viewer]
			moved := min(left, n.movable(v, m.from, m.to, try))
			if moved > 0 {
				n.try(m.viewer, m.from, -moved)
				n.try(m.viewer, m.to, moved)
				n.reopen(v)
				left -= moved
			}
			if left == 0 {
				break // the same viewer moves next time, so that few splits change
			}
			if a.next++; a.next == a.end {
				a.next = a.first
			}
		}
		if left > 0 {
			n.graph.shut(a, try)
		}
	}
	return amount - left
}
