package topology

import (
	"cmp"
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// Order lists the links that anybody reaches so that each run of the list is a compact part of the venue, whatever their numbers.
//
// It sweeps the venue breadth first. Where the front falls apart, as it does in a bowl once it spans the tiers, it goes on with the
// largest piece and leaves the others for later. So it goes round a bowl one way, and a run has two borders and not four.
func (c *Crowd) Order() []plan.LinkID {
	order, placed := make([]plan.LinkID, 0, len(c.reached)), make([]bool, len(c.links))
	later := slices.SortedFunc(slices.Values(c.reached), func(a, b plan.LinkID) int { return cmp.Compare(c.Viewers(a), c.Viewers(b)) })
	seen := make([]int, len(c.links))
	for len(later) > 0 {
		front := slices.Clone(later[len(later)-1:])
		if later = later[:len(later)-1]; placed[front[0]] {
			continue
		}
		for len(front) > 0 {
			for _, link := range front {
				order, placed[link] = append(order, link), true
			}
			pieces := c.piecesBeyond(front, placed, seen, 2*len(order))
			front = nil
			for _, piece := range pieces {
				if len(piece) > len(front) {
					front, piece = piece, front
				}
				later = append(later, piece...)
			}
		}
	}
	return order
}

// piecesBeyond finds the next front. Two of its links are in one piece if they are neighbours, or share one that has not been placed.
// It marks the front's links in seen with mark, and those that it has been through with one more.
func (c *Crowd) piecesBeyond(front []plan.LinkID, placed []bool, seen []int, mark int) (pieces [][]plan.LinkID) {
	var next []plan.LinkID
	for _, link := range front {
		for _, n := range c.Neighbours(link) {
			if !placed[n.Link] && seen[n.Link] != mark {
				next, seen[n.Link] = append(next, n.Link), mark
			}
		}
	}
	var gather func(link plan.LinkID, piece []plan.LinkID) []plan.LinkID
	gather = func(link plan.LinkID, piece []plan.LinkID) []plan.LinkID {
		inFront := seen[link] == mark
		if seen[link] = mark + 1; inFront {
			piece = append(piece, link)
		}
		for _, n := range c.Neighbours(link) {
			if seen[n.Link] == mark || inFront && seen[n.Link] < mark && !placed[n.Link] {
				piece = gather(n.Link, piece)
			}
		}
		return piece
	}
	for _, link := range next {
		if seen[link] == mark {
			pieces = append(pieces, gather(link, nil))
		}
	}
	return pieces
}
