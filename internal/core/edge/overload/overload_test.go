package overload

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
		g, rung, overloads := Governor{allowance: most, places: most}, plan.Rung(0), 0
		for now := time.Duration(0); now < 5*time.Minute; now += 20 * ms {
			late, was := 20*ms, g.overloaded
			if rung >= tooHigh {
				late = 60 * ms
			}
			if g.woke(now, 20*ms, late); g.overloaded && !was {
				overloads++
			}
			if g.Behind(g.overloaded && rung > 0); now%plan.Slot == 0 {
				g.adjust(fans*ladder[rung], fans*ladder[rung], most/10, most, false)
			}
			switch {
			case now%plan.SegmentTime != 0:
			case g.lowestOnly:
				rung = 0
			case rung < ladder.Top() && fans*ladder[rung+1] <= g.allowance:
				rung++
			}
		}
		if overloads > 8 {
			t.Errorf("in five minutes rung %d overloaded it %d times", tooHigh, overloads)
		}
	}
}

// The machine is always 10 ms late. Each overload has a cause of its own, and comes 10 s after the link has offered all of its wire.
func TestALateMachineRecoversWithinFiveSecondsFromOverloadsThatComeWhileItsPhonesClimb(t *testing.T) {
	if knownbug.Fails(t, "N-supply-12", "it offers all of its wire") {
		return
	}
	const fans, most = 100, 1_000_000
	ladder := plan.Ladder{800, 1100, 1500, 2200, 3000, 4200, 6000}
	g, rung, now := Governor{allowance: most, places: most}, plan.Rung(0), time.Duration(0)
	run := func(span, late time.Duration) {
		for end := now + span; now < end; now += 20 * ms {
			g.woke(now, 20*ms, late)
			if g.Behind(late > overloadedAbove); now%plan.Slot == 0 {
				g.adjust(fans*ladder[rung], fans*ladder[rung], most/10, most, false)
			}
			switch {
			case now%plan.SegmentTime != 0:
			case g.lowestOnly:
				rung = 0
			case rung < ladder.Top() && fans*ladder[rung+1] <= g.allowance:
				rung++
			}
		}
	}
	for n := range 4 {
		run(10*time.Second, 10*ms)
		run(3*time.Second, 100*ms)
		ended := now
		for (g.lowestOnly || g.allowance < most*9/10) && now < ended+2*time.Minute {
			run(20*ms, 10*ms)
		}
		if now > ended+5*time.Second {
			t.Errorf("it offers all of its wire %v after overload %d", now-ended, n+1)
		}
	}
}

const ms = time.Millisecond
