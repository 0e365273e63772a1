package sim

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/judge"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// The links have too little processor time for even the lowest rung. Some fans are to wait, so that the others play.
func TestFansWhoWaitStallNobodyAndAllRecover(t *testing.T) {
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

// fullCores is what each edge of a ring of 180 fans takes while it has time to spare.
const fullCores = 0.04

func (w *world) giveEdges(cores float64) {
	for _, e := range w.edges {
		e.cores = cores
	}
}

// ringWithAGoal is that ring, in which four fans in five tap a replay from 16 s on.
func ringWithAGoal() *scenario.Scenario {
	s := ring(6, 180, 16_000, 30)
	for i := range 144 {
		s.Events = append(s.Events, scenario.Event{AtS: 16 + float64(i)/48, Do: scenario.Watch, Viewer: i, Feed: "goal"})
	}
	return s
}

func TestEdgesThatLoseHalfOfTheirProcessorTimeStallNobodyAtAGoal(t *testing.T) {
	t.Parallel()
	w, gaps := playJudged(t, ringWithAGoal(), 0.3, func(w *world) { w.at(12, func() { w.giveEdges(fullCores / 2) }) })
	if gaps = slices.DeleteFunc(gaps, func(g judge.Gap) bool { return g.ToS < 12 }); len(gaps) > 0 || !w.edges[0].worker.Governor.Thrifty() {
		t.Errorf("there were %d waits: %+v", len(gaps), gaps[:min(3, len(gaps))])
	}
}

// Its phones expect longer silences of it. Half of them reach no other link. The other edges then get the time to take them.
func TestAnEdgeThatHangsWhileItIsThriftyStallsNobody(t *testing.T) {
	t.Parallel()
	for _, atS := range []float64{18, 18.5, 19, 19.5} {
		_, gaps := playJudged(t, ring(6, 180, 16_000, 27), 0.2, func(w *world) {
			w.at(12, func() { w.giveEdges(fullCores * 0.6) })
			w.at(atS, func() {
				if w.giveEdges(0); !w.edges[1].worker.Governor.Thrifty() {
					t.Error("it is not thrifty")
				}
				w.edges[1].pause()
			})
		})
		if gaps = slices.DeleteFunc(gaps, func(g judge.Gap) bool { return g.ToS < atS }); len(gaps) > 0 {
			t.Errorf("a hang at %v s cost %d waits: %+v", atS, len(gaps), gaps[:min(3, len(gaps))])
		}
	}
}

// Links that gave rungs back too readily would be overloaded anew at the top of each climb.
//
//suite:test full
func TestALastingShortageOfProcessorTimeStallsNobodyOnceItHasBegun(t *testing.T) {
	t.Parallel()
	for _, share := range []float64{0.3, 0.4, 0.6} {
		t.Run(fmt.Sprint(share), func(t *testing.T) {
			t.Parallel()
			s := ring(6, 180, 16_000, 192)
			for i, f := range s.Feeds {
				if f.Segments > 0 {
					s.Feeds[i].Segments = 100 // the replay outlasts the evening
				}
			}
			w, gaps := playJudged(t, s, 0.1, func(w *world) { w.at(12, func() { w.giveEdges(fullCores * share) }) })
			if gaps = slices.DeleteFunc(gaps, func(g judge.Gap) bool { return g.ToS < 18 }); len(gaps) > 0 {
				t.Errorf("in three minutes there were %d waits: %+v", len(gaps), gaps[:min(3, len(gaps))])
			}
			if !w.edges[0].worker.Governor.Thrifty() {
				t.Error("it is not short")
			}
		})
	}
}
