package pathrate

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

func TestASlowWireThatWasClearedWhileHardlyFullIsSoonTriedAgain(t *testing.T) {
	b := newBench()
	b.run(2 * time.Second)
	b.wireKbps = 60_000
	b.run(4 * time.Second)
	calm := spell{time: measureTime, delivered: 1, arrived: 1, backlogs: 10 * measureTime}
	for range 2 {
		b.wire.trial = trial{kbps: 60_000, earlier: 60_000, before: calm, during: calm}
		b.wire.clearWire(b.now)
	}
	b.run(1500 * ms)
	within(t, "the wire", b.wire.Kbps(), 52_000, 65_000)
}

// The shaper of a path of 200 kbit/s lets two trains pass at once.
func TestTheSilenceAfterATrainIsNotTakenForACrawl(t *testing.T) {
	w := NewWire(0, 300_000)
	p := Path{Wire: w}
	p.Signal(0, 0)
	p.Wrote(0, 3*trainBytes)
	for now := 10 * ms; now < plan.Kbps(200).Time(2*trainBytes); now += 50 * ms {
		w.arrived(now, packetBytes, false)
		p.Polled(now, Reading{Unsent: trainBytes - packetBytes, InFlight: packetBytes, RTT: 8 * ms, LeastRTT: 8 * ms})
	}
	within(t, "the path", p.Kbps(), 180, 300)
}
