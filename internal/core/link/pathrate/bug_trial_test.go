package pathrate

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/lab/knownbug"
)

// The wire is whole throughout. Ten seconds after the fade, the link still offers the plan a small part of it.
func TestAWholeWireIsNotUnderratedWhileEveryPathCrawls(t *testing.T) {
	if knownbug.Fails(t, "N-meter-15", "the wire is") {
		return
	}
	b := newBench()
	b.phones = b.phones[:20]
	b.run(2 * time.Second)
	for _, p := range b.phones {
		p.trueKbps = 150
	}
	b.run(10 * time.Second)
	within(t, "the wire", b.wire.Kbps(), 250_000, 300_000)
}

// Half of the paths are weak. One phone of the others takes all that it can, and next to nothing whenever the link holds back.
func TestOnePhoneBesideManyWeakPathsCannotHideASag(t *testing.T) {
	if knownbug.Fails(t, "N-meter-17", "the wire is") {
		return
	}
	b := newBench()
	b.phones, b.wireKbps = b.phones[:24], 144_000
	b.wire.Tell(b.wireKbps)
	for _, p := range b.phones[12:] {
		p.trueKbps = 300
		p.Signal(0, p.trueKbps)
	}
	b.run(2 * time.Second)
	b.wireKbps = 28_800
	for range 1000 {
		if b.phones[0].trueKbps = 100_000; b.wire.trial.runs() {
			b.phones[0].trueKbps = 100
		}
		b.run(10 * ms)
	}
	within(t, "the wire", b.wire.Kbps(), 25_000, 32_400)
}

// Every path fades, and the wire is whole. A twelfth of the phones acknowledge late on purpose, and at once whenever the link holds back.
func TestATwelfthOfThePhonesCannotSwayATrialOfFadedPaths(t *testing.T) {
	if knownbug.Fails(t, "N-meter-18", "the wire is") {
		return
	}
	b := newBench()
	b.phones, b.wireKbps = b.phones[:24], 144_000
	b.wire.Tell(b.wireKbps)
	b.run(2 * time.Second)
	for _, p := range b.phones {
		p.trueKbps = 2000
	}
	for range 1000 {
		for _, p := range b.phones[:2] {
			if p.trueKbps = 200; b.wire.trial.runs() {
				p.trueKbps = 100_000
			}
		}
		b.run(10 * ms)
	}
	within(t, "the wire", b.wire.Kbps(), 126_000, 144_000)
}
