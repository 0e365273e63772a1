// Package ceiling tells one link's phones when to take less than their grants. It does no I/O, and times are readings of one monotonic clock.
//
// Deadline order cannot make bytes. When pictures run heavy, or a goal has emptied the buffers, somebody must take less than the plan has
// granted, and sooner than the next plans can say. So the link measures its slack, and tells its phones a ceiling: the rung at which their
// next segments would just fit. The less of the live delay they have in hand, the more it keeps back to refill their buffers. The invariant is:
//
//	The dearest rungs give way first, and to no more than one under the fair rung, unless fans would otherwise stall.
//
// That is promise 5. Slack falls whether the wire, the air or the processor is short, and the link gives way by that one signal, and comes back by it:
// first on sending early (package schedule), then on rungs, and last on places. wire.go says how much room a wire has, radio.go a
// radio, and processor.go a worker.
package ceiling

import (
	"iter"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/edge/overload"
	"github.com/kestrel-fabric/kestrel/internal/core/link/estimate"
	"github.com/kestrel-fabric/kestrel/internal/core/link/ledger"
	"github.com/kestrel-fabric/kestrel/internal/core/link/schedule"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// Link is what a Controller asks of its link.
type Link interface {
	Store() schedule.Store
	Governor() *overload.Governor
	// Paths has the oldest of each viewer, in a fixed order.
	Paths() iter.Seq[*schedule.Path]
	// Scheduled finds a viewer, or is nil. SoloKbps is the payload that one would get with a radio to itself.
	Scheduled(plan.ViewerID) *schedule.Viewer
	SoloKbps(plan.ViewerID) plan.Kbps
	// LowestOnly tells whether it lacks the processor time or the supply for more than the lowest rung.
	LowestOnly() bool
	// Roamers counts the phones that have lately been located on a radio, and says how much of its other traffic may have been theirs.
	Roamers(now time.Duration) (int, plan.Air)
}

// Controller is one link's. It is not safe for concurrent use.
type Controller struct {
	id        plan.LinkID
	ladder    plan.Ladder
	link      Link
	scheduler *schedule.Scheduler
	estimator *estimate.Estimator

	// These are of the plan in force.
	demand demand
	air    airDemand
	crowd  crowd
	// These are as of the last review. neediest is the viewer whose piece sets the slack, if any.
	slack                time.Duration
	limit, neediestLimit limit
	neediest             *schedule.Viewer
	weighed              float64
	weighAt              time.Duration
	strain               strain
}

// limit is what a link has room for. On a radio each viewer must also take less time than under, as far as its floor allows, and less
// than floorsUnder whatever its floor. Each is 0 if there is no such limit.
type limit struct {
	ceiling            proto.Ceiling
	under, floorsUnder plan.Air
	deferred           schedule.Deferral
}

// New has no ceiling.
func New(id plan.LinkID, link Link, s *schedule.Scheduler) *Controller {
	return &Controller{
		id: id, ladder: s.Ladder, link: link, scheduler: s, estimator: s.Estimator,
		slack: proto.MostBuffer, limit: limit{ceiling: proto.NoCeiling}, weighed: 1, strain: strain{ceiling: proto.NoCeiling, places: allPlaces},
	}
}

// Follow takes in a plan's grants.
func (c *Controller) Follow(now time.Duration, grants []plan.Grant) {
	if c.demand = demandOf(grants, c.id, c.ladder); c.estimator.Radio != nil {
		c.listSteps(now, grants)
	}
}

// Slack is how long before their deadlines pieces are being sent.
func (c *Controller) Slack() time.Duration { return c.slack }

// Ceiling is the link's.
func (c *Controller) Ceiling() proto.Ceiling { return min(c.limit.ceiling, c.strain.ceiling) }

// Review works both out for a link of so many viewers, unless its wire is on trial.
//
// A small link's slack leaves nobody out, since one fan who runs dry is much of its hall. But that one may be lying, so its deadlines lower
// only its own ceiling.
func (c *Controller) Review(now time.Duration, viewers int, last ledger.Slot) {
	s, liars := c.scheduler, estimate.Liars(viewers)
	if c.estimator.Wire.Trying() {
		return
	}
	c.slack, c.neediest = s.Slack(now, viewers, liars, c.roomy(last))
	if c.estimator.Radio != nil {
		c.reviewRadio(now, viewers)
	}
	c.neediestLimit = c.limitFor(now, c.slack)
	others := c.slack
	if c.setLimit(c.neediestLimit); liars == 0 {
		others, _ = s.Slack(now, viewers, 1, c.roomy(last))
		c.setLimit(c.limitFor(now, others))
	}
	c.reviewStrain(now, others, plan.RateOf(last.SentBytes, plan.Slot))
}

// roomy tells whether the link left a quarter of its last slot unused.
func (c *Controller) roomy(last ledger.Slot) bool {
	if r := c.estimator.Radio; r != nil {
		return last.Airtime < r.Free().Of(plan.Slot)*3/4 && r.Open()
	}
	return plan.RateOf(last.SentBytes, plan.Slot) < c.estimator.Wire.Kbps().Payload()*3/4
}

func (c *Controller) setLimit(l limit) { c.limit, c.scheduler.Deferral = l, l.deferred }

func (c *Controller) limitFor(now, slack time.Duration) limit {
	switch {
	case c.link.LowestOnly():
		return limit{}
	case c.estimator.Radio != nil:
		return c.radioLimit(now, slack)
	}
	return c.wireLimit(now, slack)
}

// Of is one path's ceiling.
func (c *Controller) Of(now time.Duration, p *schedule.Path) proto.Ceiling {
	limit := c.limit
	if p.Viewer == c.neediest {
		limit = c.neediestLimit
	}
	if c.estimator.Radio != nil && !c.link.LowestOnly() {
		if g, granted := c.scheduler.Ledger.Grant(now, p.Viewer.Seat.ID()); granted {
			limit.ceiling = c.radioCeiling(now, p, g, limit)
		}
	}
	return min(limit.ceiling, c.strain.ceiling)
}

// weight is the mean weight of the segments that the link's viewers will ask for next, each by its share.
func (c *Controller) weight(now time.Duration) float64 {
	if now < c.weighAt {
		return c.weighed
	}
	var weighted, shares float64
	for p := range c.link.Paths() {
		if _, last, _, ok := p.Subscription.Seqs(); ok {
			share := float64(p.Viewer.Share())
			weighted += share * c.link.Store().Weight(p.Subscription.ID(), last+1)
			shares += share
		}
	}
	c.weighed, c.weighAt = (weighted+1)/(shares+1), now+plan.Slot
	return c.weighed
}
