package ceiling

import (
	"math"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/link/schedule"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// What a wire or a radio carries can be measured. What a processor does cannot: it differs by half with the length of the writes, and with
// what else the machine is doing. So a thrifty link goes by its slack alone. The plan is left as it is for as long as possible, since it
// would lower the floors too, and takes seconds to follow. Phones keep to their floors under any ceiling, unless they would stall.

const (
	// The ceiling falls from the grants to the lowest rung as the link lacks from shedLack to dryLack of the live delay.
	shedLack, dryLack = schedule.ThriftyLack + 0.05, 0.8
	// A link serves only the lowest rung once its pieces have been late for lowestAfter. It has fans wait after placesAfter, by when
	// the segments that had begun at higher rungs have ended.
	lowestAfter, placesAfter = plan.SegmentTime / 2, 2 * plan.SegmentTime
	// settleTime is how long fewer places take to show: a plan, the segment for which fans keep theirs, and the others' refilling.
	settleTime = 8 * plan.Slot
	// Each second, places grow by twice the part of its time that the worker has to spare under fullPercent. Slack would show too many only
	// when those who play are about to stall.
	fullPercent = 70
	allPlaces   = math.MaxInt
)

// strain is how far a link has given way for want of processor time.
type strain struct {
	ceiling    proto.Ceiling
	lowestOnly bool
	places     plan.Kbps
	// lateFor counts the time in which pieces have left late, and runs back twice as fast while the link has slack.
	lateFor       time.Duration
	at, settledAt time.Duration
	sent          plan.Kbps // a mean over a segment's time
}

// reviewStrain takes in a slack that no one viewer can set, and what the link sent in its last slot.
func (c *Controller) reviewStrain(now, slack time.Duration, sent plan.Kbps) {
	s, g, d := &c.strain, c.link.Governor(), &c.demand
	passed := min(now-s.at, plan.Slot)
	if s.at, s.ceiling = now, proto.NoCeiling; !g.Thrifty() {
		*s = strain{ceiling: proto.NoCeiling, places: allPlaces, at: now, sent: sent}
		return
	}
	s.sent += plan.Kbps(float64(sent-s.sent) * passed.Seconds() / plan.SegmentTime.Seconds())
	lack := max(0, c.scheduler.Lacking(slack)-shedLack) / (dryLack - shedLack)
	if given := min(lack+g.Saturation(), 1); given > 0 { // slack falls only after the worker is saturated, and a ceiling takes a segment to tell
		room := d.capped[d.top] - plan.Kbps(given*float64(d.capped[d.top]-d.capped[0]))
		s.ceiling = min(d.ceiling(room, 0, 1), proto.CeilingAt(d.top))
	}
	switch ledger := c.scheduler.Ledger; {
	case slack < 0 || g.Crawling():
		if passed == plan.Slot { // a tick is that long, and no end of a segment will change that
			passed *= 2
		}
		s.lateFor = min(s.lateFor+passed, placesAfter)
		s.lowestOnly = s.lowestOnly || s.lateFor >= lowestAfter
		refills := s.sent*3/4 > s.places && now < s.settledAt+settleTime
		if s.lateFor == placesAfter && now >= s.settledAt && !refills { // phones with empty buffers cost more than those that have refilled them
			s.places, s.settledAt = max(min(s.places, s.sent)*3/4, c.ladder[0]), now+settleTime
		}
	case s.places == allPlaces && lack == 0:
		s.lateFor = max(0, s.lateFor-2*passed)
		s.lowestOnly = s.lowestOnly && s.lateFor > 0
	case s.places == allPlaces:
	case lack > 0 || g.BusyPercent() >= fullPercent:
		s.lateFor = max(lowestAfter, s.lateFor-passed)
	case ledger.Fresh(now) && !ledger.TurnsAway(now):
		s.places, s.lateFor = allPlaces, lowestAfter
	default:
		growth := 2 * (1 - float64(g.BusyPercent())/fullPercent) * passed.Seconds()
		s.places = min(s.places+plan.Kbps(growth*float64(s.places)), c.estimator.Wire.Pace())
	}
}

// Strained is the ceiling that the processor alone sets.
func (c *Controller) Strained() proto.Ceiling { return c.strain.ceiling }

// LowestOnly tells whether the link has the processor time for no more than the lowest rung.
func (c *Controller) LowestOnly() bool { return c.strain.lowestOnly }

// Places is the most that the processor lets a plan grant. It is no limit unless even the lowest rung is too much.
func (c *Controller) Places() plan.Kbps { return c.strain.places }
