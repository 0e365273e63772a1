package playout

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/phone/clock"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

const (
	// mostStuck is for how many segments a live viewing waits for a chance to play faster. Links recover from a goal in less.
	mostStuck = 5
	// mostUnearned is how much of a segment it leaves out beyond its stalls. Two such cuts on end add up to a wait of under 1 s.
	mostUnearned = 400 * time.Millisecond
	// mostGathered is the most that a viewing waits to have in hand. Between two parts, that leaves it a part over plan.LowBufferMs.
	mostGathered = 800 * time.Millisecond
)

// TooNear tells whether the next part must wait until more has been filmed. A fan who joins a camera at its first picture, or after a gap,
// would otherwise play each part as it comes for good, and the plan lets nobody climb with so little in hand.
func (h *Playhead) TooNear(c *clock.Clock, a *Aim, inHand time.Duration) bool {
	least := min(proto.Nearest(a.Venue), mostGathered)
	until := h.Feed.FilmedAt(h.Next) + least
	return h.Feed.Kind == media.Live && inHand < least && h.Due < until && !c.Reached(until)
}

// Where catching up costs buffer or picture, it goes by the surest word: that of the link which dates the camera latest. So no one link can
// cause it by dating the camera back.

// CatchUp sets the speed of the segment that is about to begin. A live viewing plays faster only while it has half of its aim in hand.
//
// On a busy link it may never have that, since it is sent each part only the link's slack before that plays. But the link does so
// however fast it plays. So one that is stuck, and whose paths have room, makes do with a quarter, until it is just within what is allowed.
func (h *Playhead) CatchUp(now time.Duration, a *Aim, surest proto.Feed, inHand time.Duration, hasRoom bool) {
	aim, allowed := a.At(now), a.furthest()
	var excess time.Duration
	if h.Feed.Kind == media.Live && !h.Rewound && h.Lead == 0 {
		excess = h.Plays(now, h.Next) - h.Feed.FilmedAt(h.Next) - aim
	}
	if excess <= 0 || inHand >= aim/2 {
		h.stuck = 0
		h.pace(excess)
		return
	}
	h.stuck++
	if h.stuck >= mostStuck && inHand >= aim/4 && hasRoom {
		h.pace(min(excess, h.Plays(now, h.Next)-surest.FilmedAt(h.Next)-allowed+h.Feed.PartTime()))
	} else {
		h.pace(0)
	}
}

// Trim follows the choice of one more segment, which has some end. A viewing on full links or paths may get no more than its bitrate, and then cannot play
// faster. If it is stuck further back than the venue allows, it leaves out the end of that segment. Those parts are never fetched,
// so what it has in hand stays as it is. It returns to its aim at once as far as stalls have put it back. Any more picture is itself a
// wait to the fan, so that goes a little at a time, only if it is not playing faster, and only until it is where it is allowed to be.
func (h *Playhead) Trim(now time.Duration, a *Aim, surest proto.Feed, end media.PartNumber) {
	aim, allowed := a.At(now), a.furthest()
	behind := h.Plays(now, end) - surest.FilmedAt(end)
	if h.Feed.Kind == media.Live && h.stuck >= mostStuck && h.Cut == 0 && !h.Cued && behind > allowed {
		most := h.Feed.In(h.lost)
		if faster := h.PartTime < h.Speed.Stretch(h.Feed.PartTime()); !faster {
			most = max(most, min(h.Feed.In(behind-allowed)+1, h.Feed.In(mostUnearned)))
		}
		if parts := min(h.Feed.In(behind-aim)+1, most, h.Feed.At(1, -1)); parts > 0 {
			h.Cut, h.lost = end-parts, h.lost-h.Feed.Time(parts)
		}
	}
}
