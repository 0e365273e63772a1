package phone_test

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/phone"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/relay/relaytest"
)

// At quarter speed each segment costs a viewer four fetches of its allowance.
func TestAFanWhoKeepsSeekingInSlowMotionNeverWaitsASecond(t *testing.T) {
	t.Parallel()
	h := newHall(t, 1, relaytest.Replay(1, 60))
	h.links[0].kbps = 50_000
	h.phone.Move(h.now, []phone.Reach{{SignalKbps: 50_000}})
	h.grant.Rung = ladder.Top()
	h.grant.Split = []plan.Share{{Kbps: plan.QuarterSpeed.Of(ladder[ladder.Top()])}}
	for i := range time.Duration(14) {
		h.seek(phone.Cue{Take: 1, At: i*8*time.Second + 1500*ms, Speed: plan.QuarterSpeed})
		h.run(1500 * ms)
		if _, waited := h.firstShown(); waited > time.Second {
			t.Errorf("seek %d waited %v", i, waited)
		}
	}
}
