package scenario

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/phone"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// Take is every feed's one take.
const Take media.Take = 1

// speeds is indexed by plan.Speed.
var speeds = []float64{1, 0.5, 0.25}

// Programme is what a fan's app knows of the feeds, by name. A camera's FilmedS is the runner's to fill in.
type Programme map[string]Feed

// Programme lists the feeds, given the scenario's time at which each camera began on seq 0.
func (s *Scenario) Programme(filming map[string]float64) Programme {
	p := Programme{}
	for _, feed := range s.Feeds {
		if feed.Kind == Live {
			feed.FilmedS = filming[feed.ID]
		}
		p[feed.ID] = feed
	}
	return p
}

// Cue is where a seek takes a fan whose screen shows a feed at some point.
func (p Programme) Cue(e Event, from string, showing phone.Cue) (feed string, cue phone.Cue) {
	to := p[cmp.Or(e.Feed, from)]
	cue = phone.Cue{
		At:    showing.At + Duration(p[from].FilmedS-to.FilmedS-e.BackS),
		Speed: plan.Speed(slices.Index(speeds, cmp.Or(e.Speed, 1))), Live: showing.Live && p[from].Kind == Live && e.BackS == 0 && !e.Rough,
	}
	if showing.Take != 0 {
		cue.Take = Take
	}
	if e.Rough {
		cue.At = cue.At.Round(plan.SegmentTime)
	}
	if to.Kind == Replay {
		cue.At = min(cue.At, time.Duration(to.Segments)*plan.SegmentTime-media.PartTime)
	}
	return to.ID, cue
}

func (v *validator) checkSeek(i int, e Event, hasWatched bool) {
	if !hasWatched {
		v.add("events[%d].viewer: %d has watched nothing to seek from", i, e.Viewer)
	}
	within(&v.mistakes, field{"events", i, "back_s"}, math.Abs(e.BackS), 0, maxSeconds)
	if !slices.Contains(speeds, cmp.Or(e.Speed, 1)) {
		v.add("events[%d].speed: %v is not one of %v", i, e.Speed, speeds)
	}
}
