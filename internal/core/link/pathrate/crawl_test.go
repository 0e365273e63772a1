package pathrate

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// crawler is one path whose bytes arrive evenly.
type crawler struct {
	Path
	now time.Duration
}

func newCrawler() *crawler {
	c := &crawler{Path: Path{Wire: NewWire(0, 300_000)}}
	c.Signal(0, 0)
	return c
}

// carry keeps the socket as full as it may be, or else writes only a status in each slot. It returns the most that was pending.
func (c *crawler) carry(kbps plan.Kbps, span time.Duration, full bool) (most int) {
	const step = 10 * ms
	for end := c.now + span; c.now < end; c.now += step {
		left := max(0, c.Pending()-kbps.Bytes(step))
		c.Polled(c.now, Reading{InFlight: left, RTT: 8*ms + min(kbps.Time(left), 300*ms), LeastRTT: 8 * ms})
		if full {
			c.Wrote(c.now, c.Room())
		} else if c.now%plan.Slot == 0 {
			c.Wrote(c.now, 80)
		}
		most = max(most, c.Pending())
	}
	return most
}

// A phone that is sent no whole frame for 2 s hangs up, and a grant that waits so long has expired.
func TestACrawlingPathIsNotHandedSecondsOfBytes(t *testing.T) {
	const kbps plan.Kbps = 24
	c := newCrawler()
	c.Signal(0, 2*kbps)
	c.carry(kbps, 30*time.Second, true)
	if holds := kbps.Time(c.carry(kbps, 10*time.Second, true)); holds > 1500*ms {
		t.Errorf("its socket holds %v of bytes", holds)
	}
}

// The path has faded for good, and is given nothing. Only the plan may hear that it could have healed.
func TestAPhoneIsNotToldWhatIsOnlyHopedOfAPath(t *testing.T) {
	c := newCrawler()
	c.carry(2000, 5*time.Second, true)
	c.carry(64, 20*time.Second, true)
	c.carry(64, 30*time.Second, false)
	within(t, "what the phone is told", c.Kbps(), 50, 80)
	within(t, "what the plan is told", c.Measured(), 1900, plan.Guess)
	c.carry(64, 2*time.Second, true)
	within(t, "what the plan is told once the path has been tried", c.Measured(), 50, 80)
}

// The lowest rung's parts are short, so a path can stand still with far less than a train on its way.
func TestAShortBacklogThatDoesNotMoveBoundsTheRate(t *testing.T) {
	c := newCrawler()
	c.Wrote(0, 4*packetBytes)
	for now := 10 * ms; now < 1800*ms; now += 10 * ms {
		c.Wire.arrived(now, packetBytes, false) // over another path
		c.Polled(now, Reading{InFlight: c.Pending(), RTT: 10 * ms, LeastRTT: 10 * ms})
	}
	within(t, "the path", c.Kbps(), 20, 50)
}
