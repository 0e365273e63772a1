package service

import (
	"flag"
	"fmt"
	"slices"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// slow adds the remaining networks; no gain was measured. It is off because they take four minutes. Turn it on after a change to the
// phone (journal/test-time.md).
var slow = flag.Bool("slow", false, "play every network of the longer tests, as make test-full does")

// Thirty-one fans fill three far links of 4.5 Mbit/s, and the picture grows a quarter heavier. No link fails.
func TestFansOnSmallFullLinksDoNotWaitWhenThePictureGrowsHeavier(t *testing.T) {
	t.Parallel()
	h := wildNight(t, 53032)
	for network := uint64(9); network <= 80 && !t.Failed(); network++ { // about one in eight used to break it
		h.holds(t, network)
	}
}

// Three fans on weak paths to an idle link watch at quarter speed, until the origins' window overtakes them.
func TestFansWhomTheWindowOvertakesDoNotWait(t *testing.T) {
	t.Parallel()
	h := newHall(60, scenario.Link{ID: "L0", Kbps: 30_000, DelayMs: 5})
	for i := range 3 {
		fan := h.seat(scenario.Paths{"L0": 900}, 1)
		h.add(scenario.Event{AtS: 20 + float64(i)*0.7, Do: scenario.Seek, Viewer: fan, BackS: 10, Speed: 0.25})
	}
	h.alwaysHolds(t)
}

// Four fans have lossy paths with little room over their rung. A light segment is followed by one of over twice the nominal size,
// and most of that is its key frame. The lowest rung would have come in time.
func TestAHeavyKeyFrameAfterALightSceneDoesNotStallAFan(t *testing.T) {
	t.Parallel()
	h := newHall(26, scenario.Link{ID: "L0", Kbps: 30_000, DelayMs: 5, LossPercent: 5})
	h.Ladder = plan.Ladder{800, 1650, 3000}
	h.SizeFactors = append(slices.Repeat([]float64{1}, 11), 0.5, 2.2, 1.8, 1, 1)
	h.PartShares = append([]float64{0.73}, slices.Repeat([]float64{0.03}, 9)...)
	for i := range plan.Kbps(4) {
		h.seat(scenario.Paths{"L0": 1800 + i*120}, 1)
	}
	h.alwaysHolds(t)
}

// Small, far links are full, the fans are near the camera, and a scene of twice the size follows a light one.
func TestFansOnSmallFullLinksDoNotAllBeginAgainInAHeavyScene(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "N-phone-73", "no steady wait") {
		return
	}
	h := wildNight(t, 930099)
	for network := uint64(1); network <= 20 && !t.Failed(); network++ {
		h.holds(t, network)
	}
}

// A fan taps while one of its two paths crawls.
func TestOnlyATapsFirstSegmentsAreDatedByIt(t *testing.T) {
	t.Parallel()
	h, networks := wildNight(t, 940480), uint64(12)
	if *slow {
		networks = 60
	}
	for network := uint64(1); network <= networks; network++ { // one in twelve shows it
		t.Run(fmt.Sprint("network ", network), func(t *testing.T) {
			t.Parallel()
			h.holds(t, network)
		})
	}
}
