package meter

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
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

// One phone in twenty acknowledges late on purpose, and asks for a few packets at a time, so that its path rests ten times in a part.
func TestBugAFewPhonesCannotOutvoteTheOthersProbes(t *testing.T) {
	outvote(t, 10)
}

// The others fetch a segment at a time, as for a replay, and so probe a tenth as often.
func TestBugOnePhoneCannotOutvoteOthersThatRestOnceASegment(t *testing.T) {
	if knownbug.Fails(t, "N-meter-4") {
		return
	}
	outvote(t, 100)
}

// outvote has one path's probes wait at every step of 20 ms, and those of 19 others pass, each once in so many steps.
func outvote(t *testing.T, every int) {
	w := NewWire(0, 180_000)
	paths := make([]Path, 20)
	idle := Reading{RTT: 2 * ms, LeastRTT: 2 * ms}
	for i := range paths {
		paths[i].Wire = w
		paths[i].Signal(0, 20_000)
		paths[i].Polled(0, idle)
	}
	late := idle
	late.InFlight = leastProbeBytes
	jams := 0
	for step := range 500 {
		now := time.Duration(step) * 20 * ms
		w.Begin(now, now)
		for i := 1; i < len(paths); i++ {
			if (i-1)*(every/10)%every == step%every {
				paths[i].Wrote(now, leastProbeBytes)
				paths[i].Polled(now+2*ms, idle)
			}
		}
		paths[0].Wrote(now, leastProbeBytes)
		paths[0].Polled(now+18*ms, late)
		paths[0].Polled(now+19*ms, idle)
		if now >= plan.Slot && w.probes.jammed() { // by then all have been heard
			jams++
		}
	}
	if jams > 0 {
		t.Errorf("the wire seemed jammed at %d moments of 500", jams)
	}
}
