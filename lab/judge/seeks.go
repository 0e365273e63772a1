package judge

import (
	"fmt"
	"math"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/record"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

const (
	// sameInstantS is how far a seek's first picture may be from the instant that the fan asked for.
	sameInstantS = 0.1
	// In a venue with the default settings the origins hold so many seqs of each camera, within so many bytes for all.
	windowSeqs, windowBytes = 15, 1 << 30
	// stillLiveS is how far behind the camera a live viewing may fall before it gives up its instant.
	stillLiveS = 8.0
	// startS is for how long a phone that can be served may take to ask for its first segment.
	startS = 2.0
	// speedKnownS is the longest that a plan may go by a viewer's earlier speed: a report's life, and a few slots.
	speedKnownS = 5.0
)

// filmedFrom is when a feed's media time 0 was filmed.
func (v *Verdict) filmedFrom(feed scenario.Feed) float64 {
	if feed.Kind == scenario.Live {
		return v.filming[feed.ID]
	}
	return feed.FilmedS
}

// windowS is how far back the origins are sure to hold a camera.
func (v *Verdict) windowS() float64 {
	var seqBytes float64
	for _, kbps := range v.s.Ladder {
		seqBytes += bytesAt(kbps, segmentS) * float64(len(v.filming))
	}
	return (min(windowSeqs, math.Floor(windowBytes/seqBytes)) - 2) * segmentS
}

// owed tells whether a viewing that has shown something had to start at an instant. It need not if that is not known, had left the
// origins' window, or was too old for a fan who is watching live.
//
// The instant ages while the scenario keeps video from the fan. Of the time in which the phone could have been served, a live
// viewing counts only startS, so that a phone cannot excuse itself by being slow.
func (v *Verdict) owed(w *viewing, instant float64) bool {
	if w.Feed.Kind == scenario.Replay {
		return !math.IsNaN(instant)
	}
	const tickS = 0.05
	asked, unservedS := w.segments[0].Requested, 0.0
	for t := w.TapS; t < asked; t += tickS {
		if !v.covered(w.Viewer, t, t) {
			unservedS += min(tickS, asked-t)
		}
	}
	could := w.TapS + unservedS
	return instant > could-v.windowS() && (w.Rewound || instant > min(asked, could+startS)-stillLiveS)
}

// within keeps an instant inside a replay.
func within(feed scenario.Feed, instant float64) float64 {
	if feed.Kind != scenario.Replay {
		return instant
	}
	return min(instant, feed.FilmedS+float64(feed.Segments)*segmentS-partS)
}

// checkSeeks holds the first picture of each seek to the last one before it. Where a viewing showed nothing, the fan is still at
// the instant that it was to start at, which for a tap is not known.
func (v *Verdict) checkSeeks() {
	acted := map[int]float64{}
	for _, a := range v.run.acts {
		acted[a.Event] = a.T
	}
	waits := map[string][]float64{} // by the kind of tap
	var worstS float64
	instant := math.NaN() // that was on the screen when the last viewing ended
	for i := range v.viewings {
		w := &v.viewings[i]
		zero := v.filmedFrom(w.Feed)
		kind, allowedS := "seek", sameInstantS
		instant = max(instant-w.BackS, zero)
		if !w.Seek {
			kind, instant = "tap", math.NaN()
		} else if w.Rough {
			kind, allowedS = "scrub", sameInstantS+segmentS/2
		}
		waits[kind] = append(waits[kind], w.waitS())
		instant = within(w.Feed, instant)
		if len(w.segments) > 0 && v.owed(w, instant) {
			g := w.segments[0]
			offS := zero + g.mediaAt(g.playedAt(0), w.Speed) - instant
			if !w.Rough {
				worstS = max(worstS, math.Abs(offS))
			}
			v.require(math.Abs(offS) <= allowedS, fairPlay, "a seek lands within 0.1 s of its instant, or a rough one at the nearest key frame",
				func() string { return fmt.Sprintf("%v; it is off by %.3f s", g, offS) })
		}
		if ended, known := acted[w.EndEvent]; known && w.newest != nil {
			instant = zero + w.newest.mediaAt(ended, w.Speed)
		} else if w.Rough {
			instant = within(w.Feed, zero+segmentS*math.Round((instant-zero)/segmentS))
		}
	}
	if len(waits["tap"]) == len(v.viewings) {
		return
	}
	v.Measures["seek_error_max_s"] = worstS
	for kind, all := range waits {
		v.Measures[kind+"s"], v.Measures[kind+"_wait_p50_s"], v.Measures[kind+"_wait_p99_s"] = float64(len(all)), quantile(all, 0.5), quantile(all, 0.99)
	}
}

// speedsAround is the lowest and the highest speed that a plan made at t can have taken a viewer to play at.
func (v *Verdict) speedsAround(viewer plan.ViewerID, t float64) (lowest, highest float64) {
	lowest, highest = 1, 0
	viewings := v.viewingsOf[viewer]
	for i, w := range viewings {
		if w.TapS <= t+skewS && (i+1 == len(viewings) || viewings[i+1].TapS > t-speedKnownS) {
			lowest, highest = min(lowest, w.Speed), max(highest, w.Speed)
		}
	}
	if scenario.IsHostile(int(viewer), v.run.hostilePercent) { // it may claim any speed, and records none
		return 1.0 / (1 << plan.QuarterSpeed), 1
	}
	if highest == 0 {
		highest = 1
	}
	return lowest, highest
}

// checkSplit holds one grant of a plan made at t to the rate that its viewer plays at.
func (v *Verdict) checkSplit(id plan.ID, t float64, g record.Grant) {
	const roundingKbps = 1
	say := func() string {
		return fmt.Sprintf("plan %v gives viewer %d rung %d over %v", id, g.Viewer, g.Rung, g.SplitKbps)
	}
	lowest, highest := v.speedsAround(g.Viewer, t)
	bitrate, kbps := float64(v.s.Ladder[min(max(g.Rung, 0), v.s.Ladder.Top())]), float64(total(g))
	v.require(g.Rung <= 0 || g.Rung <= v.s.Ladder.Top() && kbps >= lowest*bitrate-roundingKbps, capacity, "a grant's split carries its rung", say)
	if highest < 1 {
		v.Measures["slow_grants"]++
		v.require(kbps <= highest*bitrate+roundingKbps, capacity, "slow motion is granted only the rate that it plays at", say)
	}
}
