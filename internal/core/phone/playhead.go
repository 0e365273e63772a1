package phone

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

const (
	// leastPartTime is a part's time while a live viewing catches up. Nobody notices a tenth faster.
	leastPartTime = 182 * time.Millisecond
	// Stalls raise a viewer's aim by up to mostRaise. It comes back by one second in aimFade seconds.
	mostRaise, aimFade = plan.SegmentTime / 2, 60
)

// playhead is how far the player has been given parts, and so when each later one must be there.
type playhead struct {
	// next is the first part that it has not been given, and due is when it needs that: the end of the last one, or the tap.
	next          media.Position
	due, partTime time.Duration
	started       bool
	stalls        time.Duration // since the segment's first part began to play
	// lost is all the time that it has stalled, less the picture that it has left out.
	lost time.Duration
	// The parts from cut to the end of its segment are left out (see trim). It is 0 if none are.
	cut media.Position
	// These are a seek's (seek.go). lead is the media time from next on that is not to be shown.
	lead  time.Duration
	speed plan.Speed
}

// plays is when a part will play if there is no further stall.
func (h *playhead) plays(now time.Duration, at media.Position) time.Duration {
	return max(h.due, now) + time.Duration(at-h.next-h.leftOut(at))*h.partTime - h.speed.Stretch(h.lead)
}

// leftOut is how many of the parts before a position are cut.
func (h *playhead) leftOut(at media.Position) media.Position {
	if h.cut == 0 {
		return 0
	}
	return min(max(at-h.cut, 0), media.Position(media.Parts-h.cut.Index()))
}

// pace sets the speed of the segment that is about to begin, from how much further behind the camera it is than it should be.
func (h *playhead) pace(excess time.Duration) {
	h.partTime = h.speed.Stretch(max(media.PartTime-max(excess, 0)/media.Parts, leastPartTime))
}

// step moves on by one part, and returns when that plays. A part with no bytes takes no time.
func (h *playhead) step(now time.Duration, empty bool) (plays time.Duration) {
	plays = max(h.due, now)
	h.stalls += plays - h.due
	if h.started {
		h.lost = max(0, h.lost+plays-h.due)
	} else {
		h.lost = 0
	}
	if index := h.next.Index(); index == 0 || index == media.Parts-1 {
		h.stalls = 0
	}
	skip := min(h.lead, media.PartTime)
	h.next, h.due, h.lead = h.next+1, plays, h.lead-skip
	if !empty && skip < media.PartTime {
		h.due, h.started = plays+h.partTime-h.speed.Stretch(skip), true
	}
	return plays
}

// aim is how far behind the camera this viewer should be: the venue's setting, and more if its paths have been poor.
type aim struct{ venue, raised, raisedAt time.Duration }

func (a *aim) extra(now time.Duration) time.Duration {
	return max(0, a.raised-(now-a.raisedAt)/aimFade)
}

func (a *aim) at(now time.Duration) time.Duration {
	return min(max(a.venue, proto.LeastLiveDelay)+a.extra(now), proto.MostBuffer)
}

// furthest is the most that the aim can be.
func (a *aim) furthest() time.Duration { return max(a.venue, proto.LeastLiveDelay) + mostRaise }

// raise follows a stall. That has put the viewing further back, and it now stays there.
func (a *aim) raise(now, by time.Duration) {
	a.raised, a.raisedAt = min(a.extra(now)+by, mostRaise), now
}
