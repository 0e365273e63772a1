package meter

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

func TestProbesClearAWireButNotOfWhatItWasFoundToCarry(t *testing.T) {
	w := NewWire(0, 180_000)
	var now time.Duration
	measure := func(kbps plan.Kbps, probesWait bool) plan.Kbps {
		now += measureTime
		w.probes.now, w.delivered = now, kbps.Bytes(measureTime)
		for range 2 * probeMemory {
			w.probes.add(probesWait)
		}
		w.measure(now, true)
		return w.carried
	}
	within(t, "a wire with faded paths", measure(60_000, false), 179_000, 180_000)
	within(t, "a wire that sags", measure(60_000, true), 59_000, 61_000)
	within(t, "the same after one high measurement", measure(70_000, false), 100_000, 110_000)
	within(t, "the same after a usual one", measure(60_000, false), 59_000, 61_000)
	within(t, "the same with faded paths", measure(30_000, false), 59_000, 61_000)
}
