package judge

import (
	"fmt"
	"math"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/record"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// gap is a time in which a fan wanted video and nothing played.
type gap struct{ from, to float64 }

func (g gap) seconds() float64 { return max(0, g.to-g.from) }

// gaps is the viewing's start-up, and then what lay after each segment, which is mostly nothing. A gap that rounding
// could explain is not counted, but is carried over to the next.
func (w *viewing) gaps() []gap {
	gaps, dry := make([]gap, 0, len(w.segments)+1), w.TapS
	until := func(t float64) {
		if len(gaps) > 0 && t-dry <= roundingS {
			gaps, dry = append(gaps, gap{dry, dry}), min(dry, t)
		} else {
			gaps, dry = append(gaps, gap{dry, t}), t
		}
	}
	if len(w.segments) > 0 {
		dry = min(dry, w.segments[0].Requested) // the phone's clock may be behind the runner's
	}
	for _, g := range w.segments {
		until(g.Played)
		dry += segmentS
	}
	until(w.EndS)
	return gaps
}

// unearnedS is the most picture that the viewing had skipped beyond the time that it had stalled. It counts as wait.
func (w *viewing) unearnedS(gaps []gap) (most float64) {
	aheadS := 0.0
	for i := 1; i < len(w.segments); i++ {
		aheadS += float64(w.segments[i].Seq-w.segments[i-1].Seq-1)*segmentS - gaps[i].seconds()
		most = max(most, aheadS)
	}
	return most
}

// overASecond tells whether something was so for more than a second of the gap on end, to the nearest 10 ms.
func (g gap) overASecond(so func(t float64) bool) bool {
	const tickS = 0.01
	for t, since := g.from, g.from; g.to-since > 1; t += tickS {
		if !so(t) {
			since = t + tickS
		} else if t+tickS-since > 1 {
			return true
		}
	}
	return false
}

func (v *Verdict) measureWaits() {
	var waits, coveredWaits, starts []float64
	var longStarts, longStalls, steadyWaits tally
	var stalledS, longestS float64
	for i := range v.viewings {
		w := &v.viewings[i]
		covered := func(t float64) bool { return v.covered(w.Viewer, t, t) }
		gaps := w.gaps()
		w.waitS = w.unearnedS(gaps)
		for j, g := range gaps {
			w.waitS += g.seconds()
			if j == 0 {
				starts = append(starts, g.seconds())
				longStarts.add(gap{g.from + 1, g.to}.overASecond(covered))
			} else {
				stalledS, longestS = stalledS+g.seconds(), max(longestS, g.seconds())
				longStalls.add(g.overASecond(covered))
			}
			long := g.overASecond(func(t float64) bool { return covered(t) && v.steady(w.Viewer, t) })
			steadyWaits.add(long)
			v.require(!long, service, "no steady wait is over 1 s",
				func() string { return fmt.Sprintf("viewer %d waited from %.2f s to %.2f s", w.Viewer, g.from, g.to) })
		}
		waits = append(waits, w.waitS)
		if v.covered(w.Viewer, w.TapS, w.EndS) {
			coveredWaits = append(coveredWaits, w.waitS)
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
	v.Measures["long_starts"] = float64(longStarts.so)
	v.Measures["long_stalls"] = float64(longStalls.so)
	v.Measures["long_stalls_steady"] = float64(steadyWaits.so)
	v.measureFlow()
}

// measureFlow measures how smooth and how late the viewings were.
func (v *Verdict) measureFlow() {
	var delays []float64
	var skipped, switches, settledS float64
	for _, w := range v.viewings {
		settledS += max(0, w.EndS-w.TapS-settleS)
		for i, g := range w.segments {
			if w.Feed.Kind == scenario.Live {
				delays = append(delays, g.Played-v.filmed(feedSeq{g.Feed, g.Seq}))
			}
			if i == 0 {
				continue
			}
			before := w.segments[i-1]
			skipped += float64(g.Seq - before.Seq - 1)
			if g.Rung != before.Rung && g.Played > w.TapS+settleS {
				switches++
			}
		}
	}
	v.Measures["live_delay_p50_s"] = quantile(delays, 0.5)
	v.Measures["live_delay_p99_s"] = quantile(delays, 0.99)
	v.Measures["skipped_segments"] = skipped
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

func (w *viewing) playingOf(g *record.Segment) (from, to float64) {
	return g.Played, min(g.Played+segmentS, w.EndS)
}

func (v *Verdict) measureQuality() {
	type fan struct{ surplus, segments float64 }
	fans := make([]fan, len(v.s.Viewers))
	var atFair, twoUnder tally
	var played, bound float64
	for w, g := range v.played {
		from, to := w.playingOf(g)
		played += v.utility[g.Rung] * (to - from)
		if t := g.Requested; !v.steady(w.Viewer, t) || !v.covered(w.Viewer, t, t) || !v.controllersSettled(t) {
			continue
		}
		fair := v.fairRung(w.Viewer, g.Requested)
		atFair.add(g.Rung >= fair)
		twoUnder.add(g.Rung < fair-1)
		v.require(g.Rung >= fair-1, service, "no steady viewer is two rungs under its fair one",
			func() string { return fmt.Sprintf("%s; its fair rung is %d", describe(g), fair) })
		fans[w.Viewer].surplus += v.utility[g.Rung] - v.utility[max(fair, 0)]
		fans[w.Viewer].segments++
	}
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
	v.Measures["steady_share"] = over(float64(atFair.all), v.Measures["segments"])
}

// measureCost sums the links' processor time and finds the largest one's memory, if the runner wrote them down.
func (v *Verdict) measureCost() {
	var cpuS, untilS float64
	var peakBytes int64
	for _, u := range v.run.usage {
		if u.Role == "link" && u.T > 0 {
			cpuS, untilS, peakBytes = cpuS+u.CPUSeconds, u.T, max(peakBytes, u.PeakBytes)
		}
	}
	if untilS > 0 {
		v.Measures["link_cores"], v.Measures["link_peak_mb"] = cpuS/untilS, float64(peakBytes)/(1<<20)
	}
}
