package sim

import (
	"fmt"
	"testing"

	"github.com/kestrel-fabric/kestrel/lab/knownbug"
)

// With half the time of TestFansWhoWaitStallNobodyAndAllRecover, what the fans who wait still cost is nearly all that the links have.
func TestSomeFansPlayOnLinksWithHardlyAnyProcessorTime(t *testing.T) {
	if knownbug.Fails(t, "N-supply-3", "had no picture") {
		return
	}
	squeezed(t, 1, 0.004, 0.003)
}

// This is the harder squeeze of TestFansWhoWaitStallNobodyAndAllRecover, and a slightly harder one, which settles too late on about one network in 20.
// Any change of a message draws them all anew, so the mark cannot count on one.
//
//suite:test full
func TestASqueezedHallKeepsItsLeaderAndAnEighthOfItsFansOnEveryNetwork(t *testing.T) {
	if knownbug.MayFail(t, "N-supply-10", "had no picture") {
		return
	}
	for network := uint64(1); network <= 160; network++ {
		t.Run(fmt.Sprint("network ", network), func(t *testing.T) {
			t.Parallel()
			if network <= 40 {
				squeezed(t, network, 0.005)
			} else {
				squeezed(t, network, 0.006)
			}
		})
	}
}
