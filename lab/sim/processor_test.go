package sim

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/judge"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// The links have too little processor time for even the lowest rung. Some fans are to wait, so that the others play.
func TestFansWhoWaitStallNobodyAndAllRecover(t *testing.T) {
	if knownbug.Fails(t, "N-supply-10", "had no picture") {
		return
	}
	squeezed(t, 1, 0.008, 0.006)
}

// squeezed gives each of two links so much of a core for a while.
func squeezed(t *testing.T, network uint64, shares ...float64) {
	const fans, fromS, settledS, toS, recoverS = 60, 6, 24, 34, 5
	s := &scenario.Scenario{
		DurationS: toS + 8, Ladder: plan.Ladder{800, 1400}, SizeFactors: []float64{1}, Origins: 2, Controllers: 3,
		Feeds: []scenario.Feed{{ID: "main", Kind: scenario.Live}},
		Links: []scenario.Link{{ID: "L0", Kbps: 50_000, DelayMs: 2}, {ID: "L1", Kbps: 50_000, DelayMs: 2}},
	}
	for i := range fans {
		s.Viewers = append(s.Viewers, scenario.Viewer{ID: i, Paths: scenario.Paths{"L0": 20_000, "L1": 20_000}})
		s.Events = append(s.Events, scenario.Event{AtS: float64(i) / fans, Do: scenario.Watch, Viewer: i, Feed: "main"})
	}
	for _, cores := range shares {
		t.Run(fmt.Sprint(cores, " cores"), func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			records := filepath.Join(dir, "records")
			err := errors.Join(os.Mkdir(records, 0o755), s.Save(filepath.Join(dir, "scenario.json.gz")))
			w := newWorld(s, network, storm{}, records)
			var epoch plan.Epoch
			w.at(fromS, func() { epoch, w.edges[0].cores, w.edges[1].cores = w.store.leader.last.ID.Epoch, cores, cores })
			w.at(toS, func() { w.edges[0].cores, w.edges[1].cores = 0, 0 })
			w.at(toS+recoverS, func() {
				for _, g := range w.store.leader.last.Grants {
					if id := w.store.leader.last.ID; g.Rung == 0 || id.Epoch != epoch {
						t.Errorf("the epoch was %d, and plan %v grants %+v", epoch, id, g)
						return
					}
				}
			})
			if err = errors.Join(err, w.run()); err != nil {
				t.Fatal(err)
			}
			run, err := judge.Load(dir)
			if err != nil {
				t.Fatal(err)
			}
			waiting := 0
			for _, gap := range run.Gaps(0.5) {
				if gap.FromS > settledS || gap.ToS > toS+recoverS {
					t.Errorf("viewer %d had no picture from %.1f s to %.1f s", gap.Viewer, gap.FromS, gap.ToS)
				}
				if gap.FromS < toS && gap.ToS > toS {
					waiting++
				}
			}
			if t.Log(waiting, "fans waited"); waiting == 0 || waiting > fans*7/8 {
				t.Fail()
			}
		})
	}
}
