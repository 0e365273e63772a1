package controller

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// parts gives, for each link, the positions in a plan of the grants that it is sent.
type parts [][]int32

func (ps parts) of(link plan.LinkID) []int32 {
	if int(link) < len(ps) {
		return ps[link]
	}
	return nil
}

// divide gives a viewer's grant to every link among its paths, share or no share, so that any one of them can tell it.
// Both the plan and the reports that it was made from are sorted by viewer.
func divide(p plan.Plan, reports []plan.Report) (ps parts) {
	for i, g := range p.Grants {
		for len(reports) > 0 && reports[0].Viewer < g.Viewer {
			reports = reports[1:]
		}
		if len(reports) == 0 {
			break
		}
		for _, path := range reports[0].Paths {
			if g.Waiting && path.State == plan.Down { // a link turns newcomers away while it has viewers who wait
				continue
			}
			if missing := int(path.Link) + 1 - len(ps); missing > 0 {
				ps = append(ps, make(parts, missing)...)
			}
			if mine := ps[path.Link]; len(mine) == 0 || mine[len(mine)-1] != int32(i) { // a phone may list a link twice
				ps[path.Link] = append(mine, int32(i))
			}
		}
	}
	return ps
}

// part is what one link is yet to be sent.
type part struct {
	plan      plan.Plan
	signature string
	grants    []int32
	born      time.Duration // on the link's clock
	drain     bool
}

// gather appends the part's grants to scratch.
func (p part) gather(scratch []plan.Grant) []plan.Grant {
	scratch = slices.Grow(scratch, len(p.grants))
	for _, i := range p.grants {
		scratch = append(scratch, p.plan.Grants[i])
	}
	return scratch
}
