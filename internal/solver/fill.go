package solver

import "slices"

// queues are lists of viewers, each in the order of their claims.
type queues struct {
	climbers []int32 // who did not hold the rung being filled, or whose turn is over
	refused  []int32 // for whom no room was found gently
}

// fill hands out the rungs, lowest first.
func (s *Solver) fill() {
	s.fillLowest()
	for r := rung(1); r <= rung(s.ladder.Top()) && s.fillRung(r); r++ {
	}
}

// fillLowest places everyone's lowest rung. Under overload those who are watching come before those who are not, and
// within each, those who had a grant before those who had none.
func (s *Solver) fillLowest() {
	for _, playing := range []bool{true, false} {
		newcomers := s.queues.climbers[:0]
		for i := range s.viewers {
			switch v := &s.viewers[i]; {
			case v.playing != playing || v.top == none:
			case v.kept == none:
				newcomers = append(newcomers, int32(i))
			default:
				s.offer(int32(i))
			}
		}
		s.insist(0)
		for _, i := range newcomers {
			s.offer(i)
		}
		s.insist(0)
		s.queues.climbers = newcomers
	}
}

// fillRung raises to r all that it can of those on the rung below, and tells whether anyone wanted it.
func (s *Solver) fillRung(r rung) (wanted bool) {
	for i := range s.links {
		closedAt := &s.links[i].closedAt
		closedAt[gentle], closedAt[firm] = closedAt[strained], closedAt[strained]
	}
	s.graph.forgetShut()
	climbers := s.queues.climbers[:0]
	for i := range s.viewers {
		v := &s.viewers[i]
		if v.rung != r-1 || v.top < r {
			continue
		}
		wanted = true
		if v.kept > r || v.kept == r && int32(i) < s.wheel.resting {
			s.offer(int32(i))
		} else {
			climbers = append(climbers, int32(i))
		}
	}
	for _, i := range climbers {
		s.offer(i)
	}
	s.insist(r)
	s.queues.climbers = climbers
	return wanted
}

// offer raises a viewer by one rung if that can be done gently, and otherwise leaves it for insist.
func (s *Solver) offer(viewer int32) {
	if !s.step(viewer, gentle) {
		s.queues.refused = append(s.queues.refused, viewer)
	}
}

// insist gives the refused viewers the room that no gentle move could reach. It comes last, so that splits are
// strained only where room would otherwise go unused or to a higher rung.
func (s *Solver) insist(r rung) {
	refused := slices.DeleteFunc(s.queues.refused, func(i int32) bool { return s.step(i, firm) })
	if r > 0 {
		refused = s.owed(refused)
	}
	for _, i := range refused {
		s.step(i, strained)
	}
	s.queues.refused = refused[:0]
}

// owed picks out the viewers for whom the next rung is not an odd one. To learn that, it strains all that it can,
// sees which links close nonetheless, and takes every move back.
func (n *network) owed(viewers []int32) []int32 {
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
func (n *network) isOdd(v *viewer, r rung) bool {
	var elsewhere kbps
	for p := range v.paths {
		if n.links[v.link[p]].closedAt[strained] > r {
			elsewhere += v.ceiling[p]
		}
	}
	return elsewhere < n.rate[r]
}

// step is a raise within the pace of climbing.
func (n *network) step(viewer int32, e effort) bool {
	v := &n.viewers[viewer]
	if v.rung < v.kept {
		return n.raise(viewer, e)
	}
	before := v.share
	if !n.hopeful(v, e) || !n.mayStep(v) || !n.raise(viewer, e) {
		return false
	}
	if v.paced {
		n.climbed(v, before)
	}
	return true
}

// need is the rate that takes the viewer to its next rung.
func (n *network) need(v *viewer) kbps {
	if v.rung == none {
		return n.rate[0]
	}
	return n.rate[v.rung+1] - n.rate[v.rung]
}

// hopeful tells whether the viewer's next rung could fit, if every link that is not closed can be given room.
func (n *network) hopeful(v *viewer, e effort) bool {
	var most kbps
	for p := range v.paths {
		headroom := v.ceiling[p] - v.share[p]
		if n.links[v.link[p]].closedAt[e] != never {
			headroom = n.fits(v, p, headroom)
		}
		most += headroom
	}
	return most >= n.need(v)
}

// raise gives the viewer its next rung, or changes no share and returns false.
func (n *network) raise(viewer int32, e effort) bool {
	v := &n.viewers[viewer]
	var more split
	if v.rung < v.kept {
		more = v.toward(&v.wish, spare(n.rate[v.kept]), n.need(v))
	} else {
		ideal := v.ideal(n.rate[v.rung+1])
		more = v.toward(&ideal, 0, n.need(v))
	}
	fits := true
	for p := range v.paths {
		fits = fits && n.fits(v, p, more[p]) == more[p]
	}
	if fits && !n.trial {
		for p := range v.paths {
			n.add(v, p, more[p])
		}
	} else if !n.hopeful(v, e) || !n.squeeze(viewer, more, e) {
		return false
	}
	v.rung++
	n.reopen(v)
	return true
}

// squeeze adds the next rung's rate to a viewer whose links lack the room for the split that it would like. It takes
// what fits of that split, then other room on the viewer's own links, then room from further away.
func (n *network) squeeze(viewer int32, liked split, e effort) bool {
	v := &n.viewers[viewer]
	if !n.trial {
		n.changes = n.changes[:0]
	}
	mark := len(n.changes)
	need := n.need(v)
	var limit split
	for p := range v.paths {
		limit[p] = max(v.limit(p, e), v.share[p]+liked[p])
		amount := n.fits(v, p, liked[p])
		n.try(viewer, p, amount)
		need -= amount
	}
	for {
		for p := range v.paths {
			if amount := n.fits(v, p, min(need, limit[p]-v.share[p])); amount > 0 {
				n.try(viewer, p, amount)
				need -= amount
			}
		}
		if need == 0 {
			return true
		}
		if !n.fetchRoom(v, &limit, need, e) {
			for _, c := range n.undo(mark) {
				n.reopen(&n.viewers[c.viewer])
			}
			return false
		}
	}
}
