package pathrate

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

func TestAPathThatIsHungUpOnBeforeItIsMeasuredLosesItsOldRate(t *testing.T) {
	for handshake, want := range map[time.Duration]plan.Kbps{20 * ms: 38_000, 90 * ms: 131} {
		w := NewWire(0, 300_000)
		first, second := Path{Wire: w}, Path{Wire: w}
		first.Signal(0, 40_000)
		first.Polled(0, Reading{RTT: 16 * ms, LeastRTT: 16 * ms})
		first.Wrote(ms, 6*trainBytes)
		first.Polled(2*time.Second, Reading{Unsent: 5 * trainBytes, RTT: 16 * ms, LeastRTT: 16 * ms})
		second.Resume(&first)
		second.Polled(3*time.Second, Reading{RTT: handshake, LeastRTT: 16 * ms})
		within(t, "the path after a handshake of "+handshake.String(), second.Kbps(), want, want)
	}
}
