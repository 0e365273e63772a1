package main

import (
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// One link on a wire of 10 Gbit/s serves 200 real viewers, in other processes, at the top rung and over TLS. The figure
// is the video that they played, over all the link's CPU time. That includes the kernel's, and fetching from origins.
// A link sends from one thread, so more viewers would measure its overload.
func BenchmarkOneLink(b *testing.B) {
	s := &scenario.Scenario{
		Name: "one-link", DurationS: 40, Ladder: plan.Ladder{800, 4000, 12_000}, Controllers: 3, Origins: 2,
		Feeds: []scenario.Feed{{ID: "main", Kind: scenario.Live}, {ID: "bench", Kind: scenario.Live}},
		Links: []scenario.Link{{ID: "L0", Kbps: 10_000_000}},
	}
	for i := range 200 {
		s.Viewers = append(s.Viewers, scenario.Viewer{ID: i, Paths: scenario.Paths{"L0": 100_000}})
		s.Events = append(s.Events, scenario.Event{AtS: float64(i) / 150, Do: scenario.Watch, Viewer: i, Feed: s.Feeds[i%2].ID})
	}
	for b.Loop() {
		v, account := play(b, s, "--crowd-size", "50")
		gbits, cores := v.Measures["mean_gbit_s"], account.Cost(string(trust.Link)).CPUSeconds/s.DurationS
		b.ReportMetric(gbits, "Gbit/s")
		b.ReportMetric(gbits/cores, "Gbit/s/core")
	}
}
