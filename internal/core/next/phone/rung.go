package phone

import (
	"cmp"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/knob"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// This is the only place where a phone chooses a rung. It takes the granted one, which is fair and which the links have room
// for, unless that would keep its own fan waiting.

var (
	// startWithin is how long a fan who is waiting may wait for the bytes of a key frame.
	startWithin = knob.D("startWithin", 40)
	thinShare   = knob.F("thinShare", 0.33)
	giveWay     = knob.On("giveWay")
	thinMore    = knob.On("thinMore")
	fitOn       = knob.On("fit")
	floorOn     = knob.On("floor")
)

// settleTime is how long after a tap, a move or the loss of a path a viewer is in the steady state of promise 5.
const settleTime = 10 * time.Second

// situation is all that the choice depends on, besides the chooser's own state.
type situation struct {
	now     time.Duration
	grant   plan.Grant
	top     plan.Rung
	ceiling proto.Ceiling
	// planned says that some link can serve more than the lowest rung, and reach is what the paths carry together.
	planned bool
	reach   plan.Kbps
	// inHand is how long the viewing can play on, and stalled how long it has waited within this segment.
	inHand, aim, stalled time.Duration
}

type chooser struct {
	sizes     sizes
	settledAt time.Duration
	turn      proto.Ceiling
}

func (c *chooser) disturb(now time.Duration) { c.settledAt = now + settleTime }

func (c *chooser) choose(s situation) plan.Rung {
	if !s.planned {
		return 0
	}
	rung, floor := min(s.grant.Rung, s.top), plan.Rung(0)
	settled := floorOn && s.now >= c.settledAt && s.stalled < leaveAfter
	if settled {
		floor = max(0, min(s.grant.Base, rung)-1)
	}
	turn := (c.turn + proto.Ceiling(s.now/time.Second)) % proto.CeilingAt(1)
	rung = max(floor, min(rung, plan.Rung((s.ceiling+turn)/proto.CeilingAt(1))))
	thin := time.Duration(float64(s.aim) * thinShare)
	switch {
	case s.inHand == 0 && !settled:
		for rung > 0 && s.reach.Time(c.sizes.of(rung, 0, media.AllSlices)) > startWithin {
			rung--
		}
	case !giveWay:
	case s.inHand < thin && settled:
		rung = min(rung, s.grant.Base)
	case s.inHand < thin && thinMore:
		rung = max(0, rung-1)
	case s.inHand < thin:
		rung = min(rung, max(0, min(s.grant.Rung, s.top)-1))
	}
	for fitOn && rung > floor && s.reach.Time(c.sizes.segment(rung)) > plan.SegmentTime+(s.inHand-thin)/2 {
		rung--
	}
	return rung
}

func (c *chooser) weigh(h *media.Header, ladder plan.Ladder) { c.sizes.learn(h, ladder) }

// sizes foretells the length of parts from the last ones.
type sizes struct {
	ladder plan.Ladder
	// key and other are the length of a segment's first part and of any other over the nominal length of a part, or 0 until one has come.
	key, other float64
}

func (z *sizes) learn(h *media.Header, ladder plan.Ladder) {
	if h.Bytes == 0 || h.Ref.Rung > ladder.Top() {
		return
	}
	weight := float64(h.Bytes) / float64(ladder[h.Ref.Rung].Bytes(media.PartTime))
	if h.Index == 0 {
		z.key = weight
	} else {
		z.other = (weight + cmp.Or(z.other, weight)) / 2
	}
}

// of is about how long some slices of a part are. A key frame is at first taken for twice a part.
func (z *sizes) of(rung plan.Rung, index int, slices media.Slices) int {
	weight := z.other
	switch {
	case z.key == 0 && index == 0:
		weight = 2
	case index == 0:
		weight = z.key
	case z.other == 0:
		weight = 1
	}
	bitrate := plan.Kbps(800)
	if len(z.ladder) > 0 {
		bitrate = z.ladder[min(rung, z.ladder.Top())]
	}
	return int(weight*float64(bitrate.Bytes(media.PartTime))) * slices.Len() / media.SlicesPerPart
}

func (z *sizes) segment(rung plan.Rung) int {
	return z.of(rung, 0, media.AllSlices) + (media.Parts-1)*z.of(rung, 1, media.AllSlices)
}
