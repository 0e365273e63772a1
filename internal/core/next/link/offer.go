package link

import (
	"math"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/knob"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// Deadline order cannot make bytes. When pictures run heavy, or a goal has emptied the buffers, somebody must take a lower
// rung, and the plan knows who that fairly is. So the link holds some of its capacity in reserve, and the plan does the rest.
//
// It never reserves so much that what is left would carry less than the next rung down for all its viewers. So a reserve cannot
// put any viewer more than one rung under its fair rung, which is promise 5.

const never = time.Duration(math.MaxInt64 / 4)

// usualWeight is how far over nominal segments may run before the plan hears of it. Buffers absorb that much, and a plan that
// followed would change rungs all the time.
var usualWeight = knob.F("usualWeight", 1.1)
var wantShare = knob.F("wantShare", 0.5)
var slackGain = knob.F("slackGain", 0.33)

// offer works out a link's slack, and from that its reserve.
type offer struct {
	// leastStep is the ratio of the ladder's two closest rungs.
	leastStep float64
	// slacks is the most slack that any tick left in the running span of time, which ends at spanEnd, and in the one before it.
	// Taps come first whatever the backlog, so the least would say nothing.
	slacks  [2]time.Duration
	spanEnd time.Duration
}

func newOffer(ladder plan.Ladder) offer {
	o := offer{leastStep: 2, slacks: [2]time.Duration{proto.MostBuffer, proto.MostBuffer}}
	for i := range ladder[1:] {
		o.leastStep = min(o.leastStep, float64(ladder[i+1])/float64(ladder[i]))
	}
	return o
}

// sentUpTo takes in that a tick has sent all that it could of what is due before a deadline.
func (o *offer) sentUpTo(now, deadline time.Duration) {
	if now >= o.spanEnd {
		o.slacks, o.spanEnd = [2]time.Duration{0, o.slacks[0]}, now+urgentWithin
	}
	o.slacks[0] = max(o.slacks[0], min(deadline-now, proto.MostBuffer))
}

func (o *offer) slack() time.Duration { return max(o.slacks[0], o.slacks[1]) }

// reserve is how much of what is bookable to keep from the higher rungs. weight is that of the segments to come, and
// payload what the wire carries with no slack taken off.
func (o *offer) reserve(bookable, payload plan.Kbps, weight float64, liveDelay time.Duration) plan.Kbps {
	lacking := max(0, 1-float64(o.slack())/(wantShare*float64(liveDelay)))
	left := float64(bookable) * (1 - slackGain*lacking)
	if weight > usualWeight {
		left /= weight
	}
	return max(0, bookable-plan.Kbps(max(left, float64(payload)*1.01/o.leastStep)))
}

// weight is the mean weight of the segments that the link's viewers will wish for next, each by its share.
func (l *Link) weight(now time.Duration) float64 {
	var weighted, shares float64
	for _, p := range l.paths {
		if ws := &p.wishes; len(ws.list) > 0 && ws.take != 0 && p == p.viewer.paths[0] {
			share := float64(l.Share(now, p.viewer.id))
			weighted += share * l.Store.Weight(ws.id(), ws.ref(&ws.list[len(ws.list)-1]).Seq+1)
			shares += share
		}
	}
	return (weighted + 1) / (shares + 1)
}
