package pathrate

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// An edge that was cut off has measured its own fault, and still remembers the path when its link comes back.
func TestAnInheritedRateReplacesAnOlderMeasurementButNoNewerOne(t *testing.T) {
	p := Path{Wire: NewWire(0, 100_000)}
	p.Signal(0, 0)
	p.set(time.Second, 136)
	if p.Inherit(9*time.Second, 50_000); p.Kbps() != 50_000 {
		t.Errorf("it goes by %d kbit/s", p.Kbps())
	}
	p.set(10*time.Second, 3000)
	if p.Inherit(9*time.Second, 50_000); p.Kbps() != 3000 {
		t.Errorf("after a measurement it goes by %d kbit/s", p.Kbps())
	}
}

// Another edge is lent a third of a slow wire, and sends none of it.
func TestWhatOtherEdgesWereLentRaisesNoEstimate(t *testing.T) {
	b := newBench()
	b.run(2 * time.Second)
	b.wireKbps = 60_000
	b.run(4 * time.Second)
	for range 5000 {
		b.wire.Foreign(plan.Kbps(20_000).Bytes(2 * ms))
		b.run(2 * ms)
		if b.wire.Kbps() > 70_000 {
			t.Fatalf("at %v the wire is taken to carry %d kbit/s", b.now, b.wire.Kbps())
		}
	}
}
