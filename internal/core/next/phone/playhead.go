package phone

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/knob"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// leastPartTime is a part's time while a live viewing catches up. Nobody notices a tenth faster.
const leastPartTime = 182 * time.Millisecond

// playhead is how far the player has been given parts, and so when each later one must be there.
type playhead struct {
	// next is the first part that it has not been given, and due is when it needs that: the end of the last one, or the tap.
	next     media.Position
	due      time.Duration
	partTime time.Duration
	started  bool
	// stalls is how long the player has waited within this segment.
	stalls time.Duration
}

// plays is when a part will play if there is no further stall.
func (h *playhead) plays(now time.Duration, at media.Position) time.Duration {
	return max(h.due, now) + time.Duration(at-h.next)*h.partTime
}

func (h *playhead) waiting(now time.Duration) time.Duration { return max(0, now-h.due) }

// step moves on by one part, and returns when that plays. A part with no bytes takes no time.
func (h *playhead) step(now time.Duration, empty bool) (plays time.Duration) {
	plays, h.stalls = max(h.due, now), h.stalls+h.waiting(now)
	if h.next.Index() == 0 || h.next.Index() == media.Parts-1 {
		h.stalls = 0
	}
	if h.next++; !empty {
		h.due, h.started = plays+h.partTime, true
	}
	return plays
}

var catchUpShare = knob.F("catchUpShare", 0.5)

// pace sets the speed of the segment that is about to begin. A live viewing that is further behind the camera than it aims to be
// plays faster, provided that it has half of its aim in hand.
func (h *playhead) pace(now time.Duration, feed proto.Feed, aim, inHand time.Duration) {
	h.partTime = media.PartTime
	if feed.Kind == media.Live && float64(inHand) >= catchUpShare*float64(aim) {
		excess := max(h.due, now) - filmedAt(feed, h.next) - aim
		h.partTime = max(media.PartTime-max(excess, 0)/media.Parts, leastPartTime)
	}
}

// filmedAt is when a live feed's camera began on a part, or will. A replay's parts were all filmed long ago.
func filmedAt(feed proto.Feed, at media.Position) time.Duration {
	if feed.Kind != media.Live {
		return -never
	}
	return feed.EndAt + feed.End.Until(at)
}

// aimFades is the time in which a viewer's aim comes back by one second.
var aimFades = knob.D("aimFades", 60_000)
var aimOn = knob.On("aim")

// aim is how far behind the camera this viewer should be: the venue's setting, and more for as long as its paths have been poor.
type aim struct {
	venue            time.Duration
	raised, raisedAt time.Duration
}

func (a *aim) extra(now time.Duration) time.Duration {
	return max(0, a.raised-(now-a.raisedAt)/(aimFades/time.Second))
}

func (a *aim) at(now time.Duration) time.Duration {
	return min(max(a.venue, proto.LeastLiveDelay)+a.extra(now), proto.MostBuffer)
}

// raise follows a stall. The stall has put the viewing that much further back, and it now stays there.
func (a *aim) raise(now, by time.Duration) {
	if aimOn {
		a.raised, a.raisedAt = min(a.extra(now)+by, media.Parts*media.PartTime/2), now
	}
}
