package judge

import (
	"fmt"
	"math"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/record"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

func (v *Verdict) measureWaits() {
	var waits, coveredWaits, starts []float64
	var longStarts, longStalls, steadyWaits int
	var stalledS, longestS float64
	for i := range v.viewings {
		w := &v.viewings[i]
		waits, starts = append(waits, w.waitS()), append(starts, w.startUp().seconds())
		if v.covered(w.Viewer, w.TapS, w.EndS) {
			coveredWaits = append(coveredWaits, w.waitS())
		}
		stalledS += w.stalledS
		for _, g := range w.stalls() {
			longestS = max(longestS, g.seconds())
		}

		covered := func(t float64) bool { return v.covered(w.Viewer, t, t) }
		if afterASecond := (gap{from: w.startUp().from + 1, to: w.startUp().to}); afterASecond.longestWhile(covered) > 1 {
			longStarts++
		}
		longStalls += len(longWaits(w.stalls(), covered))
		for _, g := range longWaits(w.gaps, func(t float64) bool { return covered(t) && v.steady(w.Viewer, t) }) {
			steadyWaits++
			v.require(false, service, "no steady wait is over 1 s",
				func() string { return fmt.Sprintf("viewer %d waited from %.2f s to %.2f s", w.Viewer, g.from, g.to) })
		}
	}
	v.Measures["viewings"] = float64(len(waits))
	v.Measures["wait_p50_s"] = quantile(waits, 0.5)
	v.Measures["wait_p99_s"] = quantile(waits, 0.99)
	v.Measures["wait_p999_s"] = quantile(waits, 0.999)
	v.Measures["covered_wait_p99_s"] = quantile(coveredWaits, 0.99)
	v.Measures["start_p99_s"] = quantile(starts, 0.99)
	v.Measures["stall_share"] = over(stalledS, v.viewedS)
	v.Measures["stall_max_s"] = longestS
	v.Measures["long_starts"] = float64(longStarts)
	v.Measures["long_stalls"] = float64(longStalls)
	v.Measures["long_stalls_steady"] = float64(steadyWaits)
	v.measureStruck()
	v.measureFlow()
}

// measureStruck keeps a large hall from hiding a fault. It is the worst, over the faults of links and edges, of the slowest 1% of the
// covered viewings that met the fault's first seconds.
func (v *Verdict) measureStruck() {
	const firstS = 5
	worst := 0.0
	for _, fault := range v.s.Faults() {
		e := &v.s.Events[fault]
		var waits []float64
		for i := range v.viewings {
			switch w := &v.viewings[i]; {
			case w.EndS <= e.AtS || w.TapS >= e.AtS+firstS || !v.concerns(e.Node, w.Viewer, e.AtS):
			case v.covered(w.Viewer, w.TapS, w.EndS):
				waits = append(waits, w.waitS())
			case e.Do == scenario.Rate && v.isRadio(e.Node): // nobody on a dead radio stays covered
				var coveredS float64
				for _, g := range w.gaps {
					coveredS += g.longestWhile(func(t float64) bool { return v.covered(w.Viewer, t, t) })
				}
				waits = append(waits, coveredS)
			}
		}
		worst = max(worst, quantile(waits, 0.99))
	}
	v.Measures["struck_wait_p99_s"] = worst
}

// measureFlow measures how smooth and how late the viewings were.
func (v *Verdict) measureFlow() {
	var delays []float64
	var skippedS, switches, settledS float64
	for _, w := range v.viewings {
		skippedS += w.skippedS
		settledS += max(0, w.EndS-w.TapS-settleS)
		for i, g := range w.segments {
			if w.Feed.Kind == scenario.Live && !w.Rewound {
				delays = append(delays, g.playedAt(0)-v.filmed(g.feedSeq())-g.SkipMs/1000)
			}
			if i > 0 && g.Rung != w.segments[i-1].Rung && g.playedAt(0) > w.TapS+settleS {
				switches++
			}
		}
	}
	v.Measures["live_delay_p50_s"] = quantile(delays, 0.5)
	v.Measures["live_delay_p99_s"] = quantile(delays, 0.99)
	v.Measures["skipped_segments"] = skippedS / segmentS
	v.Measures["switches_per_min"] = over(switches*60, settledS)
}

// fairRung is the viewer's lowest fair rung in the time before t that a steady moment looks back on, or -1.
func (v *Verdict) fairRung(viewer int, t float64) plan.Rung {
	fair := v.s.Ladder.Top()
	optima := v.optimaAround(t-settleS+1, t)
	for i := range optima {
		fair = min(fair, plan.Rung(optima[i].fair[viewer]))
	}
	return fair
}

// playedUtility is the utility of all that played, times the seconds for which it did.
func (v *Verdict) playedUtility() (sum float64) {
	for i := range v.viewings {
		w := &v.viewings[i]
		for j, g := range w.segments {
			for from, to := range w.playing(j) {
				sum += v.utility[g.Rung] * (to - from)
			}
		}
	}
	return sum
}

func (v *Verdict) measureQuality() {
	type fan struct{ surplus, segments float64 }
	fans := make([]fan, len(v.s.Viewers))
	var atFair, twoUnder, needless tally
	for w, g := range v.played {
		if t := g.Requested; !v.steady(w.Viewer, t) || !v.covered(w.Viewer, t, t) || !v.controllersSettled(t) {
			continue
		}
		fair := v.fairRung(w.Viewer, g.Requested)
		atFair.add(g.Rung >= fair)
		least := fair - 1
		if g.Rung < least {
			least = min(least, v.fittingRung(w.Viewer, g.Requested))
		}
		twoUnder.add(g.Rung < fair-1)
		needless.add(g.Rung < least)
		v.require(g.Rung >= least || v.s.Viewers[w.Viewer].Unlocated, service, "no steady viewer is two rungs under its fair one",
			func() string { return fmt.Sprintf("%v; its fair rung is %d, and rung %d fits", g, fair, least) })
		fans[w.Viewer].surplus += v.utility[g.Rung] - v.utility[max(fair, 0)]
		fans[w.Viewer].segments++
	}
	played, bound := v.playedUtility(), 0.0
	for second, o := range v.optima {
		bound += o.bound * min(1, v.s.DurationS-float64(second))
	}
	var fanQuality []float64
	for _, f := range fans {
		if f.segments >= 5 { // fewer say little about a fan's evening
			fanQuality = append(fanQuality, math.Exp(f.surplus/f.segments))
		}
	}
	v.Measures["quality"] = math.Exp(over(played-bound, v.viewedS))
	v.Measures["mean_bitrate_kbps"] = float64(v.s.Ladder[0]) * math.Exp(over(played, v.viewedS))
	v.Measures["fan_quality_p1"] = quantile(fanQuality, 0.01)
	v.Measures["at_fair"] = atFair.share()
	v.Measures["two_under_fair"] = float64(twoUnder.so)
	v.Measures["two_under_needlessly"] = float64(needless.so)
	v.Measures["steady_share"] = over(float64(atFair.all), v.Measures["segments"])
}

// measureCost sums the edges' processor time and finds the largest one's memory, if the runner wrote them down.
func (v *Verdict) measureCost() {
	var cpuS, untilS float64
	var peakBytes int64
	for _, u := range v.run.usage {
		if (u.Role == "link" || u.Role == "edge") && u.T > 0 {
			cpuS, untilS, peakBytes = cpuS+u.CPUSeconds, u.T, max(peakBytes, u.PeakBytes)
		}
	}
	if untilS > 0 {
		v.Measures["link_cores"], v.Measures["link_peak_mb"] = cpuS/untilS, float64(peakBytes)/(1<<20)
		v.Measures["cores_per_gbit"] = over(cpuS/untilS, v.Measures["mean_gbit_s"])
	}
}

// measureWrites goes by the sockets' own counts, if there are any. Processor time and a radio's airtime both go by the write.
func (v *Verdict) measureWrites() {
	var phones record.Writes
	for _, w := range v.run.writes {
		phones.Writes, phones.Seconds = phones.Writes+w.Writes, phones.Seconds+w.Seconds
	}
	if phones.Writes > 0 {
		v.Measures["phone_writes_per_s"] = float64(phones.Writes) / phones.Seconds
	}
	var links record.Slot
	for _, s := range v.run.slots {
		if s.T > 0 {
			links.SentBytes, links.Writes = links.SentBytes+s.SentBytes, links.Writes+s.Writes
		}
	}
	if links.Writes > 0 {
		v.Measures["link_write_kb"] = over(links.SentBytes, links.Writes) / 1000
	}
}
