package link_test

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/relay/relaytest"
)

// A fan seeks footage that the origins have lost, and its phone soon turns to the next that they have.
func TestTriesForALostSegmentDoNotDelayTheNext(t *testing.T) {
	t.Parallel()
	for _, speed := range []plan.Speed{plan.FullSpeed, plan.QuarterSpeed} {
		camera := relaytest.Live(take, -time.Minute, 0)
		camera.Lost = []int{22}
		b := newBench(t, camera)
		b.govern(1, 0)
		b.grants[0] = plan.Grant{Rung: 3, Base: 3, Split: []plan.Share{{Kbps: speed.Of(ladder[3])}}}
		b.wait(plan.Slot)
		e := b.open(0).ask(22, 3, 0)
		b.wait(2100 * ms)
		turned := b.now
		e.wants.Wishes = nil
		e.ask(23, 3, 0)
		if b.wait(3 * time.Second); e.wait(turned) > 200*ms {
			t.Errorf("at speed %v the next segment began after %v", speed, e.wait(turned))
		}
	}
}
