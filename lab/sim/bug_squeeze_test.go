package sim

import (
	"testing"

	"github.com/kestrel-fabric/kestrel/lab/knownbug"
)

// With half the time of TestBugFansWhoWaitStallNobodyAndAllRecover, what the fans who wait still cost is nearly all that the links have.
func TestBugSomeFansPlayOnLinksWithHardlyAnyProcessorTime(t *testing.T) {
	if knownbug.Fails(t, "N-supply-3") {
		return
	}
	squeezed(t, 1, 0.004, 0.003)
}
