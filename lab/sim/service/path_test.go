package service

import (
	"fmt"
	"math"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

var keyFrameFirst = []float64{0.28, 0.08, 0.08, 0.08, 0.08, 0.08, 0.08, 0.08, 0.08, 0.08}

// The paths are far, and an estimate that has fallen is confirmed by the little that the path is then given. That alone puts fans two rungs under fair.
func TestAPathsEstimateRisesAgain(t *testing.T) {
	t.Parallel()
	wildNight(t, 293).alwaysHolds(t)
}

// Each fan needs all of its three paths for its fair rung, with nothing to spare. The plan often grants one under that.
func TestAPhoneDoesNotGoUnderAGrantThatOnlyJustMissedTheFairRung(t *testing.T) {
	t.Parallel()
	var links []scenario.Link
	for _, id := range []string{"L0", "L1", "L2"} {
		links = append(links, scenario.Link{ID: id, Kbps: 200_000, DelayMs: 20, JitterMs: 24})
	}
	h := newHall(40, links...)
	h.Ladder, h.SizeFactors, h.PartShares = plan.Ladder{800, 1200, 1800, 3200}, []float64{0.7, 0.7, 0.7, 1.3, 1.3, 1.3}, keyFrameFirst
	for range 30 {
		h.seat(scenario.Paths{"L0": 634, "L1": 634, "L2": 634}, 0)
	}
	h.staysFair(t)
}

// Each fan's good path fades to a trickle, and later heals. Its radio notices neither. The plan then gives that path next to nothing.
func TestAPathThatHasHealedIsSoonUsedAgain(t *testing.T) {
	t.Parallel()
	healingHall(8, 3).staysFair(t)
}

func (h hall) staysFair(t *testing.T) {
	t.Helper()
	for seed := range uint64(2) {
		if under := h.play(t, seed+1).Measures["two_under_fair"]; under > 0 {
			t.Errorf("network %d: %.0f segments were two rungs under fair", seed+1, under)
		}
	}
}

func healingHall(delayMs, jitterMs float64) hall {
	h := newHall(45, scenario.Link{ID: "L0", Kbps: 400_000, DelayMs: delayMs, JitterMs: jitterMs}, scenario.Link{ID: "L1", Kbps: 400_000, DelayMs: delayMs, JitterMs: jitterMs})
	h.PartShares = keyFrameFirst
	for i := range 12 {
		paths := scenario.Paths{"L0": plan.Kbps(4000 + 3000*i), "L1": 1200}
		id := h.seat(paths, 0)
		h.add(scenario.Event{AtS: 8 + float64(i)/6, Do: scenario.Move, Viewer: id, Paths: scenario.Paths{"L0": plan.Kbps(150 + 150*(i%3)), "L1": 1200}, Silent: true})
		h.add(scenario.Event{AtS: 20 + float64(i)/2, Do: scenario.Move, Viewer: id, Paths: paths, Silent: true})
	}
	return h
}

// No phone can read its signal, and the paths are all far weaker than the first guess, on a wire with room for all. The link doubts its wire.
// If it then measured no path, the bytes that it gave them by that guess would keep it in doubt.
func TestWeakPathsAreMeasuredWhileTheWireIsInDoubt(t *testing.T) {
	t.Parallel()
	h := newHall(30, scenario.Link{ID: "L0", Kbps: 200_000, DelayMs: 2, JitterMs: 1, LossPercent: 0.1})
	h.Ladder = plan.Ladder{120, 240, 460, 900, 1800, 3500, 6800, 9500}
	h.PartShares = keyFrameFirst
	for i := range 40 {
		h.seat(scenario.Paths{"L0": plan.Kbps(300 * math.Pow(1.1, float64(i)))}, 0)
	}
	h.alwaysHolds(t)
}

// Ten fans have paths of 28 Mbit/s to an idle link, and up to 96 ms are added to each round trip of 2 ms. Acknowledgements come in bunches.
func TestSocketsDoNotRunDryUnderLongJitter(t *testing.T) {
	t.Parallel()
	h := newHall(30, scenario.Link{ID: "L0", Kbps: 600_000, DelayMs: 1, JitterMs: 96})
	for range 10 {
		h.seat(scenario.Paths{"L0": 28_000}, 1)
	}
	h.alwaysHolds(t)
}

// Each fan reaches six links, and cannot read its signal. Only one path can carry the lowest rung, and for some it is not among the first four.
func TestAFanFindsItsOneGoodPathAmongMoreThanItCanHold(t *testing.T) {
	t.Parallel()
	var links []scenario.Link
	for _, id := range []string{"L0", "L1", "L2", "L3", "L4", "L5"} {
		links = append(links, scenario.Link{ID: id, Kbps: 100_000, DelayMs: 3})
	}
	h := newHall(40, links...)
	for _, good := range links {
		paths := scenario.Paths{}
		for _, l := range links {
			paths[l.ID] = 150
		}
		paths[good.ID] = 6000
		h.seat(paths, 0)
	}
	h.alwaysHolds(t)
}

// fiveLinks seats four fans who read their signals. Each has a strong path to L0, and four weak ones.
func fiveLinks(durationS float64, weak plan.Kbps) hall {
	var links []scenario.Link
	for _, id := range []string{"L0", "L1", "L2", "L3", "L4"} {
		links = append(links, scenario.Link{ID: id, Kbps: 200_000, DelayMs: 15, JitterMs: 3})
	}
	h := newHall(durationS, links...)
	h.PartShares = keyFrameFirst
	for range 4 {
		h.seat(scenario.Paths{"L0": 20_000, "L1": weak, "L2": weak, "L3": weak, "L4": weak}, 1)
	}
	return h
}

// The link goes silent after the fans have connected, and before their paths to it have shown any rate.
func TestAGoodPathThatWasSilentAtTheTapIsTakenUpAgain(t *testing.T) {
	t.Parallel()
	h := fiveLinks(40, 500)
	h.add(scenario.Event{AtS: 0.45, Do: scenario.Pause, Node: "L0", ForS: 3})
	h.alwaysHolds(t)
}

// Each fan reaches six links, and cannot read its signal. Its one strong path is the fifth or the sixth, and the ladder is fine.
func TestAStrongSpareIsFoundWithinTenSeconds(t *testing.T) {
	t.Parallel()
	var links []scenario.Link
	for i := range 6 {
		links = append(links, scenario.Link{ID: fmt.Sprint("L", i), Kbps: 200_000, DelayMs: 15, JitterMs: 3})
	}
	h := newHall(20, links...)
	h.Ladder, h.PartShares = plan.Ladder{120, 240, 460, 900, 1800, 3500, 6800, 9500}, keyFrameFirst
	for i := range 6 {
		paths := scenario.Paths{}
		for _, l := range links {
			paths[l.ID] = 700
		}
		paths[links[4+i%2].ID] = 30_000
		h.seat(paths, 0)
	}
	for network := uint64(1); network <= 20 && !t.Failed(); network++ { // most showed it
		h.holds(t, network)
	}
}

// The fans' good link dies for good. They need all four of their other paths for the lowest rung.
func TestTrialsOfADeadLinkDoNotStallAFan(t *testing.T) {
	t.Parallel()
	h := fiveLinks(60, 240)
	h.add(scenario.Event{AtS: 12, Do: scenario.Kill, Node: "L0", Disk: scenario.DiskKept})
	h.alwaysHolds(t)
}

// The same, but the link still answers. It sends wrong bytes.
func TestTrialsOfACorruptLinkDoNotStallAFan(t *testing.T) {
	t.Parallel()
	h := fiveLinks(60, 300)
	h.add(scenario.Event{AtS: 12, Do: scenario.Corrupt, Node: "L0"})
	h.alwaysHolds(t)
}

// Each fan's good link is its fifth, and stops for 3 s while some of them have it on trial.
func TestAGoodSpareWhoseLinkStopsDuringItsTrialIsTriedAgain(t *testing.T) {
	t.Parallel()
	h := fiveLinks(40, 500)
	h.Viewers, h.Events = nil, nil
	for range 15 {
		h.seat(scenario.Paths{"L0": 500, "L1": 500, "L2": 500, "L3": 500, "L4": 20_000}, 0)
	}
	h.add(scenario.Event{AtS: 4.2, Do: scenario.Pause, Node: "L4", ForS: 3})
	h.alwaysHolds(t)
}

// Each fan has one strong path to an idle link, with a round trip of 1 s. It takes them long to climb to their fair rung.
func TestFansPlayOverARoundTripOfASecond(t *testing.T) {
	t.Parallel()
	h := newHall(60, scenario.Link{ID: "L0", Kbps: 60000, DelayMs: 500})
	for range 3 {
		h.seat(scenario.Paths{"L0": 20000}, 1)
	}
	for network := uint64(1); network <= 2; network++ {
		if m := h.play(t, network).Measures; m["long_stalls_steady"] > 0 || m["segments"] < 3*25 {
			t.Errorf("network %d: they play %v segments, with %v steady waits", network, m["segments"], m["long_stalls_steady"])
		}
	}
}

// The next segment must be asked for a round trip before the last has come.
func TestFansDoNotWaitOverARoundTripOfASecondAndAHalf(t *testing.T) {
	t.Parallel()
	h := newHall(60, scenario.Link{ID: "L0", Kbps: 60000, DelayMs: 700})
	for range 2 {
		h.seat(scenario.Paths{"L0": 20000}, 1)
	}
	for network := uint64(1); network <= 3; network++ {
		if waits := h.play(t, network).Measures["long_stalls_steady"]; waits > 0 {
			t.Errorf("network %d: %v steady waits", network, waits)
		}
	}
}

// Each fan's only link that works is its fifth, and far away.
func TestAFarSpareIsTaken(t *testing.T) {
	t.Parallel()
	for _, roundTripMs := range []float64{500, 900} {
		h := fiveLinks(30, 500)
		h.Viewers, h.Events, h.Links[4].DelayMs = nil, nil, roundTripMs/2
		for range 2 {
			h.seat(scenario.Paths{"L0": 500, "L1": 500, "L2": 500, "L3": 500, "L4": 20_000}, 0)
		}
		for _, l := range h.Links[:4] {
			h.add(scenario.Event{AtS: 0.1, Do: scenario.Kill, Node: l.ID, Disk: scenario.DiskKept})
		}
		if played := h.play(t, 1).Measures["segments"]; played < 2*10 {
			t.Errorf("at a round trip of %v ms they play %v segments", roundTripMs, played)
		}
	}
}

// slowPathWaits counts the steady waits of fans near the camera, whose one path carries the lowest rung but not the next. In a light scene every
// part is one train, which passes the shaper at once.
func slowPathWaits(t *testing.T, network uint64) float64 {
	h := newHall(50, scenario.Link{ID: "L0", Kbps: 50_000, DelayMs: 4, JitterMs: 1})
	h.Ladder, h.LiveDelayS = plan.Ladder{344, 897, 2219}, 1.14
	h.SizeFactors = []float64{0.7, 0.7, 0.7, 0.92, 0.92, 1.25, 1.25, 0.55, 0.55, 0.55, 1.12, 1.12}
	for i := range plan.Kbps(12) {
		h.seat(scenario.Paths{"L0": 480 + 25*i}, 0)
	}
	return h.play(t, network).Measures["long_stalls_steady"]
}

func TestShortPartsDoNotMakeASlowPathSeemHealed(t *testing.T) {
	t.Parallel()
	var waits float64
	for network := range uint64(32) {
		waits += slowPathWaits(t, network+1)
	}
	if t.Log(waits, "steady waits"); waits > 34 { // 46 if the rests between parts are not counted
		t.Fail()
	}
}

func TestNoFanOnASlowPathClimbsIntoAWait(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "N-meter-22", "steady waits") {
		return
	}
	for network := uint64(1); network <= 100 && !t.Failed(); network++ { // about one in three shows it
		if waits := slowPathWaits(t, network); waits > 0 {
			t.Errorf("network %d had %v steady waits", network, waits)
		}
	}
}
