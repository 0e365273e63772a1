package meter

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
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

// The machine is always 10 ms late. Each overload has a cause of its own, and comes 10 s after the link has offered all of its wire.
func TestBugALateMachineRecoversWithinFiveSecondsFromOverloadsThatComeWhileItsPhonesClimb(t *testing.T) {
	if knownbug.Fails(t, "N-supply-12") {
		return
	}
	const fans, most = 100, 1_000_000
	ladder := plan.Ladder{800, 1100, 1500, 2200, 3000, 4200, 6000}
	p, rung, now := processor{allowance: most, places: most}, plan.Rung(0), time.Duration(0)
	run := func(span, late time.Duration) {
		for end := now + span; now < end; now += 20 * ms {
			p.woke(now, 20*ms, late)
			if p.Behind(late > overloadedAbove); now%plan.Slot == 0 {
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
	}
	for n := range 4 {
		run(10*time.Second, 10*ms)
		run(3*time.Second, 100*ms)
		ended := now
		for (p.lowestOnly || p.allowance < most*9/10) && now < ended+2*time.Minute {
			run(20*ms, 10*ms)
		}
		if now > ended+5*time.Second {
			t.Errorf("it offers all of its wire %v after overload %d", now-ended, n+1)
		}
	}
}
