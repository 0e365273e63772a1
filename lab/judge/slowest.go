package judge

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// noticeableS is the shortest stall worth listing.
const noticeableS = 0.001

// PrintSlowest writes what the slowest 1% of viewings have in common, then the story of each of the n slowest.
func (v *Verdict) PrintSlowest(w io.Writer, n int) {
	slowest := slices.SortedStableFunc(slices.Values(v.viewings), func(a, b viewing) int { return cmp.Compare(b.waitS(), a.waitS()) })
	var b strings.Builder
	v.sumUp(&b, slowest[:(len(slowest)+99)/100])
	for _, one := range slowest[:min(n, len(slowest))] {
		v.tell(&b, &one)
	}
	_, _ = io.WriteString(w, b.String())
}

// PrintViewer writes the story of each of one viewer's viewings, with every segment.
func (v *Verdict) PrintViewer(w io.Writer, viewer int) {
	var b strings.Builder
	for i := range v.viewings {
		if one := &v.viewings[i]; one.Viewer == viewer {
			v.tellSetting(&b, one)
			for j := range one.segments {
				v.tellSegment(&b, one, j)
			}
		}
	}
	_, _ = io.WriteString(w, b.String())
}

// sumUp groups viewings by when their longest gap began, and by whether that was their start-up.
func (v *Verdict) sumUp(b *strings.Builder, slow []viewing) {
	type group struct{ starts, stalls, onFault int }
	groups, step := map[int]group{}, 2*(1+len(v.optima)/300)
	for _, w := range slow {
		worst := slices.MaxFunc(w.gaps, func(a, b gap) int { return cmp.Compare(a.seconds(), b.seconds()) })
		at := v.second(worst.from) / step * step
		g := groups[at]
		if worst == w.startUp() {
			g.starts++
		} else {
			g.stalls++
		}
		if slices.ContainsFunc(v.faultsNear(w.Viewer, worst), func(e scenario.Event) bool { return !v.s.IsController(e.Node) && !v.s.IsOrigin(e.Node) }) {
			g.onFault++
		}
		groups[at] = g
	}
	fmt.Fprintf(b, "The slowest 1%% of viewings (%d), by when their longest wait began:\n%12s %9s %9s %18s\n", len(slow), "", "start-ups", "stalls", "near a link fault")
	for _, at := range slices.Sorted(maps.Keys(groups)) {
		fmt.Fprintf(b, "%12s %9d %9d %18d\n", fmt.Sprintf("%d-%d s", at, at+step), groups[at].starts, groups[at].stalls, groups[at].onFault)
	}
}

// faultsNear lists the faults that may have caused the gap: those of the viewer's links, and of controllers and origins.
func (v *Verdict) faultsNear(viewer int, g gap) (near []scenario.Event) {
	for _, i := range v.s.Faults() {
		e := v.s.Events[i]
		_, onLink := v.s.LinkID(e.Node)
		if e.AtS <= g.to && e.EndS() >= g.from-bufferS && (!onLink || v.peakCeiling(viewer, e.Node, g.from-bufferS, g.to) > 0) {
			near = append(near, e)
		}
	}
	return near
}

// tell writes one viewing, with the segments around its waits.
func (v *Verdict) tell(b *strings.Builder, w *viewing) {
	v.tellSetting(b, w)
	for i := range w.segments {
		// The two segments that began last before a wait, and the next two.
		near := func(g gap) bool { return g.seconds() >= noticeableS && g.segments-2 <= i && i < g.segments+2 }
		if slices.ContainsFunc(w.gaps, near) {
			v.tellSegment(b, w, i)
		}
	}
}

func (v *Verdict) tellSetting(b *strings.Builder, w *viewing) {
	fmt.Fprintf(b, "\nviewer %d waited %.3f s on %s from %.3f s to %.1f s, of which %.3f s to start\n  paths %s\n",
		w.Viewer, w.waitS(), w.Feed.ID, w.TapS, w.EndS, w.startUp().seconds(), byName(v.s.PathsAt(w.Viewer, w.TapS)))
	for _, i := range v.s.EventsOf(w.Viewer) {
		if e := v.s.Events[i]; e.Do == scenario.Move && e.AtS > w.TapS-settleS && e.AtS < w.EndS {
			fmt.Fprintf(b, "  moved at %.3f s to %s (silently: %t)\n", e.AtS, byName(e.Paths), e.Silent)
		}
	}
	var faults []string
	for i, g := range w.gaps {
		if g.seconds() < noticeableS {
			continue
		}
		if i > 0 {
			fmt.Fprintf(b, "  stalled at %.3f s for %.3f s (covered: %t)\n", g.from, g.seconds(), v.covered(w.Viewer, g.from, g.to))
		}
		for _, e := range v.faultsNear(w.Viewer, g) {
			if text := DescribeFault(e); !slices.Contains(faults, text) {
				faults = append(faults, text)
			}
		}
	}
	if w.skippedS > 0 {
		fmt.Fprintf(b, "  skipped %.1f s of picture, of which %.3f s count as wait\n", w.skippedS, w.unearnedS)
	}
	if len(faults) > 0 {
		fmt.Fprintf(b, "  faults: %s\n", strings.Join(faults, "; "))
	}
}

// tellSegment writes a line on the viewing's i-th segment. If that played in parts, the line gives when the first was
// published, and a second line has them all.
func (v *Verdict) tellSegment(b *strings.Builder, w *viewing, i int) {
	g := w.segments[i]
	fmt.Fprintf(b, "    seq %-3d published %8.3f  asked %8.3f  took %6.3f  played %8.3f  rung %d (granted %d by %v, fair %d)  %s  wasted %d\n",
		g.Seq, v.appeared[g.feedSeq()].of(0), g.Requested, g.arrived()-g.Requested, g.playedAt(0),
		g.Rung, g.GrantedRung, g.grant(), v.optima[v.second(g.playedAt(0))].fair[w.Viewer], byName(g.Links), g.Wasted)
	if !g.inParts() {
		return
	}
	b.WriteString("            parts done (and ms to spare)")
	for part := range g.parts() {
		fmt.Fprintf(b, "  %.3f (%.0f)", g.doneAt(part), 1000*(g.playedAt(part)-g.doneAt(part)))
	}
	b.WriteString("\n")
}

func byName[M ~map[string]N, N ~int](amounts M) string {
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(amounts)) {
		parts = append(parts, fmt.Sprintf("%s:%d", name, amounts[name]))
	}
	return strings.Join(parts, " ")
}
