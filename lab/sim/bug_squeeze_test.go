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

// Its fans are running dry already, so they were told to expect a long silence.
func TestAnEdgeThatHangsWhileItIsSwampedStallsNobodyForLong(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "N-supply-13", "waited for") {
		return
	}
	hangWhileShort(t, fullCores*0.3)
}

// Its phones have little in hand.
func TestAnEdgeThatHangsWhileItIsOverloadedStallsNobodyForLong(t *testing.T) {
	t.Parallel()
	hangWhileShort(t, fullCores/2)
}

// hangWhileShort then gives the other edges the time to take its fans.
func hangWhileShort(t *testing.T, cores float64) {
	for _, atS := range []float64{14, 16, 17} {
		_, gaps := playJudged(t, ringWithAGoal(), 0.3, func(w *world) {
			w.at(12, func() { w.giveEdges(cores) })
			w.at(atS, func() {
				w.giveEdges(0)
				w.edges[1].pause()
			})
		})
		for _, g := range gaps {
			if g.ToS > atS && g.ToS-g.FromS > 1 {
				t.Fatalf("after a hang at %v s, a fan waited for %.1f s: %+v", atS, g.ToS-g.FromS, g)
			}
		}
	}
}
