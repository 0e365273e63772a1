package service

import (
	"slices"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/rig"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// Each fan's second path has faded to next to nothing long ago. Its phone hangs up on it again and again, which is no news.
func TestAPathThatFadedLongAgoDoesNotUnsettleAPhone(t *testing.T) {
	t.Parallel()
	h := newHall(60, scenario.Link{ID: "L0", Kbps: 60_000, DelayMs: 8}, scenario.Link{ID: "L1", Kbps: 60_000, DelayMs: 8})
	h.SizeFactors = []float64{0.7, 0.7, 0.7, 1.3, 1.3, 1.3}
	for i := range 24 {
		id := h.seat(scenario.Paths{"L0": 20_000, "L1": 40_000}, 1)
		h.add(scenario.Event{AtS: 5 + float64(i)/5, Do: scenario.Move, Viewer: id, Paths: scenario.Paths{"L0": 20_000, "L1": plan.Kbps(20 + 10*i)}, Silent: true})
	}
	h.alwaysHolds(t)
}

// loseMainPath has the link that carries nearly all of each fan's video go for good. What is left is a path to a link, of some rates.
func loseMainPath(t *testing.T, fault scenario.Action, atS float64, path, link plan.Kbps, network uint64) {
	t.Helper()
	h := newHall(36, scenario.Link{ID: "L0", Kbps: 150_000, DelayMs: 8}, scenario.Link{ID: "L1", Kbps: link, DelayMs: 8})
	for range 12 {
		h.seat(scenario.Paths{"L0": 40_000, "L1": path}, 1)
	}
	h.add(scenario.Event{AtS: atS, Do: fault, Node: "L0", ForS: 30})
	if m := h.holds(t, network); m["long_stalls"] > 0 {
		t.Errorf("network %d, %s at %v s, with %d kbit/s left to a link of %d: %.0f long stalls", network, fault, atS, path, link, m["long_stalls"])
	}
}

// What is left is a weak path, or a link that is then full. The fault comes with most of the next segment in hand, or little of it.
func TestFansWhoLoseTheirMainPathStallForUnderASecond(t *testing.T) {
	t.Parallel()
	for _, fault := range []scenario.Action{scenario.Kill, scenario.Pause, scenario.Corrupt} {
		for _, atS := range []float64{15.3, 16.5} {
			for network := uint64(1); network <= 3; network++ {
				loseMainPath(t, fault, atS, 2000, 100_000, network)
				loseMainPath(t, fault, atS, 30_000, 20_000, network)
			}
		}
	}
}

// Paths lose so many packets that they fall silent now and then. No link fails.
func TestAPathThatOftenStopsIsNotTakenForAFailedLink(t *testing.T) {
	t.Parallel()
	wildNight(t, 920125).staysFair(t)
}

// In a scene of twice the nominal size, one rung under the fair one does not fit the path. The fan should get a lower one, and not stall.
// So only the waits count here.
func TestAFanShedsWhereOneRungUnderFairDoesNotFit(t *testing.T) {
	t.Parallel()
	h := newHall(70, scenario.Link{ID: "L0", Kbps: 300_000, DelayMs: 3})
	h.Ladder = plan.Ladder{800, 1400, 2400, 3200, 3400, 3600}
	h.SizeFactors = append(slices.Repeat([]float64{0.5}, 20), slices.Repeat([]float64{2}, 10)...)
	h.seat(scenario.Paths{"L0": 4000}, 1)
	if waits := h.play(t, 1).Measures["long_stalls_steady"]; waits > 0 {
		t.Errorf("the fan waited for over a second %.0f times", waits)
	}
}

// The same, where it is the link that has no room. Every promise holds, so nobody goes under the highest rung that fits.
func TestALinkShedsWhereOneRungUnderFairDoesNotFit(t *testing.T) {
	t.Parallel()
	h := newHall(50, scenario.Link{ID: "L0", Kbps: 48_000, DelayMs: 3})
	h.Ladder = plan.Ladder{800, 1400, 2400, 3200, 3400, 3600}
	h.SizeFactors = append(slices.Repeat([]float64{0.5}, 20), slices.Repeat([]float64{2}, 10)...)
	for range 12 {
		h.seat(scenario.Paths{"L0": 30_000}, 1)
	}
	h.alwaysHolds(t)
}

// Two dozen fans have a path of 14 Mbit/s to an idle link, and a much faster one to a full link. In a heavy scene one rung less would fit the first.
func TestAPhoneDoesNotCountOnAFastPathToAFullLink(t *testing.T) {
	t.Parallel()
	h := newHall(50,
		scenario.Link{ID: "L0", Kbps: 1_000_000, DelayMs: 21, JitterMs: 10, LossPercent: 1},
		scenario.Link{ID: "L1", Kbps: 60_000, DelayMs: 21, JitterMs: 10, LossPercent: 1})
	h.Ladder = plan.Ladder{800, 1550, 2750, 4250, 7750, 12000}
	h.SizeFactors = append(slices.Repeat([]float64{0.3}, 8), slices.Repeat([]float64{1.7}, 8)...)
	h.PartShares = []float64{0.37, 0.07, 0.07, 0.07, 0.07, 0.07, 0.07, 0.07, 0.07, 0.07}
	for i := range 24 {
		h.seat(scenario.Paths{"L0": plan.Kbps(14_200 + 10*i), "L1": 72_000}, 1)
	}
	for range 12 {
		h.seat(scenario.Paths{"L1": 30_000}, 1)
	}
	h.alwaysHolds(t)
}

// On a fine ladder, scenes of a few segments are heavier than a step. The buffers outlast them one rung under fair.
func TestNobodyShedsForAHeavySceneThatBuffersOutlast(t *testing.T) {
	t.Parallel()
	h := newHall(40, scenario.Link{ID: "L0", Kbps: 21_000, DelayMs: 3})
	h.Ladder = plan.Ladder{250, 370, 550, 650, 760, 810, 920}
	h.SizeFactors = append(slices.Repeat([]float64{0.7}, 5), slices.Repeat([]float64{1.33}, 3)...)
	for range 24 {
		h.seat(scenario.Paths{"L0": 30_000}, 1)
	}
	for seed := range uint64(2) {
		if m := h.holds(t, seed+1); m["two_under_fair"] > 0 || m["stall_max_s"] > 0 {
			t.Errorf("network %d: %v segments are two rungs under fair, and the longest stall is %v s", seed+1, m["two_under_fair"], m["stall_max_s"])
		}
	}
}

// The link is full, so it sends each part just in time and nobody has half of the aim in hand. Some taps begin too far back.
// The evening is long enough for their first 20 s to be under 1% of it.
func TestFansOnABusyLinkCatchUpWithoutLeavingOutPicture(t *testing.T) {
	t.Parallel()
	h := newHall(300, scenario.Link{ID: "L0", Kbps: 63_000, DelayMs: 3})
	h.Ladder, h.SizeFactors = plan.Ladder{800, 1400}, []float64{1.1}
	for range 40 {
		h.seat(scenario.Paths{"L0": 20_000}, 1)
	}
	for seed := range uint64(2) {
		if m := h.holds(t, seed+1); m["skipped_segments"] > 0 || m["live_delay_p99_s"] > 3.5 {
			t.Errorf("network %d: fans missed %.1f segments, and 1%% of those played were %.2f s behind", seed+1, m["skipped_segments"], m["live_delay_p99_s"])
		}
	}
}

// Links are so scarce that most fans wait. One makes three seeks within a second, the last two rough and in slow motion.
func TestARoughSeekThatHasToWaitLandsAtItsInstant(t *testing.T) {
	t.Parallel()
	wildNight(t, 30248).holds(t, 1)
}

// Heavy scenes on a fine ladder end just before the buffers would run dry, one rung under fair.
func TestNobodyShedsAtTheEndOfAHeavyScene(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 3 && !t.Failed(); seed++ {
		if n := wildNight(t, 21029).holds(t, seed)["two_under_fair"]; n > 0 {
			t.Errorf("network %d: %v segments are two rungs under fair at nominal sizes", seed, n)
		}
	}
}

// Six nearly full links lose 1% of their packets, and one hangs for 25 s. Fans who do not use it must stay fair. With too little doubt of a full link, most networks showed that they did not.
func TestFansStayFairOnFullLossyLinksWhileAnotherHangs(t *testing.T) {
	t.Parallel()
	s, err := scenario.Load("testdata/lossy-hall.json.gz")
	rig.Must(t, err)
	for network := uint64(1); network <= 12 && !t.Failed(); network++ {
		hall{s}.holds(t, network)
	}
}
