package solver

import (
	"slices"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
)

// wantPlacesBack has a link of ten places. Three of its watchers are not heard from slot 20 to 40, as at an edge that is cut off, while five others wait.
func wantPlacesBack(t *testing.T, newLeaderAt uint64) {
	var reports []plan.Report
	for id := range plan.ViewerID(15) {
		reports = append(reports, plan.Report{Viewer: id, Phase: plan.Starting, Paths: []plan.Path{{MeasuredKbps: 20_000}}})
	}
	ladder, links := plan.Ladder{1000}, []plan.Status{{BookableKbps: 10_900, Movable: true}}
	s, p := New(ladder), plan.Plan{}
	for slot := uint64(1); slot <= 45; slot++ {
		heard := reports
		if slot < 10 {
			heard = reports[:10]
		} else if slot >= 20 && slot < 40 {
			heard = reports[3:]
		}
		if slot == newLeaderAt {
			s = New(ladder)
		}
		p = s.Next(plan.ID{Epoch: 1, Slot: slot}, heard, links, p)
		for _, g := range p.Grants {
			if !g.Waiting {
				reports[g.Viewer].Phase = plan.Playing
			}
		}
	}
	if slices.ContainsFunc(p.Grants[:10], func(g plan.Grant) bool { return g.Waiting }) {
		t.Errorf("with a new leader at %d, a watcher waits: %+v", newLeaderAt, p.Grants)
	}
}

func TestWatchersWhoWereNotHeardGetTheirPlacesBack(t *testing.T) {
	wantPlacesBack(t, 0)
	wantPlacesBack(t, 20)
}

func TestWatchersWhoWereNotHeardOutlastAChangeOfLeader(t *testing.T) {
	if !knownbug.Fails(t, "T42-1", "a watcher waits") {
		wantPlacesBack(t, 30)
	}
}
