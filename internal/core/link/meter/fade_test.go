package meter

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// The path has lost a packet, and its congestion control keeps it free of a queue. So nothing but its samples can show the fade.
func TestBugThePlanHearsOfAFadeOnALossyPath(t *testing.T) {
	p := Path{Wire: NewWire(0, 300_000)}
	p.Signal(0, 0)
	var now time.Duration
	carry := func(kbps plan.Kbps, span time.Duration) {
		for end := now + span; now < end; now += 10 * ms {
			p.Polled(now, Reading{Unsent: max(0, p.Pending()-kbps.Bytes(10*ms)), Resent: packetBytes, RTT: 30 * ms, LeastRTT: 30 * ms, AllowedKbps: kbps})
			p.Wrote(now, p.Room())
		}
	}
	carry(8000, 3*time.Second)
	carry(1000, plan.Slot)
	within(t, "the path after a run of losses", p.Measured(), 7000, 8500)
	carry(8000, time.Second)
	carry(1000, 2*time.Second)
	within(t, "the faded path", p.Measured(), 900, 1200)
}
