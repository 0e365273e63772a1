package solver

// need is the rate that takes the viewer to its next rung.
func (n *sector) need(v *viewer) kbps {
	if v.rung == none {
		return n.rate[v.speed][0]
	}
	return n.rate[v.speed][v.rung+1] - n.rate[v.speed][v.rung]
}

// hopeful tells whether the viewer's next rung could fit, if every link that is not closed can be given room.
func (n *sector) hopeful(v *viewer, e effort) bool {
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
func (n *sector) raise(viewer int32, e effort) bool {
	v := &n.viewers[viewer]
	var more split
	if v.rung < v.kept {
		v.toward(&more, &v.wish, spare(n.rate[v.speed][v.kept]), n.need(v))
	} else {
		var ideal split
		v.ideal(&ideal, n.rate[v.speed][v.rung+1])
		v.toward(&more, &ideal, 0, n.need(v))
	}
	fits := true
	for p := range v.paths {
		fits = fits && n.fits(v, p, more[p]) == more[p]
	}
	if fits && !n.trial {
		for p := range v.paths {
			n.add(v, p, more[p])
		}
	} else if !n.hopeful(v, e) || !n.squeeze(viewer, &more, e) {
		return false
	}
	v.rung++
	n.reopen(v)
	return true
}

// squeeze adds the next rung's rate to a viewer whose links lack the room for the split that it would like. It takes
// what fits of that split, then other room on the viewer's own links, then room from further away.
func (n *sector) squeeze(viewer int32, liked *split, e effort) bool {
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
