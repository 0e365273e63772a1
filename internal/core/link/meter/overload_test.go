package meter

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// Others keep the core busy. The link is a little late until its phones, which climb a rung with each segment, reach one that overloads it.
func TestATryIsBlamedForAnOverloadThatComesOnlyAtTheTopOfTheClimb(t *testing.T) {
	const fans, most = 100, 1_000_000
	ladder := plan.Ladder{800, 1100, 1500, 2200, 3000, 4200, 6000}
	for tooHigh := plan.Rung(1); tooHigh <= ladder.Top(); tooHigh++ {
		p, rung, overloads := processor{allowance: most, places: most}, plan.Rung(0), 0
		for now := time.Duration(0); now < 5*time.Minute; now += 20 * ms {
			late, was := 20*ms, p.overloaded
			if rung >= tooHigh {
				late = 60 * ms
			}
			if p.woke(now, 20*ms, late); p.overloaded && !was {
				overloads++
			}
			if p.Behind(p.overloaded && rung > 0); now%plan.Slot == 0 {
				p.adjust(fans*ladder[rung], fans*ladder[rung], most/10, most, false)
			}
			switch {
			case now%plan.SegmentTime != 0:
			case p.lowestOnly:
				rung = 0
			case rung < ladder.Top() && fans*ladder[rung+1] <= p.allowance:
				rung++
			}
		}
		if overloads > 8 {
			t.Errorf("in five minutes rung %d overloaded it %d times", tooHigh, overloads)
		}
	}
}
