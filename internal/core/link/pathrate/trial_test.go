package pathrate

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// In both halls the link comes to deliver 60 Mbit/s, an equal share to each phone. Only holding back tells them apart.
func TestATrialTellsASlowWireFromFadedPaths(t *testing.T) {
	for _, fade := range []bool{false, true} {
		b := newBench()
		b.run(2 * time.Second)
		from, to := plan.Kbps(52_000), plan.Kbps(65_000)
		if b.wireKbps = 60_000; fade {
			b.wireKbps, from, to = 300_000, 298_000, 300_000
			for _, p := range b.phones {
				p.trueKbps = 500
			}
		}
		b.run(4 * time.Second)
		for range 20 {
			within(t, "the wire", b.wire.Kbps(), from, to)
			b.run(plan.Slot)
		}
	}
}

// The wire was never seen whole, and each path is rated at its share from the start. So nothing falls, and no path wants more.
func TestAWireIsTriedThoughItsPathsSeemToExplainIt(t *testing.T) {
	b := newBench()
	b.wireKbps = 60_000
	for _, p := range b.phones {
		p.Signal(0, 500)
	}
	b.run(4 * time.Second)
	within(t, "the wire", b.wire.Kbps(), 52_000, 65_000)
}

// One phone in twenty acknowledges late on purpose, and at once whenever the link holds back.
func TestAFewPhonesCannotSwayATrial(t *testing.T) {
	b := newBench()
	for range 1000 {
		for _, p := range b.phones[:6] {
			if p.trueKbps = 200; b.wire.trial.runs() {
				p.trueKbps = 100_000
			}
		}
		b.run(10 * ms)
		within(t, "the wire", b.wire.Kbps(), 298_000, 300_000)
	}
}

// One phone is as slow whatever the link does.
func TestOnePhoneCannotHideASag(t *testing.T) {
	b := newBench()
	b.phones, b.phones[0].trueKbps = b.phones[:20], 200
	b.run(2 * time.Second)
	b.wireKbps = 40_000
	b.run(2 * time.Second)
	within(t, "the wire", b.wire.Kbps(), 35_000, 44_000)
}

// What had arrived before the fall was still in the link's recent mean, and was taken for the wire's recovery.
func TestTheTrialOfADeepFallIsNotGivenUpAtOnce(t *testing.T) {
	b := newBench()
	b.run(2 * time.Second)
	b.wireKbps = 20_000
	for !b.wire.trial.runs() && b.now < 3*time.Second {
		b.run(2 * ms)
	}
	for range 100 {
		b.run(2 * ms)
		within(t, "the rate of writing", b.wire.rate, 10_000, 30_000)
	}
}

// The first fans of the evening come one by one, and each has a weak path that cannot read its signal.
func TestFirstFansOnWeakPathsDoNotMakeAWireSeemSlow(t *testing.T) {
	b := newBench()
	all := b.phones
	for i := range 200 {
		if b.phones = all[:min(i+1, 8)]; i < 8 {
			all[i].trueKbps = plan.Kbps(400 + 200*i)
			all[i].Signal(b.now, 0)
		}
		b.run(100 * ms)
		within(t, "the wire", b.wire.Kbps(), 298_000, 300_000)
	}
}

// Three phones of twenty acknowledge late on purpose, and at once whenever the link holds back.
func TestThreePhonesCannotSwayASmallLink(t *testing.T) {
	b := newBench()
	b.phones = b.phones[:20]
	for range 1000 {
		for _, p := range b.phones[:3] {
			if p.trueKbps = 200; b.wire.trial.runs() {
				p.trueKbps = 100_000
			}
		}
		b.run(10 * ms)
		within(t, "the wire", b.wire.Kbps(), 298_000, 300_000)
	}
}

// One phone takes all that it can, and next to nothing whenever the link holds back.
func TestOnePhoneThatStallsInTrialsCannotHideASag(t *testing.T) {
	b := newBench()
	b.phones = b.phones[:20]
	b.run(2 * time.Second)
	b.wireKbps = 40_000
	for range 200 {
		if b.phones[0].trueKbps = 100_000; b.wire.trial.runs() {
			b.phones[0].trueKbps = 200
		}
		b.run(10 * ms)
	}
	within(t, "the wire", b.wire.Kbps(), 35_000, 44_000)
}

// A sag is over, and the honest phones are at rest. Two others acknowledge late on purpose, and at once whenever the link holds back.
func TestTwoPhonesCannotKeepAHealedWireSlow(t *testing.T) {
	b := newBench()
	b.run(2 * time.Second)
	b.wireKbps = 60_000
	b.run(2 * time.Second)
	b.wireKbps, b.phones = 300_000, b.phones[:2]
	for i := 0; i < 1000 && !t.Failed(); i++ {
		for _, p := range b.phones {
			if p.trueKbps = 1000; b.wire.trial.runs() {
				p.trueKbps = 100_000
			}
		}
		b.run(10 * ms)
		within(t, "the wire", b.wire.Kbps(), 52_000, 300_000)
	}
}

// One phone of eight takes all that it can, and next to nothing whenever the link holds back.
func TestOnePhoneCannotHideTheSagOfAVerySmallLink(t *testing.T) {
	b := newBench()
	b.phones = b.phones[:8]
	b.wire.Tell(48_000)
	b.run(2 * time.Second)
	b.wireKbps = 16_000
	for range 1000 {
		if b.phones[0].trueKbps = 100_000; b.wire.trial.runs() {
			b.phones[0].trueKbps = 100
		}
		b.run(10 * ms)
	}
	within(t, "the wire", b.wire.Kbps(), 14_000, 18_000)
}

// Two phones of six do likewise, and get more or less while they stall.
func TestTwoPhonesCannotHideTheSagOfAVerySmallLink(t *testing.T) {
	for _, stalled := range []plan.Kbps{100, 600, 1100} {
		b := newBench()
		b.phones = b.phones[:6]
		b.wire.Tell(36_000)
		b.run(2 * time.Second)
		b.wireKbps = 12_000
		for range 1000 {
			for _, p := range b.phones[:2] {
				if p.trueKbps = 100_000; b.wire.trial.runs() {
					p.trueKbps = stalled
				}
			}
			b.run(10 * ms)
		}
		within(t, "the wire", b.wire.Kbps(), 10_500, 13_500)
	}
}

// Most paths are too weak for the slow wire to hold them up, so only the others speed up in a trial.
func TestManyWeakPathsDoNotHideASag(t *testing.T) {
	for _, c := range []struct {
		phones, weak       int
		weakKbps, wireKbps plan.Kbps
	}{{8, 5, 800, 9600}, {20, 15, 300, 24_000}, {60, 33, 300, 150_000}, {60, 45, 800, 72_000}} {
		b := newBench()
		b.phones, b.wireKbps = b.phones[:c.phones], plan.Kbps(6000*c.phones)
		b.wire.Tell(b.wireKbps)
		for i, p := range b.phones {
			if p.trueKbps = 20_000; i < c.weak {
				p.trueKbps = c.weakKbps
			}
			p.Signal(0, p.trueKbps)
		}
		b.run(2 * time.Second)
		b.wireKbps = c.wireKbps
		b.run(10 * time.Second)
		within(t, "the wire", b.wire.Kbps(), c.wireKbps*7/8, c.wireKbps*9/8)
	}
}
