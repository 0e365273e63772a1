package main

import (
	"encoding/json"
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/audience"
	"github.com/kestrel-fabric/kestrel/lab/drill"
	"github.com/kestrel-fabric/kestrel/lab/judge"
)

// wantAudience holds the venue's own report of a drill to within 1% of the records.
func wantAudience(t *testing.T, dir string) {
	run, err := judge.Load(dir)
	must(t, err)
	v := run.Judge()
	text, err := os.ReadFile(filepath.Join(dir, drill.AudienceFile))
	must(t, err)
	var r audience.Report
	must(t, json.Unmarshal(text, &r))
	var playedS, peak, logKbps float64
	for _, second := range v.Timeline() {
		playedS, peak = playedS+second.Watching-second.Waiting, max(peak, second.Watching)
	}
	for _, b := range r.Bitrates {
		logKbps += math.Log(float64(b.Kbps)) * b.Minutes / r.All.Minutes
	}
	for name, figures := range map[string][2]float64{
		"viewings": {float64(r.All.Viewings), v.Measures["viewings"]}, "seconds": {r.All.Minutes * 60, playedS},
		"peak": {float64(r.All.Peak), math.Ceil(peak - 1e-6)}, "bitrate": {math.Exp(logKbps), v.Measures["mean_bitrate_kbps"]},
	} {
		if t.Log(name, figures); !(math.Abs(figures[0]/figures[1]-1) <= 0.01) {
			t.Errorf("%s: the report has %v, and the records %v", name, figures[0], figures[1])
		}
	}
}
