package witness

import (
	"maps"
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
	"github.com/kestrel-fabric/kestrel/viewer"
)

// The rules on service. Only the judge works out the fair optimum. The witness confirms the rungs that it is told of.
const (
	tapNeedsNoPlan = "4. With no plan, a tap still plays within 2 s if the viewer's links are well"
	noLongStall    = "5. A steady viewer whose links can carry the lowest rung never stalls over 1 s"
	recordTrue     = "5. Each segment that the judge is told of was handed over, at that rung"
)

const (
	// settleS is how long after a tap, a move or a fault on one of its links a viewer is steady.
	settleS = 10
	// Stalls within so much picture add up to one.
	stallsJoin = media.Parts
	// heldS is how far back the origins surely hold a camera, of the default window's 30 s.
	heldS = 24
)

// viewing is all that followed one tap or seek.
type viewing struct {
	viewer   int
	feed     scenario.Feed
	cue      viewer.Cue
	from, to float64
	parts    []*entry
}

func (v *Evidence) viewings() (all []*viewing) {
	for _, viewer := range slices.Sorted(maps.Keys(v.tapes)) {
		byNumber, open := map[int]*viewing{}, &viewing{}
		for _, e := range v.tapes[viewer] {
			if e.Tap != nil {
				open.to = min(open.to, e.T)
			}
			if e.Tap != nil && e.Tap.Feed != "" {
				feed, _ := v.scenario.Feed(e.Tap.Feed)
				open = &viewing{viewer: viewer, feed: feed, cue: e.Tap.Cue, from: e.T, to: v.start.T + v.scenario.DurationS}
				byNumber[e.Tap.Viewing], all = open, append(all, open)
			}
			if e.Handed != nil {
				w := byNumber[e.Handed.Viewing]
				w.parts = append(w.parts, e)
			}
		}
	}
	return all
}

// firstSeq holds the point that was sought, and is 0 after a tap.
func (w *viewing) firstSeq() int {
	if w.cue.Take == 0 {
		return 0
	}
	return int(max(w.cue.At, 0) / plan.SegmentTime)
}

// wait is a time in which nothing played. The first of a viewing's is its start-up.
type wait struct {
	from, to float64
	// hidden is the picture that was then left out, beyond all the time that the viewing has stalled. It counts as wait, or else a
	// phone could hide a stall by jumping over what it lacks.
	hidden float64
}

// waits plays a viewing again, and returns the wait before each part and after the last. A part plays when the phone said, but
// never before it was handed over, or before the last one has ended. What a seek skips takes no time, but has to be waited for.
// filming is when its camera began. Slow motion falls out of the origins' window in the end, and must then jump.
func (w *viewing) waits(filming float64) (waits []wait) {
	due, ready := w.from, w.from
	var credit float64 // how long it has stalled, less the picture that it has left out
	for i, e := range w.parts {
		if ready = max(ready, e.T); e.Handed.Skip >= media.PartTime {
			continue
		}
		plays := max(due, ready, e.Handed.Plays)
		gap := wait{from: min(due, w.to), to: min(plays, w.to)}
		if len(waits) > 0 && plays < w.to {
			next := w.parts[i-1].Handed.Part.position() + 1
			leftOut := next.Until(e.Handed.Part.position())
			if w.cue.Speed.Stretch(1) > 1 && plays-filming-media.Position(0).Until(next).Seconds() > heldS {
				leftOut = 0
			}
			credit += plays - due - max(leftOut, 0).Seconds()
			gap.hidden, credit = max(-credit, 0), max(credit, 0)
		}
		waits = append(waits, gap)
		due = plays + (min(e.Handed.PlayTime, w.cue.Speed.Stretch(media.PartTime)) - w.cue.Speed.Stretch(e.Handed.Skip)).Seconds()
	}
	if w.feed.Kind == scenario.Live || len(w.parts) < (w.feed.Segments-w.firstSeq())*media.Parts {
		waits = append(waits, wait{from: min(due, w.to), to: w.to})
	}
	return waits
}

