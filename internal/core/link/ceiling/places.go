package ceiling

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/link/schedule"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// A radio may have more fans than even the lowest rung has room for: in a heavy scene, or when its neighbour has died. Deadline order would then
// stall them all alike. So the link finds the equal share of the time, and fans whose lowest rung takes more give way (schedule/order.go).
// Promise 5 covers only the others. Those wait for each other only if the radio cannot even borrow the time. The dearest are then
// deferred, the unsettled first, which leaves them only the time that nobody else wants. journal/who-gives-way.md has what each rule buys.

const (
	// Promise 5 covers a fan whose share is so many times the lowest rung, or more in a heavy scene.
	coverMargin = 1.1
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

// deferral is for a radio whose fans have some time in hand, and would run dry at a load of over most.
func (c *Controller) deferral(now, inHand time.Duration, most plan.Air) (d schedule.Deferral) {
	short := c.scheduler.Lacking(inHand) > schedule.DeferringLack
	if !short && c.limit.deferred.Equal == 0 { // the slack leaves out the dear, so it cannot say when they are back on their feet
		return d
	}
	all, usual, weight := c.listPlaces(), c.estimator.Radio.Usual(), c.weight(now)
	if short {
		most = min(most, plan.Air(float64(usual)/weight))
		d.Unsettled, _ = shed(c.crowd.places, all, most)
		d.Settled, _ = shed(c.crowd.places, all, most+c.crowd.roamersAir) // what roamers took will be free again
	}
	fair := plan.Air(float64(usual)*plan.Roughness/max(coverMargin, weight)) + c.crowd.roamersAir
	if places := c.crowd.places; c.crowd.intrudesOn > 0 {
		fair = usual * c.crowd.intrudesOn / intruders
	} else if len(places) > 0 && places[len(places)-1].costs*plan.Air(len(places)) > fair { // none is covered, so there is nobody to give way to
		return d
	}
	d.Equal = equalShare(c.crowd.places, fair)
	return d
}

// equalShare is what each may take of some room, with what those who need less leave of theirs. It is 0 if there is room for all.
func equalShare(places []step, room plan.Air) plan.Air {
	for i, place := range slices.Backward(places) {
		if place.costs*plan.Air(i+1) > room {
			return max(1, room/plan.Air(i+1))
		}
		room -= place.costs
	}
	return 0
}
