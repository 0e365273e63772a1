package judge

import (
	"iter"

	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// gap is a time in which a fan wanted video and nothing played.
type gap struct {
	from, to float64
	// How many of the viewing's segments and parts had begun to play before it.
	segments, parts int
	// hidden is the picture that was left out at its end, beyond all that the viewing had stalled. It is part of a long wait.
	hidden float64
}

func (g gap) seconds() float64 { return max(0, g.to-g.from) }

// longestWhile is the longest stretch of the gap in which something was so, to the nearest 10 ms.
func (g gap) longestWhile(so func(t float64) bool) (seconds float64) {
	const tickS = 0.01
	for t, since := g.from, g.from; t < g.to; t += tickS {
		next := min(t+tickS, g.to)
		if !so(t) {
			since = next
		}
		seconds = max(seconds, next-since)
	}
	return seconds
}

// longWaits finds the waits of over a second, counting only the time in which something was so. Gaps with less than a
// segment's length of picture between them add up to one wait, since a fan sees a stutter as one. No gap counts twice.
func longWaits(gaps []gap, so func(t float64) bool) (waits []gap) {
	var near []gap
	for _, g := range gaps {
		for len(near) > 0 && g.parts-near[0].parts >= scenario.Parts {
			near = near[1:]
		}
		near = append(near, g)
		var waitedS float64
		for _, one := range near {
			if waitedS += one.longestWhile(so); one.hidden > 0 && so(one.to) {
				waitedS += one.hidden
			}
		}
		if waitedS > 1 {
			waits, near = append(waits, gap{from: near[0].from, to: g.to}), nil
		}
	}
	return waits
}

// viewing is one of the scenario's viewings, with what played in it and what did not. It is given its segments in
// order, and then ended. A replay's EndS is when it really ended.
type viewing struct {
	scenario.Viewing
	segments []*segment
	newest   *segment // the last in the records, which is past EndS if the fan acted late
	gaps     []gap    // the start-up, and then each stall

	parts     int     // that have begun to play
	dryAt     float64 // when the picture so far runs out
	stalledS  float64
	skippedS  float64 // of picture that was left out
	unearnedS float64 // the most that skippedS has been over stalledS
}

func newViewing(of scenario.Viewing) viewing { return viewing{Viewing: of, dryAt: of.TapS} }

// last is the segment that began to play last, or nil.
func (w *viewing) last() *segment {
	if len(w.segments) == 0 {
		return nil
	}
	return w.segments[len(w.segments)-1]
}

// takes is for how long a part plays, unless the viewing is catching up.
func (w *viewing) takes(g *segment, part int) float64 { return g.shownS(part) / w.Speed }

// play takes in the next segment, which began before the viewing's end. overtaken says that what it follows has left the origins' window.
func (w *viewing) play(g *segment, overtaken bool) {
	last := w.last()
	if last == nil {
		w.dryAt = min(w.dryAt, g.Requested) // the phone's clock may be behind the runner's
	}
	w.waitUntil(g.playedAt(0))
	if last != nil {
		w.skippedS += float64((g.Seq-last.Seq)*scenario.Parts-last.parts()) * partS
		if hidden := w.skippedS - w.stalledS - w.unearnedS; hidden > 0 {
			w.unearnedS += hidden
			if !overtaken {
				w.gaps = append(w.gaps, gap{g.playedAt(0), g.playedAt(0), len(w.segments), w.parts, hidden})
			}
		}
	}
	w.segments = append(w.segments, g)
	for part := 0; part < g.parts() && g.playedAt(part) < w.EndS; part++ {
		if part > 0 {
			w.waitUntil(g.playedAt(part))
		}
		w.parts, w.dryAt = w.parts+1, w.dryAt+w.takes(g, part)
	}
	if w.Feed.Kind == scenario.Replay && g.Seq == w.Feed.Segments-1 && g.finished() {
		w.EndS = min(w.EndS, g.playedAt(scenario.Parts-1)+w.takes(g, scenario.Parts-1))
	}
}

// end notes any wait that lasted to the viewing's end.
func (w *viewing) end() { w.waitUntil(w.EndS) }

// waitUntil notes that nothing more played before t. A stall that rounding could explain is carried over to the next
// part, so that many of them still add up.
func (w *viewing) waitUntil(t float64) {
	if w.parts > 0 && t-w.dryAt <= roundingS {
		w.dryAt = min(w.dryAt, t)
		return
	}
	if w.parts > 0 {
		w.stalledS += t - w.dryAt
	}
	w.gaps, w.dryAt = append(w.gaps, gap{w.dryAt, t, len(w.segments), w.parts, 0}), t
}

// waitedBy is how long nothing will have played, if nothing more does before t.
func (w *viewing) waitedBy(t float64) float64 {
	waitedS := w.stalledS + max(0, t-w.dryAt)
	if len(w.gaps) > 0 {
		waitedS += w.startUp().seconds()
	}
	return waitedS
}

func (w *viewing) startUp() gap  { return w.gaps[0] }
func (w *viewing) stalls() []gap { return w.gaps[1:] }

// waitS is the viewing's wait. Picture that was skipped beyond the time stalled so far counts too, or else a phone
// could hide a stall by jumping over what it lacks.
func (w *viewing) waitS() float64 { return w.startUp().seconds() + w.stalledS + w.unearnedS }

// playing yields when each unbroken stretch of the i-th segment began and ended on the screen.
func (w *viewing) playing(i int) iter.Seq2[float64, float64] {
	const noiseS = 1e-9
	return func(yield func(from, to float64) bool) {
		g, until := w.segments[i], w.EndS
		if i+1 < len(w.segments) {
			until = w.segments[i+1].playedAt(0)
		}
		from := g.playedAt(0)
		for part := 0; part < g.parts() && from < until; part++ {
			to, next := min(g.playedAt(part)+w.takes(g, part), until), until
			if part+1 < g.parts() {
				next = g.playedAt(part + 1)
			}
			if next < until && next <= to+noiseS {
				continue
			}
			if !yield(from, to) {
				return
			}
			from = next
		}
	}
}
