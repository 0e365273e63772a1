package solver

const (
	// spreadSlots is how often each viewer's split is looked over.
	spreadSlots = 8
	// Loads are compared in thousandths of a link's capacity. A link over busyLoad hands load to a neighbour that has
	// unevenLoad less. Splits go back towards their ideal while that leaves half of this gap, so the two never fight.
	busyLoad, unevenLoad = 700, 100
)

// spread improves splits without changing a rung. It looks only at the viewers that are due, and acts only on
// clear faults, so that most splits stay as they were.
func (n *sector) spread() {
	for i := range n.viewers {
		if v := &n.viewers[i]; v.due && v.rung != none && v.paths > 1 {
			n.changes = n.changes[:0]
			n.respread(v)
		}
	}
}

func (n *sector) respread(v *viewer) {
	rate := n.rate[v.speed][v.rung]
	var ideal split
	v.ideal(&ideal, rate)
	for from := range v.paths {
		for to := range v.paths {
			if from == to {
				continue
			}
			amount := min(v.share[from]-ideal[from], ideal[to]-v.share[to])
			starved := v.share[to] < sliver(rate)
			pressed := v.share[from] > v.limit(from, gentle)+v.ceiling[from]/16
			switch {
			case amount > rate/32 && (starved || pressed):
				n.exchange(v, from, to, amount)
			case amount > rate/8 && n.load(v.link[to], amount) < max(busyLoad, n.load(v.link[from], -amount)+unevenLoad/2):
				n.move(v, from, to, n.fits(v, to, amount))
			default:
				n.even(v, from, to)
			}
		}
	}
}

// load is how full a link would be with more on it, in thousandths.
func (n *sector) load(link uint16, more kbps) int64 {
	l := &n.links[link]
	return (l.capacityKbps - l.roomKbps + int64(more)) * 1000 / max(l.capacityKbps, 1)
}

func (n *sector) move(v *viewer, from, to uint8, amount kbps) {
	n.add(v, from, -amount)
	n.add(v, to, amount)
	n.reopen(v)
}

// even moves some of the viewer's share from a busy link to a clearly quieter one.
func (n *sector) even(v *viewer, from, to uint8) {
	if n.links[v.link[to]].roomKbps == 0 {
		return
	}
	amount := min(n.movable(v, from, to, gentle), v.ceiling[to]/3-v.share[to])
	if amount <= n.rate[v.speed][v.rung]/8 {
		return
	}
	if left := n.load(v.link[from], -amount); left > busyLoad && left > n.load(v.link[to], amount)+unevenLoad {
		n.move(v, from, to, amount)
	}
}

// exchange moves up to amount between two of the viewer's paths. Where the link has no room, other viewers gently
// move the opposite way.
func (n *sector) exchange(v *viewer, from, to uint8, amount kbps) {
	got := n.fits(v, to, amount)
	if got < amount && !n.late.now() {
		n.buildGraph()
		// The viewer stands aside, or it could be picked to move against itself.
		share := v.share[to]
		v.share[to] = 0
		got += n.shift(n.graph.between(v.link[to], v.link[from]), amount-got, gentle)
		v.share[to] = share
	}
	n.move(v, from, to, got)
}
