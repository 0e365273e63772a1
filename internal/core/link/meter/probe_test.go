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
		w.delivered = kbps.Bytes(measureTime)
		for voter := range leastVoters {
			w.probes.add(verdict{voter, now, probesWait})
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
	w.flight.waiting = len(paths) // or no wait would count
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

// Eight paths deliver a tenth of what the wire is said to carry, and want no more. All their probes have waited.
func TestBugProbesShowAFullWireWhereRoundTripsBearThemOut(t *testing.T) {
	for _, c := range []struct {
		usual, rtt time.Duration
		full       bool
	}{{usual: 10 * ms, rtt: 90 * ms, full: true}, {usual: 70 * ms, rtt: 90 * ms}} {
		w := NewWire(0, 180_000)
		w.recent = plan.Kbps(18_000).Bytes(measureTime / 2)
		for voter := range 8 {
			w.probes.add(verdict{voter: voter, waited: true})
			w.Count(&Path{Wire: w, kbps: 2000, usualRTT: c.usual, reading: Reading{InFlight: 20_000, RTT: c.rtt, LeastRTT: 10 * ms}})
		}
		if w.End(0, false, 0); w.crowded != c.full {
			t.Errorf("with round trips of %v that are usually %v, crowded is %v", c.rtt, c.usual, w.crowded)
		}
	}
}

// Eight far paths stand in a queue, and five of their probes have waited. Only a short queue at the wire would have let three pass.
func TestBugHalfOfTheProbesShowAQueueShorterThanARoundTrip(t *testing.T) {
	for rtt, full := range map[time.Duration]bool{125 * ms: false, 200 * ms: true, 400 * ms: false} {
		w := NewWire(0, 180_000)
		w.recent = plan.Kbps(18_000).Bytes(measureTime / 2)
		for voter := range 8 {
			w.probes.add(verdict{voter: voter, waited: voter < 5})
			w.Count(&Path{Wire: w, kbps: 2000, usualRTT: 130 * ms, reading: Reading{InFlight: 20_000, RTT: rtt, LeastRTT: 120 * ms}})
		}
		if w.End(0, false, 0); w.crowded != full {
			t.Errorf("with round trips of %v that are usually 130 ms, crowded is %v", rtt, w.crowded)
		}
	}
}

// The first fans of the evening come one by one, and the second packet of each waits for its own weak path.
func TestBugProbesWithNobodyAheadDoNotJamAWire(t *testing.T) {
	w := NewWire(0, 180_000)
	for i := range 8 {
		now, p := time.Duration(i)*100*ms, Path{Wire: w}
		w.Begin(now, now)
		p.Signal(now, 0)
		p.Polled(now, Reading{RTT: 2 * ms, LeastRTT: 2 * ms})
		p.Wrote(now, leastProbeBytes)
		p.Polled(now+30*ms, Reading{InFlight: leastProbeBytes, RTT: 2 * ms, LeastRTT: 2 * ms})
	}
	if w.probes.jammed() {
		t.Error("the wire seems jammed")
	}
}
