package ceiling

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/link/schedule"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// When a radio dies, its neighbours may have more fans than even the lowest rung has room for, seconds before a plan turns any away. Deadline order
// would then stall them all alike. So the dearest are deferred, which leaves them only the time that nobody else wants. The invariant is:
//
//	A fan whose lowest rung takes no more than an equal share of the time does not wait for one whose lowest rung takes more.
//
// Promise 5 covers only the first kind. They wait for each other only if the radio cannot even borrow the time, and the unsettled first.
// journal/faults-at-one-second.md has what each rule buys.

const (
	// Nobody is deferred until the radio lacks deferringLack of the live delay. It then keeps back the time to make that up in a segment.
	deferringLack = 0.5
	// A link that intrudes cannot see the radio's crowd, and takes itself to be one of so many senders there.
	intruders = 4
)

// crowd is who is on a radio, whether or not a plan knows of them.
type crowd struct {
	// roamersAir is how much of the other traffic may have been that of phones which have since been located here.
	roamersAir plan.Air
	// intrudesOn is on about how many radios that other senders fill the link's phones are.
	intrudesOn plan.Air
	places     []step // their lowest rungs, the dearest first
}

func (c *Controller) reviewRadio(now time.Duration, viewers int) {
	roamers, air := c.link.Roamers(now)
	switch c.crowd.roamersAir, c.crowd.intrudesOn = air, 0; {
	case c.estimator.Deserted(now): // they have gone to either side
		c.crowd.intrudesOn = 2
	case c.scheduler.Admission.Intrudes(now), c.scheduler.Admission.Guest() && 2*roamers > viewers: // they have yet to follow their roam to its sender
		c.crowd.intrudesOn = 1
	}
	c.estimator.Radio.Intrude(c.crowd.intrudesOn > 0)
	c.scheduler.ReviewTurns(now, c.slack, roamers)
}

// listPlaces returns what those that are served take together.
func (c *Controller) listPlaces() (all plan.Air) {
	places := c.crowd.places[:0]
	for p := range c.link.Paths() {
		if v := p.Viewer; p.Subscription.Feed != "" {
			v.LowestAir = c.airOf(v.Seat.ID(), c.ladder[0])
			place := step{costs: v.LowestAir}
			if v.Seat.Served() {
				place.saves = place.costs
			}
			places, all = append(places, place), all+place.saves
		}
	}
	slices.SortFunc(places, dearestFirst)
	c.crowd.places = places
	return all
}

// deferral is for a radio whose fans have little in hand, and would run dry at a load of over most.
func (c *Controller) deferral(now, inHand time.Duration, most plan.Air) (d schedule.Deferral) {
	all, usual, weight := c.listPlaces(), c.estimator.Radio.Usual(), c.weight(now)
	within := func(room plan.Air) plan.Air {
		cost, _ := shed(c.crowd.places, all, room)
		return cost
	}
	most = min(most, plan.Air(float64(usual)/weight))
	d = schedule.Deferral{Unsettled: within(most), Settled: within(most + c.crowd.roamersAir)} // what roamers took will be free again
	fair := usual*20/21 + c.crowd.roamersAir                                                   // promise 5 wants a tenth to spare, and the usual time may be underrated by half of that
	if places := c.crowd.places; c.crowd.intrudesOn > 0 {
		usual = usual * c.crowd.intrudesOn / intruders
		fair = usual
	} else if len(places) > 0 && places[len(places)-1].costs*plan.Air(len(places)) > fair { // none is covered, so there is nobody to give way to
		return d
	}
	aim := time.Duration((1 - deferringLack) * float64(c.scheduler.LiveDelay))
	refills := within(plan.Air(float64(min(c.estimator.Radio.Carries(), usual)) * (1 + float64(inHand-aim)/float64(plan.SegmentTime)) / weight))
	if unfair := overEqualShare(c.crowd.places, fair); unfair > 0 && refills > 0 {
		from := max(refills, unfair)
		d = schedule.Deferral{Unsettled: min(cmp.Or(d.Unsettled, from), from), Settled: min(cmp.Or(d.Settled, from), from)}
	}
	return d
}

// overEqualShare is the cost of the cheapest place that an equal share of some room does not pay for, or 0 if there is room for all.
func overEqualShare(places []step, room plan.Air) plan.Air {
	for i, place := range slices.Backward(places) {
		if place.costs*plan.Air(i+1) > room {
			return place.costs
		}
		room -= place.costs
	}
	return 0
}
