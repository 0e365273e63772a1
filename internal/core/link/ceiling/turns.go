package ceiling

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/link/schedule"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// A radio gives equal turns to all who have packets waiting, whatever their deadlines and their grants, and each burst of other traffic is one more.
// A phone that needs a tenth of the time thus falls behind once ten are waiting, and a turn that it has not used is lost. So on a radio
// deadline order is not enough:
//
//   - The more time a phone needs, the further ahead of the others it is served. Package schedule does that.
//   - While one that uses every turn falls behind them, the window narrows, which leaves fewer of them waiting at once.
//   - It is told its floor. Only the phone knows whether it must go lower.
//
// journal/turns-on-radios.md has what each buys.

const (
	// RoamerAir is about what a phone takes while it counts as a roamer: an equal turn beside a dozen others, for half of that time.
	RoamerAir = plan.AllAir / 25
	// The window is narrower by mostNarrowed once a path is narrowedBehind the others, or behind schedule.GatheredLack if they have more in hand.
	mostNarrowed, narrowedBehind = 0.5, 400 * time.Millisecond
	// Each roamer that has not been located takes a turn of every round. Beside several, the window widens from roamedLack on, by up to mostWidened.
	roamedLack, mostWidened = 0.45, 3
	// A path is lagging once it lacks so much of the live delay.
	laggingLack = 0.5
)

// pressure is by how much the window should differ from its usual size. It widens as the radio's fans run dry, unless that would starve one who uses every turn.
func (c *Controller) pressure(now time.Duration) float64 {
	starved, others := proto.MostBuffer, proto.MostBuffer
	for _, p := range c.scheduler.Queue() {
		switch inHand := p.Due() - now; {
		case p.Starting(now) || p.Rate.Astray(now) || !c.scheduler.Entitled(now, p.Viewer, false):
		case p.Rate.AwaitsTurns(1):
			starved = min(starved, inHand)
		case inHand >= c.slack:
			others = min(others, inHand)
		}
	}
	behind := min(others, time.Duration((1-schedule.GatheredLack)*float64(c.scheduler.LiveDelay))) - starved
	narrowing := min(max(float64(behind)/float64(narrowedBehind), 0), 1)
	widening := max(0, 2*c.scheduler.Lacking(others)-1)
	if c.link.RoamersAir(now) > 2*RoamerAir {
		widening = mostWidened * min(max((c.scheduler.Lacking(others)-roamedLack)/schedule.GatheredLack, 0), 1)
	}
	return (1-narrowing)*widening - narrowing*mostNarrowed
}

// Lag is what the caller keeps for each path.
type Lag struct{ until time.Duration }

// ReviewPath notes a path that is falling behind although its socket is kept full.
func (c *Controller) ReviewPath(now time.Duration, p *schedule.Path, lag *Lag) {
	if p.Queued() && p.Rate.AwaitsTurns(2) && !p.Starting(now) && c.scheduler.Lacking(p.Due()-now) > laggingLack {
		lag.until = now + plan.SegmentTime/2
	}
}
