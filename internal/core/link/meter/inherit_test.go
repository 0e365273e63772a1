package meter

import (
	"testing"
	"time"
)

// An edge that was cut off has measured its own fault, and still remembers the path when its link comes back.
func TestBugAnInheritedRateReplacesAnOlderMeasurementButNoNewerOne(t *testing.T) {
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
