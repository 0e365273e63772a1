package judge

import (
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"

	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// leaveOutHostile keeps the viewings of the honest fans alone. The optimum has been solved by now, with a place in it
// for every seat, and the honest fans' part of its bound is taken to be their part of the time watched.
func (v *Verdict) leaveOutHostile() {
	v.viewings = slices.DeleteFunc(v.viewings, v.hostile)
	allS := v.viewedS
	v.viewedS = 0
	for _, w := range v.viewings {
		v.viewedS += w.EndS - w.TapS
	}
	for i := range v.optima {
		v.optima[i].bound *= over(v.viewedS, allS)
	}
}

func (v *Verdict) hostile(w viewing) bool { return scenario.IsHostile(w.Viewer, v.run.hostilePercent) }

// The most that hostile phones may cost the honest fans.
const mostWaitS, mostBitrateLost = 0.5, 0.05

// CompareHonest judges the same fans in this run, which had hostile phones, and in one of the same scenario that had
// none. It prints both, and fails if the hostile phones cost them too much.
func (r *Run) CompareHonest(w io.Writer, honest *Run) error {
	switch {
	case r.hostilePercent == 0 || honest.hostilePercent != 0:
		return errors.New("the first run must have hostile phones, and the second none")
	case !reflect.DeepEqual(r.Scenario.Viewers, honest.Scenario.Viewers) || !reflect.DeepEqual(r.Scenario.Events, honest.Scenario.Events):
		return errors.New("the runs are of different scenarios")
	}
	sameFans := *honest
	sameFans.hostilePercent = r.hostilePercent
	with, without := r.Judge().Measures, sameFans.Judge().Measures
	fmt.Fprintf(w, "%-22s %10s %10s\n", "The same fans, among", "honest", "hostile")
	for _, name := range []string{"viewings", "wait_p50_s", "wait_p99_s", "wait_p999_s", "long_stalls", "mean_bitrate_kbps", "quality"} {
		fmt.Fprintf(w, "%-22s %10.5g %10.5g\n", name, without[name], with[name])
	}
	kept := over(with["mean_bitrate_kbps"], without["mean_bitrate_kbps"])
	fmt.Fprintf(w, "\nWith %g%% of the phones hostile, the slowest 1%% waited %.3f s, at %.1f%% of the bitrate.\n", r.hostilePercent, with["wait_p99_s"], 100*kept)
	if with["wait_p99_s"] >= mostWaitS || kept < 1-mostBitrateLost {
		return fmt.Errorf("they must wait under %g s, and lose at most %g%% of their bitrate", mostWaitS, 100*mostBitrateLost)
	}
	return nil
}
