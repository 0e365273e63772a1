package ceiling

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/link/schedule"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// Other traffic can take far more than its mean for seconds, and a new ceiling takes a segment to change what phones ask for. So a radio
// gives way early, and it is those who take the most time that do, whatever their rungs. They go down to their floors, which are promise 5, to
// keep the buffers full. They go further only if the fans would otherwise stall for long, which is worse. And if even the lowest
// rung for all would run them dry, or is so heavy that the usual time cannot carry it, the dearest wait, and not everybody (places.go).
// Fans who have just tapped or roamed have no floor.

// These are parts of the live delay.
const (
	// usualLack goes on filming a part and sending it, on a radio that is merely full.
	usualLack = 0.2
	// A radio aims to have aimInHand after a segment and a half, at what it carries just now.
	aimInHand, aimWithin = 0.6, 3 * plan.SegmentTime / 2
	// A path that is astray begins again at the lowest rung once it lacks so much.
	astrayLack = 0.65
)

// bearable is the stall that a radio risks before it goes under the floors: half of what promise 5 allows. Most runs of other traffic end sooner than forecast.
const bearable = plan.Slot

// borrowing adds to what a radio carries the time that it would take from other traffic as its fans ran dry.
func borrowing(air plan.Air) plan.Air { return air * 5 / 4 }

// step is a viewer's giving up a rung that costs it some time.
type step struct{ costs, saves plan.Air }

func dearestFirst(a, b step) int { return cmp.Compare(b.costs, a.costs) }

// airDemand is what the plan in force asks of a radio.
type airDemand struct {
	load plan.Air
	// steps are the ways in which its viewers could take less, down to their floors. lastSteps go on from there. Each list has the dearest first.
	steps, lastSteps []step
}

// costOf is the time that a viewer's share would take at some rung.
func (c *Controller) costOf(g plan.Grant, rung plan.Rung) plan.Air {
	return c.airOf(g.Viewer, g.On(c.id)*c.ladder[rung]/c.ladder[g.Rung])
}

// airOf is not quite the same for any two viewers, or all equals would give way at once.
func (c *Controller) airOf(id plan.ViewerID, kbps plan.Kbps) plan.Air {
	return plan.AirOf(kbps, c.link.SoloKbps(id)) + plan.Air(id%61)
}

// floorOf is the rung that a viewer keeps while it can. One that has just tapped or roamed is promised none.
func floorOf(now time.Duration, v *schedule.Viewer, g plan.Grant) plan.Rung {
	if !v.Settled(now) {
		return 0
	}
	return g.Floor()
}

func (c *Controller) listSteps(now time.Duration, grants []plan.Grant) {
	r := &c.air
	r.load, r.steps, r.lastSteps = 0, r.steps[:0], r.lastSteps[:0]
	for _, g := range grants {
		if g.On(c.id) == 0 || g.Rung > c.ladder.Top() {
			continue
		}
		r.load += c.costOf(g, g.Rung)
		floor := g.Floor()
		if v := c.link.Scheduled(g.Viewer); v != nil {
			floor = floorOf(now, v, g)
		}
		for rung := g.Rung; rung > 0; rung-- {
			if s := (step{c.costOf(g, rung), c.costOf(g, rung) - c.costOf(g, rung-1)}); rung > floor {
				r.steps = append(r.steps, s)
			} else {
				r.lastSteps = append(r.lastSteps, s)
			}
		}
	}
	for _, steps := range [...][]step{r.steps, r.lastSteps} {
		slices.SortStableFunc(steps, dearestFirst)
	}
}

// radioLimit finds the most time that each viewer may take.
func (c *Controller) radioLimit(now, slack time.Duration) limit {
	r, radio, weight, delay := &c.air, c.estimator.Radio, c.weight(now), c.scheduler.LiveDelay
	inHand := min(slack-c.estimator.Wait(), delay)
	// leaving is the load that would leave so much in hand after some time.
	leaving := func(left, after time.Duration) plan.Air {
		return plan.Air(max(1-mostShed, 1+float64(inHand-left)/float64(after)) * float64(radio.Carries()) / weight)
	}
	usable := tolerance * (1 - mostShed*max(0, c.scheduler.Lacking(inHand)-usualLack)/(1-usualLack))
	if weight > usualWeight {
		usable /= weight
	}
	room := min(plan.Air(usable*float64(c.estimator.BookableAir())), leaving(time.Duration(aimInHand*float64(delay)), aimWithin))
	found, load := limit{ceiling: proto.NoCeiling}, r.load
	if c.scheduler.Ledger.Fresh(now) || c.crowd.intrudesOn > 0 { // with no plan, places go by seniority
		found.deferred = c.deferral(now, inHand, borrowing(leaving(0, plan.SegmentTime)))
	}
	if load*3/2 <= room {
		return found
	}
	found.ceiling = proto.CeilingAt(plan.MaxRungs - 1)
	found.under, load = shed(r.steps, load, room)
	found.floorsUnder, _ = shed(r.lastSteps, load, max(room, borrowing(leaving(-bearable, plan.SegmentTime))))
	return found
}

// shed takes steps until a load fits some room. It returns the cost of the last, or 0, and the load that is left.
func shed(steps []step, load, room plan.Air) (cost, left plan.Air) {
	for i := 0; i < len(steps) && load > room; i++ {
		cost, load = steps[i].costs, load-steps[i].saves
	}
	return cost, load
}

// radioCeiling is the highest rung of the path's grant that keeps to a limit.
func (c *Controller) radioCeiling(now time.Duration, p *schedule.Path, g plan.Grant, limit limit) proto.Ceiling {
	rung := g.Rung
	switch {
	case c.estimator.Deserted(now), p.Rate.QueuedElsewhere(), p.Rate.Astray(now) && p.Queued() && c.scheduler.Lacking(p.Due()-now) > astrayLack:
		return 0
	case rung > c.ladder.Top() || limit.under+limit.floorsUnder == 0:
		return limit.ceiling
	}
	exceeds := func(air plan.Air) bool { return air > 0 && c.costOf(g, rung) >= air }
	for rung > floorOf(now, p.Viewer, g) && exceeds(limit.under) || rung > 0 && exceeds(limit.floorsUnder) {
		rung--
	}
	return proto.CeilingAt(rung)
}
