package service

import (
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// twoLinks is a full hall in which each fan has a strong path to one link and a fair one to the other.
func twoLinks(durationS float64) hall {
	h := newHall(durationS,
		scenario.Link{ID: "L0", Kbps: 80_000, DelayMs: 6, JitterMs: 10, LossPercent: 0.5},
		scenario.Link{ID: "L1", Kbps: 80_000, DelayMs: 6, JitterMs: 10, LossPercent: 0.5})
	for i := range 64 {
		h.seat(scenario.Paths{h.Links[i%2].ID: plan.Kbps(25_000 + 300*i), h.Links[1-i%2].ID: plan.Kbps(12_000 - 70*i)}, 0)
	}
	return h
}

// Seven fans in eight stand up, and their bodies block their strong paths. The wires stay as they were.
func TestACrowdThatStandsUpIsNotASlowWire(t *testing.T) {
	t.Parallel()
	h := twoLinks(32)
	h.LiveDelayS = 1
	for i, v := range h.Viewers[8:] {
		near, far := h.Links[i%2].ID, h.Links[1-i%2].ID
		faded := scenario.Paths{near: plan.Kbps(300 + i*37%56*20), far: v.Paths[far]}
		h.add(scenario.Event{AtS: 12 + float64(i)/50, Do: scenario.Move, Viewer: v.ID, Paths: faded, Silent: true})
	}
	if quality := h.holds(t, 1)["quality"]; quality < 0.8 {
		t.Errorf("the quality is %.2f", quality)
	}
}

// The opposite: the paths stay as they were, and both wires silently fall to under half. A link that did not see that would stall everyone.
func TestWiresThatSagAreSeenInTime(t *testing.T) {
	t.Parallel()
	h := twoLinks(32)
	for _, l := range h.Links {
		h.add(scenario.Event{AtS: 12, Do: scenario.Rate, Node: l.ID, Kbps: 36_000, Silent: true})
	}
	if wait := h.holds(t, 1)["covered_wait_p99_s"]; wait > 1 {
		t.Errorf("the slowest fans wait %.2f s", wait)
	}
}

// The wire carries three times what the fans need. Up to 80 ms are added to each round trip of 10 ms.
func TestJitterIsNotASlowWire(t *testing.T) {
	t.Parallel()
	h := newHall(60, scenario.Link{ID: "L0", Kbps: 240_000, DelayMs: 5, JitterMs: 80})
	h.Ladder, h.PartShares = plan.Ladder{500, 800}, []float64{0.55, 0.05, 0.05, 0.05, 0.05, 0.05, 0.05, 0.05, 0.05, 0.05}
	for i := range 106 {
		h.seat(scenario.Paths{"L0": plan.Kbps(8000 + 400*i)}, 3)
	}
	if quality := h.holds(t, 1)["quality"]; quality < 0.9 {
		t.Errorf("the quality is %.2f", quality)
	}
}

// Two links of three fail, and their fans leave them. When they are whole again, nothing keeps them busy.
func TestAWireThatHasHealedIsSoonUsedAgain(t *testing.T) {
	t.Parallel()
	for _, kbps := range []plan.Kbps{0, 3000} {
		h := newHall(40, scenario.Link{ID: "L0", Kbps: 90_000, DelayMs: 3}, scenario.Link{ID: "L1", Kbps: 90_000, DelayMs: 3}, scenario.Link{ID: "L2", Kbps: 90_000, DelayMs: 3})
		for range 36 {
			h.seat(scenario.Paths{"L0": 30_000, "L1": 30_000, "L2": 30_000}, 1)
		}
		for _, link := range []string{"L0", "L1"} {
			h.add(scenario.Event{AtS: 8, Do: scenario.Rate, Node: link, Kbps: kbps, Silent: true, ForS: 4})
		}
		if quality := h.holds(t, 1)["quality"]; quality < 0.66 {
			t.Errorf("after a fall to %d kbit/s the quality is %.2f", kbps, quality)
		}
	}
}

// Every path has a long queue of its own, and no phone can read its signal.
func TestAHallOfWeakPathsIsNotASlowWire(t *testing.T) {
	t.Parallel()
	h := newHall(50, scenario.Link{ID: "L0", Kbps: 40_000, DelayMs: 3})
	h.Ladder = plan.Ladder{150, 250, 400, 650, 1000, 2000}
	for i := range 60 {
		h.seat(scenario.Paths{"L0": plan.Kbps(200 + 10*i)}, 0)
	}
	if quality := h.play(t, 1).Measures["quality"]; quality < 0.95 {
		t.Errorf("the quality is %.2f", quality)
	}
}

// Both wires carry under a third of what the links are told, from before the first fan comes. So they fill little by little.
func TestAWireThatIsSlowFromTheStartIsSeen(t *testing.T) {
	t.Parallel()
	slowFromTheStart(15, 1).alwaysHolds(t)
}

// Both wires carry under a third of what the links are told, from the start. The paths are far, and no phone can read its signal.
func TestAWireThatIsSlowFromTheStartIsSeenOverFarPaths(t *testing.T) {
	t.Parallel()
	h := slowFromTheStart(38, 0)
	for i := range h.Viewers { // eight come in a second
		h.Events[len(h.Links)+i].AtS = 0.5 + float64(i)/8
	}
	for seed := range uint64(4) {
		h.holds(t, seed+1)
	}
}

func slowFromTheStart(delayMs, signalFactor float64) hall {
	h := newHall(36, scenario.Link{ID: "L0", Kbps: 80_000, DelayMs: delayMs, JitterMs: 5}, scenario.Link{ID: "L1", Kbps: 80_000, DelayMs: delayMs, JitterMs: 5})
	for _, l := range h.Links {
		h.add(scenario.Event{AtS: 0.1, Do: scenario.Rate, Node: l.ID, Kbps: 24_000, Silent: true})
	}
	for i := range 48 {
		h.seat(scenario.Paths{h.Links[i%2].ID: plan.Kbps(25_000 + 300*i), h.Links[1-i%2].ID: plan.Kbps(12_000 - 70*i)}, signalFactor)
	}
	return h
}

// A link bounds the bytes in flight only on a wire that it has found slow, so a stop that is too short to measure draws in more paths.
// What matters is that a tap then waits no longer than the stop lasted.
func TestAShortStopOfAFullWireHardlyHoldsUpATap(t *testing.T) {
	t.Parallel()
	slowestStart := func(stops bool) float64 {
		h := newHall(30, scenario.Link{ID: "L0", Kbps: 40_000, DelayMs: 2})
		for range 40 {
			h.seat(scenario.Paths{"L0": 30_000}, 1)
		}
		for i := range 10 {
			at := 12 + 1.3*float64(i)
			if stops {
				h.add(scenario.Event{AtS: at, ForS: 0.04, Do: scenario.Rate, Node: "L0", Silent: true})
			}
			h.add(scenario.Event{AtS: at + 0.04, Do: scenario.Watch, Viewer: i, Feed: "main"})
		}
		return h.holds(t, 1)["start_p99_s"]
	}
	if usual, got := slowestStart(false), slowestStart(true); got > usual+0.04 {
		t.Errorf("the slowest tap takes %.3f s, and %.3f s if the wire never stops", got, usual)
	}
}
