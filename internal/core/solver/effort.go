package solver

// effort is how far a split may be bent to make room for someone else. Each effort is tried only where the one before
// it has failed.
type effort uint8

const (
	// gentle leaves a spare share on every path, and loads none past half of its ceiling.
	gentle effort = iota
	// firm leaves a piece of each segment on two of the paths, and a sixteenth of each ceiling.
	firm
	// strained respects only the ceilings. It is used for a fair rung, and never for an odd one.
	strained
	efforts
)

// spare is a share that keeps a path warm and measured: a few pieces of each segment.
func spare(rate kbps) kbps { return rate / 12 }

// sliver is the least share that still comes to a piece of each segment.
func sliver(rate kbps) kbps { return rate / 28 }

// limit is the most that a move may load path p to.
func (v *viewer) limit(p uint8, e effort) kbps {
	switch e {
	case gentle:
		return v.ceiling[p] / 2
	case firm:
		return v.ceiling[p] - v.ceiling[p]/16
	default:
		return v.ceiling[p]
	}
}

// movable is how much of the viewer's share may go from one of its paths to another. It may be negative.
func (n *sector) movable(v *viewer, from, to uint8, e effort) kbps {
	amount, rate := v.share[from], n.rate[v.speed][max(v.rung, v.kept, 0)]
	switch {
	case e == gentle:
		amount -= spare(rate)
	case e == firm && !v.parallelWithout(from, sliver(rate)):
		amount -= sliver(rate)
	}
	return min(amount, v.limit(to, e)-v.share[to])
}

// parallelWithout tells whether two paths other than p carry least or more.
func (v *viewer) parallelWithout(p uint8, least kbps) bool {
	inUse := 0
	for other := range v.paths {
		if other != p && v.share[other] >= least {
			inUse++
		}
	}
	return inUse >= 2
}
