package edge

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// Dealt collects the grants that an edge's links have derived from one plan, for the records.
type Dealt struct{ all []dealt }

type dealt struct {
	plan.Grant
	heardAt time.Duration
}

// Add takes those of a worker that has just obeyed.
func (d *Dealt) Add(w *Worker) {
	for _, l := range w.links {
		for g, heardAt := range l.Dealt {
			d.all = append(d.all, dealt{g, heardAt})
		}
	}
}

// Grants is sorted by viewer. One who has lately reported on two links has the shares of both, and the rung of the link that heard it last.
func (d *Dealt) Grants() (grants []plan.Grant) {
	slices.SortStableFunc(d.all, func(a, b dealt) int {
		return cmp.Or(cmp.Compare(a.Viewer, b.Viewer), cmp.Compare(b.heardAt, a.heardAt))
	})
	for _, g := range d.all {
		if last := len(grants) - 1; last >= 0 && grants[last].Viewer == g.Viewer {
			grants[last].Split = slices.Concat(grants[last].Split, g.Split)
		} else {
			grants = append(grants, g.Grant)
		}
	}
	return grants
}