func (v *Evidence) checkWaits(f *Findings) {
	var totals []float64
	var longStalls int
	for _, w := range v.viewings() {
		waits := w.waits(v.start.Filming[w.feed.ID])
		if tapS := w.from - v.start.T; w.from > v.newestPlanAt(w.from)+grantLifeS && v.calm(w.viewer, tapS-settleS, tapS+2) && v.covered(w.viewer, tapS) {
			f.require(tapNeedsNoPlan, waits[0].to-w.from <= 2, w.from, "viewer", w.viewer, "waited", waits[0].to-w.from)
		}
		var total float64
		var recent []float64 // the steady stalls before the last few parts
		for i, gap := range waits {
			seconds := gap.to - gap.from + gap.hidden
			if total += seconds; i > 0 && seconds > 1 {
				longStalls++
			}
			recent = append(recent[max(0, len(recent)+1-stallsJoin):], v.promised(w, gap))
			if stalled := sum(recent); stalled > 0 || v.steady(w, gap.to) {
				f.require(noLongStall, stalled <= 1, gap.to, "viewer", w.viewer, "stalled for", stalled)
			}
			if sum(recent) > 1 {
				recent = nil
			}
		}
		totals = append(totals, total)
	}
	if slices.Sort(totals); len(totals) > 0 {
		f.notef("Of %d viewings, the slowest 1%% waited %.2f s and the slowest %.2f s. Steady or not, %d stalls were over 1 s.",
			len(totals), totals[len(totals)*99/100], totals[len(totals)-1], longStalls)
	}
}

func sum(values []float64) (total float64) {
	for _, value := range values {
		total += value
	}
	return total
}

// promised is how much of a wait fell in time for which promise 5 holds.
func (v *Evidence) promised(w *viewing, gap wait) (seconds float64) {
	const stepS = 0.05
	holds := func(t float64) bool { return v.steady(w, t) && v.covered(w.viewer, t-v.start.T) }
	for t := gap.from; t < gap.to; t += stepS {
		if holds(t) {
			seconds += min(stepS, gap.to-t)
		}
	}
	if gap.hidden > 0 && holds(gap.to) {
		seconds += gap.hidden
	}
	return seconds
}

func (v *Evidence) steady(w *viewing, t float64) bool {
	return t >= w.from+settleS && v.calm(w.viewer, t-v.start.T-settleS, t-v.start.T)
}

// calm tells whether, between two of the scenario's times, the viewer did not move and no fault began or ended on its links.
func (v *Evidence) calm(viewer int, fromS, toS float64) bool {
	s := v.scenario
	within := func(t float64) bool { return fromS <= t && t <= toS }
	for name := range s.PathsAt(viewer, toS) {
		link, _ := s.LinkID(name)
		if slices.ContainsFunc(s.FaultsOf(link), func(i int) bool { return within(s.Events[i].AtS) || within(s.Events[i].EndS()) }) {
			return false
		}
	}
	return !slices.ContainsFunc(s.EventsOf(viewer), func(i int) bool { return s.Events[i].Do == scenario.Move && within(s.Events[i].AtS) })
}

// covered tells whether the viewer's links could carry the lowest rung's largest segment, if each were shared evenly among
// all who reach it, watching or not.
func (v *Evidence) covered(viewer int, atS float64) bool {
	const payloadShare, leastFactor = 0.95, 1.1
	s := v.scenario
	var kbps plan.Kbps
	for name, ceiling := range s.PathsAt(viewer, atS) {
		var reach plan.Kbps
		for other := range s.Viewers {
			if _, reaches := s.PathsAt(other, atS)[name]; reaches {
				reach++
			}
		}
		link, _ := s.LinkID(name)
		kbps += min(ceiling, s.RateAt(link, atS)/reach)
	}
	return payloadShare*float64(kbps) >= float64(s.Ladder[0])*slices.Max(append([]float64{leastFactor}, s.SizeFactors...))
}

func (v *Evidence) checkRecords(f *Findings) {
	type played struct {
		viewer int
		part   partID
	}
	taped := map[played]bool{}
	for e := range v.all {
		if e.Handed != nil {
			taped[played{e.Viewer, e.Handed.Part}] = true
		}
	}
	for _, g := range v.segments {
		if viewer := int(g.Viewer); v.tapes[viewer] != nil {
			last := partID{g.Feed, g.Seq, g.Rung, len(g.Parts) - 1}
			f.require(recordTrue, taped[played{viewer, last}], g.Requested, "viewer", viewer, last)
		}
	}
}
