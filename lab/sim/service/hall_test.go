package service

import (
	"cmp"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/judge"
	"github.com/kestrel-fabric/kestrel/lab/rig"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
	"github.com/kestrel-fabric/kestrel/lab/sim"
)

// hall is an evening with one camera, which every fan watches throughout.
type hall struct{ *scenario.Scenario }

func newHall(durationS float64, links ...scenario.Link) hall {
	return hall{&scenario.Scenario{
		Name: "hall", DurationS: durationS, Ladder: plan.Ladder{800, 1400, 2400, 4000, 7000, 12000}, SizeFactors: []float64{1, 0.9, 1.1, 0.95, 1.05},
		Controllers: 3, Origins: 2, Feeds: []scenario.Feed{{ID: "main", Kind: scenario.Live}}, Links: links,
	}}
}

// seat adds a fan, whose phone reads its signal by some factor, and returns its id.
func (h hall) seat(paths scenario.Paths, signalFactor float64) int {
	id := len(h.Viewers)
	h.Viewers = append(h.Viewers, scenario.Viewer{ID: id, Paths: paths, SignalFactor: &signalFactor})
	h.add(scenario.Event{AtS: 0.5 + float64(id)/25, Do: scenario.Watch, Viewer: id, Feed: "main"})
	return id
}

func (h hall) add(e scenario.Event) {
	h.Events = append(h.Events, e)
	slices.SortStableFunc(h.Events, func(a, b scenario.Event) int { return cmp.Compare(a.AtS, b.AtS) })
}

// play simulates the evening on the network of a seed.
func (h hall) play(t *testing.T, seed uint64) *judge.Verdict {
	t.Helper()
	dir := t.TempDir()
	rig.Must(t, os.Mkdir(filepath.Join(dir, "records"), 0o700))
	rig.Must(t, h.Save(filepath.Join(dir, "scenario.json.gz")))
	rig.Must(t, sim.Run(h.Scenario, seed, filepath.Join(dir, "records")))
	run, err := judge.Load(dir)
	rig.Must(t, err)
	return run.Judge()
}

// holds plays the evening, fails the test for each breach, and returns the measures.
func (h hall) holds(t *testing.T, seed uint64) map[string]float64 {
	t.Helper()
	verdict := h.play(t, seed)
	for _, promise := range verdict.Promises {
		for _, breach := range promise.Breaches {
			t.Errorf("network %d: %q failed %d times, as with %.110s", seed, breach.Rule, breach.Count, breach.Examples[0])
		}
	}
	t.Logf("covered wait p99 %.2f s, quality %.3f", verdict.Measures["covered_wait_p99_s"], verdict.Measures["quality"])
	return verdict.Measures
}
