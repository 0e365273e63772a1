package judge

import (
	"fmt"
	"io"
	"math"
	"slices"
	"strings"

	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// The causes of lost quality.
const (
	lostWaiting    = iota // nothing played
	lostFirst             // a viewing's first segment
	lostUngranted         // a later one, asked for with no grant in hand
	lostUnderEarly        // under its grant, in the viewing's first 10 s
	lostUnderLater
	lostGrantEarly // the grant was under the optimum, in the viewing's first 10 s
	lostGrantLater
	lossCauses
)

// Second is one second of the evening.
type Second struct {
	// Watching and Waiting are numbers of viewers, averaged over the second.
	Watching, Waiting float64
	// PlayedKbps and OptimumKbps are geometric means over those watching, and 0 if nobody is.
	PlayedKbps, OptimumKbps float64
	// lost is the utility that was played under the optimum, by cause. The causes add up to the whole of it.
	lost [lossCauses]float64
}

// Timeline is the evening second by second.
func (v *Verdict) Timeline() []Second {
	seconds, played := make([]Second, len(v.optima)), make([]float64, len(v.optima))
	due := v.dueUtility()
	for i := range v.viewings {
		w := &v.viewings[i]
		v.eachSecond(w.TapS, w.EndS, func(s int, part float64) { seconds[s].Watching += part })
		for _, g := range w.gaps {
			v.eachSecond(g.from, g.to, func(s int, part float64) {
				seconds[s].Waiting += part
				seconds[s].lost[lostWaiting] += part * due(w.Viewer, s)
			})
		}
		for j, g := range w.segments {
			got, granted := v.utility[g.Rung], v.utility[min(max(g.GrantedRung, 0), v.s.Ladder.Top())]
			under, grant := lostUnderLater, lostGrantLater
			switch {
			case j == 0:
				under, grant = lostFirst, lostFirst
			case g.Epoch == 0:
				under, grant = lostUngranted, lostUngranted
			case g.playedAt(0) < w.TapS+settleS:
				under, grant = lostUnderEarly, lostGrantEarly
			}
			for from, to := range w.playing(j) {
				v.eachSecond(from, to, func(s int, part float64) {
					played[s] += part * got
					seconds[s].lost[under] += part * (granted - got)
					seconds[s].lost[grant] += part * (due(w.Viewer, s) - granted)
				})
			}
		}
	}
	for s, o := range v.optima {
		if lowest := float64(v.s.Ladder[0]); o.watching > 0 {
			seconds[s].PlayedKbps = lowest * math.Exp(over(played[s], seconds[s].Watching))
			seconds[s].OptimumKbps = lowest * math.Exp(o.bound/float64(o.watching))
		}
	}
	return seconds
}

// dueUtility tells a viewer's part of a second's bound: its fair rung, and an equal share of the odd rungs.
func (v *Verdict) dueUtility() func(viewer, second int) float64 {
	odd := make([]float64, len(v.optima))
	for s, o := range v.optima {
		left := o.bound
		for _, fair := range o.fair {
			left -= v.utility[max(fair, 0)]
		}
		odd[s] = over(left, float64(o.watching))
	}
	return func(viewer, s int) float64 {
		o := &v.optima[s]
		if o.fair[viewer] < 0 && !o.uncovered[viewer] { // it was not watching in the middle of this second
			return over(o.bound, float64(o.watching))
		}
		return v.utility[max(o.fair[viewer], 0)] + odd[s]
	}
}

// eachSecond shares out a stretch of time among the evening's seconds.
func (v *Verdict) eachSecond(from, to float64, do func(second int, part float64)) {
	for s := v.second(from); s <= v.second(to); s++ {
		if part := min(to, float64(s+1)) - max(from, float64(s)); part > 0 {
			do(s, part)
		}
	}
}

// PrintLosses writes where quality was lost, by cause and by time.
func (v *Verdict) PrintLosses(w io.Writer) {
	var b strings.Builder
	b.WriteString("Quality lost, in percent of bitrate. Early is a viewing's first 10 s. A gain is negative.\n")
	fmt.Fprintf(&b, "%39s %8s %8s %17s %17s\n", "", "first", "no", "under the grant", "grant too low")
	fmt.Fprintf(&b, "%12s %8s %8s %8s %8s %8s %8s %8s %8s %8s\n", "", "viewers", "in all", "waiting", "segment", "grant", "early", "later", "early", "later")
	row := func(label string, seconds []Second) {
		var lost [lossCauses]float64
		var viewedS, all float64
		for _, s := range seconds {
			viewedS += s.Watching
			for cause, utility := range s.lost {
				lost[cause], all = lost[cause]+utility, all+utility
			}
		}
		fmt.Fprintf(&b, "%12s %8.0f %8.2f", label, viewedS/float64(len(seconds)), 100*over(all, viewedS))
		for _, utility := range lost {
			fmt.Fprintf(&b, " %8.2f", 100*over(utility, viewedS))
		}
		b.WriteString("\n")
	}
	timeline := v.Timeline()
	from := 0
	for seconds := range slices.Chunk(timeline, 5*(1+len(timeline)/300)) {
		row(fmt.Sprintf("%d-%d s", from, from+len(seconds)), seconds)
		from += len(seconds)
	}
	row("whole run", timeline)
	_, _ = io.WriteString(w, b.String())
}

// Waits is every viewing's wait in seconds, in rising order.
func (v *Verdict) Waits() []float64 {
	waits := make([]float64, len(v.viewings))
	for i, w := range v.viewings {
		waits[i] = w.waitS()
	}
	slices.Sort(waits)
	return waits
}

// LinkLoads is, for each link and second, what its wire sent as a share of its healthy rate.
func (v *Verdict) LinkLoads() [][]float64 {
	loads := make([][]float64, len(v.s.Links))
	for link := range loads {
		loads[link] = make([]float64, len(v.optima))
	}
	previous := map[string]int{}
	for i, now := range v.run.wires {
		link, known := v.s.LinkID(now.Link)
		if j, ok := previous[now.Link]; ok && known {
			then := v.run.wires[j]
			load := over(float64(now.Bytes-then.Bytes), bytesAt(v.s.Links[link].Kbps, now.T-then.T))
			v.eachSecond(then.T, now.T, func(s int, part float64) { loads[link][s] += part * load })
		}
		previous[now.Link] = i
	}
	return loads
}

// DescribeFault words a fault for people.
func DescribeFault(e scenario.Event) string {
	what := fmt.Sprintf("%s %s", e.Do, e.Node)
	switch {
	case e.Do == scenario.Rate && e.Silent:
		what = fmt.Sprintf("%s silently at %d kbit/s", e.Node, e.Kbps)
	case e.Do == scenario.Rate:
		what = fmt.Sprintf("%s at %d kbit/s", e.Node, e.Kbps)
	case e.Do == scenario.Busy:
		what = fmt.Sprintf("interference on %s for %g%% of the time", e.Node, e.Percent)
	case e.Do == scenario.Starve:
		what += fmt.Sprintf(" to %g%% of the time", e.Percent)
	case e.Do == scenario.Cut:
		what += " from " + e.From
	case e.Do == scenario.Kill && e.Disk != scenario.DiskKept:
		what += ", back with an " + e.Disk + " disk,"
	}
	if e.ForS == 0 {
		return fmt.Sprintf("%s from %.1f s on", what, e.AtS)
	}
	return fmt.Sprintf("%s from %.1f s to %.1f s", what, e.AtS, e.EndS())
}
