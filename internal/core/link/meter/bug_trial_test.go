package meter

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/lab/knownbug"
)

// The wire is whole throughout. Ten seconds after the fade, the link still offers the plan a small part of it.
func TestBugAWholeWireIsNotUnderratedWhileEveryPathCrawls(t *testing.T) {
	if knownbug.Fails(t, "N-meter-15") {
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
