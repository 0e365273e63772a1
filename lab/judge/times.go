package judge

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// phase is one stage of the work, and the seconds that it took each time.
type phase struct {
	name    string
	seconds []float64
}

// PrintTimes writes how long each phase of a viewing, a part and a plan took, and why the slowest 1% of viewings were slowest.
func (v *Verdict) PrintTimes(w io.Writer) {
	var b strings.Builder
	fmt.Fprintf(&b, "%-50s %8s %8s %8s %8s %8s\n", "Phase, ms", "count", "half", "90%", "99%", "last")
	for _, p := range slices.Concat(v.viewingPhases(), v.partPhases(), v.planPhases()) {
		fmt.Fprintf(&b, "%-50s %8d", p.name, len(p.seconds))
		for _, share := range []float64{0.5, 0.9, 0.99, 1} {
			fmt.Fprintf(&b, " %8.1f", 1000*quantile(p.seconds, share))
		}
		b.WriteString("\n")
	}
	causes := v.slowestByCause()
	fmt.Fprintf(&b, "\n%-50s %8s %8s %8s\n", "The slowest 1% of viewings, ms", "count", "half", "last")
	for _, cause := range slices.Sorted(maps.Keys(causes)) {
		waits := causes[cause]
		fmt.Fprintf(&b, "%-50s %8d %8.1f %8.1f\n", cause, len(waits), 1000*quantile(waits, 0.5), 1000*quantile(waits, 1))
	}
	_, _ = io.WriteString(w, b.String())
}

// leastWaitS is one round trip on the viewer's nearest path, and then the lowest rung's first part over all its paths at once.
func (v *Verdict) leastWaitS(w *viewing) float64 {
	roundTripS, rate := math.Inf(1), plan.Kbps(0)
	for name, ceiling := range v.s.PathsAt(w.Viewer, w.TapS) {
		id, _ := v.s.LinkID(name)
		roundTripS, rate = min(roundTripS, 2*v.s.Links[id].DelayMs/1000), rate+ceiling
	}
	return roundTripS + float64(v.s.PartsBytes(w.segments[0].Seq, 0, 1))/bytesAt(rate, 1)
}

func (v *Verdict) viewingPhases() []phase {
	var waits, least, asking, fetching, showing, stalls []float64
	for i := range v.viewings {
		w := &v.viewings[i]
		if waits = append(waits, w.waitS()); len(w.segments) == 0 {
			continue
		}
		first := w.segments[0]
		least, stalls = append(least, v.leastWaitS(w)), append(stalls, w.stalledS+w.unearnedS)
		asking = append(asking, max(0, first.Requested-w.TapS))
		fetching = append(fetching, first.doneAt(0)-first.Requested)
		showing = append(showing, first.playedAt(0)-first.doneAt(0))
	}
	return []phase{
		{"a viewing's wait", waits}, {"  the least that its paths allow", least}, {"  from the tap to the request", asking},
		{"  until the first part is whole and checked", fetching}, {"  until that plays", showing}, {"  stalls after that", stalls},
	}
}

func (v *Verdict) partPhases() []phase {
	var published []float64
	for _, p := range v.run.parts {
		if began, live := v.run.starts[0].Filming[p.Feed]; live && p.T >= 0 {
			published = append(published, p.T-(began+float64(p.Seq)*segmentS+float64(p.Part+1)*partS))
		}
	}
	return []phase{{"a live part, from filmed to published", published}}
}

func (v *Verdict) planPhases() []phase {
	var solves, commits, gaps, ages, lastAges []float64
	for i, p := range v.run.plans {
		if i > 0 && p.T >= 0 {
			solves, commits = append(solves, p.SolveMs/1000), append(commits, p.CommitMs/1000)
			gaps = append(gaps, p.T-v.run.plans[i-1].T)
		}
	}
	last := map[plan.ID]float64{}
	for _, a := range v.run.accepted {
		id := plan.ID{Epoch: a.Epoch, Slot: a.Slot}
		ages, last[id] = append(ages, a.AgeMs/1000), max(last[id], a.AgeMs/1000)
	}
	lastAges = slices.Collect(maps.Values(last))
	return []phase{
		{"a plan, from its solve to the last edge", lastAges}, {"  to each edge", ages}, {"  the solve", solves}, {"  the commit", commits},
		{"  since the plan before", gaps},
	}
}

// slowestByCause gives each of the slowest 1% of viewings one cause, by its longest gap, and lists their waits.
func (v *Verdict) slowestByCause() map[string][]float64 {
	taps := map[int]int{}
	for i := range v.viewings {
		taps[v.second(v.viewings[i].TapS)]++
	}
	slowest := slices.SortedStableFunc(slices.Values(v.viewings), func(a, b viewing) int { return cmp.Compare(b.waitS(), a.waitS()) })
	causes := map[string][]float64{}
	for _, w := range slowest[:(len(slowest)+99)/100] {
		worst := slices.MaxFunc(w.gaps, func(a, b gap) int { return cmp.Compare(a.seconds(), b.seconds()) })
		cause := "a stall"
		if worst == w.startUp() {
			cause = "a start"
		}
		faults := slices.DeleteFunc(v.faultsNear(w.Viewer, worst), func(e scenario.Event) bool {
			return e.Node == scenario.Leader || e.Node == scenario.Follower || v.s.IsController(e.Node) // no picture waits for a plan
		})
		switch rush := len(v.s.Viewers) / 10; {
		case len(faults) > 0:
			cause += ": " + DescribeFault(faults[0])
		case len(w.segments) > 0 && 2*v.leastWaitS(&w) > w.waitS():
			cause += ": thin paths"
		case taps[v.second(worst.from)] > rush:
			cause += ": a tenth of the hall tapped in that second"
		default:
			cause += ": no fault and no rush"
		}
		causes[cause] = append(causes[cause], w.waitS())
	}
	return causes
}
