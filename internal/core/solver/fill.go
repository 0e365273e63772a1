package solver

import "slices"

// queues are lists of viewers, each in the order of their claims.
type queues struct {
	holders  []int32 // who had the lowest rung
	climbers []int32 // who did not hold the rung being filled, or whose turn is over
	refused  []int32 // for whom no room was found gently
}

// fill hands out the rungs, lowest first.
func (n *sector) fill(top rung) {
	n.fillLowest()
	for r := rung(1); r <= top; r++ {
		if wanted := n.fillRung(r); !wanted {
			break
		}
	}
	for i := range n.viewers {
		v := &n.viewers[i]
		if v.base = v.rung; v.rung > 0 && n.isOdd(v, v.rung) {
			v.base--
		}
	}
}

// fillLowest places everyone's lowest rung. Under overload those who are watching come before those who are not, and
// within each, those who had a grant before those who had none.
func (n *sector) fillLowest() {
	defer n.release()
	var absent []int32
	for _, watching := range []bool{true, false} {
		holders, newcomers := n.queues.holders[:0], n.queues.climbers[:0]
		for i := range n.viewers {
			switch v := &n.viewers[i]; {
			case n.lodgers[i]:
			case watching && v.stage == away && v.top == none:
				absent = append(absent, int32(i))
			case (v.stage != starting) != watching || v.top == none:
			case v.kept == none:
				newcomers = append(newcomers, int32(i))
			default:
				holders = append(holders, int32(i))
			}
		}
		n.offerHolders(holders)
		if n.insist(0); watching {
			newcomers = n.readmit(newcomers)
			n.reserve(absent)
		}
		for _, i := range newcomers {
			n.offer(i)
		}
		if n.insist(0); watching {
			n.reserveAwaited()
		}
		n.queues.holders, n.queues.climbers = holders, newcomers
	}
	if slices.ContainsFunc(n.links, func(l link) bool { return l.drained }) || slices.Contains(n.lodgers, true) {
		n.evacuate()
	}
}

// fillRung raises to r all that it can of those on the rung below, and tells whether anyone wanted it.
func (n *sector) fillRung(r rung) (wanted bool) {
	for i := range n.links {
		closedAt := &n.links[i].closedAt
		closedAt[gentle], closedAt[firm] = closedAt[strained], closedAt[strained]
	}
	n.graph.forgetShut()
	climbers := n.queues.climbers[:0]
	for i := range n.viewers {
		v := &n.viewers[i]
		if v.rung != r-1 || v.top < r {
			continue
		}
		wanted = true
		if v.kept > r || v.kept == r && int32(i) < n.resting {
			n.offer(int32(i))
		} else {
			climbers = append(climbers, int32(i))
		}
	}
	for _, i := range climbers {
		n.offer(i)
	}
	n.insist(r)
	n.queues.climbers = climbers
	return wanted
}

// offer raises a viewer by one rung if that can be done gently, and otherwise leaves it for insist.
func (n *sector) offer(viewer int32) {
	if !n.step(viewer, gentle) {
		n.queues.refused = append(n.queues.refused, viewer)
	}
}

// insist gives the refused viewers the room that no gentle move could reach. It comes last, so that splits are
// strained only where room would otherwise go unused or to a higher rung.
func (n *sector) insist(r rung) {
	refused := slices.DeleteFunc(n.queues.refused, func(i int32) bool { return n.step(i, firm) })
	if r > 0 {
		refused = n.owed(refused)
	}
	for _, i := range refused {
		n.step(i, strained)
	}
	n.queues.refused = refused[:0]
}

// owed picks out the viewers for whom the next rung is not an odd one. To learn that, it strains all that it can,
// sees which links close nonetheless, and takes every move back.
func (n *sector) owed(viewers []int32) []int32 {
	n.changes, n.trial = n.changes[:0], true
	raised := slices.DeleteFunc(viewers, func(i int32) bool {
		v := &n.viewers[i]
		return !n.hopeful(v, strained) || !n.mayStep(v) || !n.raise(i, strained)
	})
	n.trial = false
	for _, i := range raised {
		n.viewers[i].rung--
	}
	n.undo(0)
	n.graph.forgetShut()
	return slices.DeleteFunc(raised, func(i int32) bool { return n.isOdd(&n.viewers[i], n.viewers[i].rung+1) })
}

// isOdd tells whether, to have rung r, the viewer must lean on links that could not give r to everyone.
func (n *sector) isOdd(v *viewer, r rung) bool {
	var elsewhere kbps
	for p := range v.paths {
		if n.links[v.link[p]].closedAt[strained] > r {
			elsewhere += v.ceiling[p]
		}
	}
	return elsewhere < n.rate[v.speed][r]
}

// step is a raise within the pace of climbing.
func (n *sector) step(viewer int32, e effort) bool {
	v := &n.viewers[viewer]
	if v.rung < v.kept {
		return n.raise(viewer, e)
	}
	before := v.share
	if !n.hopeful(v, e) || !n.mayStep(v) || !n.raise(viewer, e) {
		return false
	}
	if v.stage == paced {
		n.climbed(v, before)
	}
	return true
}
