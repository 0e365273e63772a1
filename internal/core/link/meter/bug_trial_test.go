package meter

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/lab/knownbug"
)

// One phone of eight takes all that it can, and next to nothing whenever the link holds back.
func TestBugOnePhoneCannotHideTheSagOfAVerySmallLink(t *testing.T) {
	if knownbug.Fails(t, "N-meter-12") {
		return
	}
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
