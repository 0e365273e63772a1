package pathrate

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// One phone connects again and again, and holds up each handshake. Honest weak paths' own queues would then pass for jitter.
func TestOnePhoneCannotMakeAWireSeemToHaveJitter(t *testing.T) {
	w := NewWire(0, 300_000)
	connect := func(viewer plan.ViewerID, handshake time.Duration) {
		p := &Path{Wire: w, Viewer: viewer}
		p.Signal(0, 0)
		p.Polled(0, Reading{RTT: handshake, LeastRTT: handshake})
		p.Wrote(0, 4*trainBytes)
		p.Polled(20*ms, Reading{RTT: 8 * ms, LeastRTT: 8 * ms})
	}
	for viewer := range plan.ViewerID(3) {
		connect(viewer, 8*ms)
	}
	for range 20 {
		connect(9, 200*ms)
	}
	if w.handshakes.median != 0 {
		t.Errorf("one phone has made the usual handshake %v late", w.handshakes.median)
	}
	for viewer := range plan.ViewerID(5) {
		connect(10+viewer, 48*ms)
	}
	if w.handshakes.median != 40*ms {
		t.Errorf("five more phones were 40 ms late, and the usual handshake is %v", w.handshakes.median)
	}
}
