package ceiling

import (
	"math"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

const (
	// usualWeight is how far over nominal segments may run before the link makes room for them. Buffers absorb that much, and
	// a ceiling that followed every segment would change rungs all the time.
	usualWeight = 1.15
	// tolerance is how far the link's own reckoning of its capacity may be under the truth.
	tolerance = 1.04
	// A link whose viewers have nothing in hand keeps back mostShed of its capacity. Short of that it keeps back far less, by the power
	// shedCurve, since phones follow a segment later and would otherwise overshoot.
	mostShed, shedCurve = 0.4, 2.5
)

// demand is what the plan in force asks of a link.
type demand struct {
	// capped is the load if nobody took more than each rung. raised is that if all took each rung who could be owed it,
	// which is at most one more than their base.
	capped, raised [plan.MaxRungs]plan.Kbps
	top            plan.Rung // the highest granted
}

func demandOf(grants []plan.Grant, link plan.LinkID, ladder plan.Ladder) (d demand) {
	for _, g := range grants {
		share := g.On(link)
		if share == 0 || g.Rung > ladder.Top() {
			continue
		}
		d.top = max(d.top, g.Rung)
		for rung := range plan.Rung(len(ladder)) {
			d.capped[rung] += share * ladder[min(rung, g.Rung)] / ladder[g.Rung]
			d.raised[rung] += share * ladder[min(rung, g.Base+1)] / ladder[g.Rung]
		}
	}
	return d
}

// ceiling is that at which the load is room. payload is what the wire carries with nothing taken off, which tells the fair rung,
// and weight is the pictures'.
func (d *demand) ceiling(room, payload plan.Kbps, weight float64) proto.Ceiling {
	if d.capped[d.top]*3/2 <= room {
		return proto.NoCeiling
	}
	if d.capped[d.top] <= room {
		return proto.CeilingAt(plan.MaxRungs - 1)
	}
	for rung := d.top - 1; rung >= 0; rung-- {
		if d.capped[rung] <= room {
			return proto.CeilingAt(rung) + proto.CeilingAt(1)*proto.Ceiling(room-d.capped[rung])/proto.Ceiling(d.capped[rung+1]-d.capped[rung])
		}
		if max(float64(d.raised[rung+1]), weight*float64(d.capped[rung])) <= tolerance*float64(payload) {
			return proto.CeilingAt(rung)
		}
	}
	return 0
}

// wireLimit goes no more than one rung under the fair one, unless the pictures are so heavy that all of the wire could not carry that.
func (c *Controller) wireLimit(now, slack time.Duration) limit {
	given := math.Pow(c.scheduler.Lacking(slack), shedCurve)
	usable := tolerance * (1 - given*mostShed)
	weight := c.weight(now)
	if weight > usualWeight {
		usable /= weight
	}
	return limit{ceiling: c.demand.ceiling(plan.Kbps(usable*float64(c.scheduler.Admission.Usable())), c.estimator.Wire.Kbps().Payload(), weight)}
}
