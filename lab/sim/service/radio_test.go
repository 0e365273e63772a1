package service

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// oneRadio has fans with these solo rates, which the locator tells exactly.
func oneRadio(durationS, busyPercent float64, solos ...plan.Kbps) hall {
	h := newHall(durationS, scenario.Link{ID: "L0", Kbps: 1_000_000, Air: 0.88, BusyPercent: busyPercent, DelayMs: 5})
	h.Edges, h.Locator = 2, scenario.Locator{AfterS: 1, RateEveryS: 1}
	for _, solo := range solos {
		h.seat(scenario.Paths{"L0": solo}, 0)
	}
	return h
}

// The lowest rung for all just fits, until the picture grows a third heavier. Three phones take a quarter of the radio.
func TestOnlyTheDearestWaitWhenARadioCannotCarryAHeavyScene(t *testing.T) {
	t.Parallel()
	h := oneRadio(50, 0, append(slices.Repeat([]plan.Kbps{75_000}, 54), 12_000, 12_000, 12_000)...)
	h.SizeFactors = append(slices.Repeat([]float64{1}, 12), slices.Repeat([]float64{1.35}, 20)...)
	if wait := h.holds(t, 1)["covered_wait_p99_s"]; wait == 0 || wait > 0.3 {
		t.Errorf("the strong phones wait %.2f s", wait)
	}
}

// The lowest rung for all takes the whole of what other traffic leaves on average, and a mean of 20 s shows a run of it too late.
func TestOnlyTheDearestWaitInARunOfOtherTrafficOnAFullRadio(t *testing.T) {
	t.Parallel()
	h := oneRadio(60, 25, append(slices.Repeat([]plan.Kbps{110_000}, 40), slices.Repeat([]plan.Kbps{21_000}, 8)...)...)
	const networks = 10
	var wait float64
	for network := range uint64(networks) {
		wait += h.holds(t, network+1)["covered_wait_p99_s"] / networks
	}
	if wait == 0 || wait > 0.85 { // 1.2 s if all wait alike
		t.Errorf("the strong phones wait %.2f s", wait)
	}
}

// Other traffic takes a third of the time on average, and the lowest rung for all takes nine tenths of the rest.
func TestFansOutlastARunOfOtherTrafficOnARadioThatIsNearlyFullAtTheLowestRung(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "N-link-2", "no steady wait") {
		return
	}
	h := oneRadio(100, 35, append(slices.Repeat([]plan.Kbps{110_000}, 45), 14_000, 14_000)...)
	for network := uint64(1); network <= 20 && !t.Failed(); network++ {
		h.holds(t, network)
	}
}

// One of four phones needs a third of the radio for the rung under its fair one, and gets only an equal turn beside each burst of other traffic.
func TestAWeakPhoneOnAnEmptyRadioStaysFairBesideOtherTraffic(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "N-link-3", "no steady") {
		return
	}
	h := oneRadio(100, 25, 27_000, 200_000, 200_000, 200_000)
	for network := uint64(1); network <= 40 && !t.Failed(); network++ {
		h.holds(t, network)
	}
}

// Three fans of ten walk to where they get an eighth of their rate, and the Wi-Fi does not say so.
func TestFansWhoFadeUnreportedLeaveTheOthersFair(t *testing.T) {
	t.Parallel()
	h := oneRadio(56, 0, slices.Repeat([]plan.Kbps{100_000}, 10)...)
	h.Locator = scenario.Locator{AfterS: 1000, RateEveryS: 3600}
	for viewer := range 3 {
		h.Events = append(h.Events, scenario.Event{AtS: 12, Do: scenario.Move, Viewer: viewer, Paths: scenario.Paths{"L0": 12_000}, Silent: true})
	}
	h.holds(t, 1)
}

// They walk back 20 s later, which the Wi-Fi does not say either.
func TestFansWhoseSignalReturnsUnreportedAreSoonFair(t *testing.T) {
	t.Parallel()
	h := oneRadio(70, 0, slices.Repeat([]plan.Kbps{100_000}, 10)...)
	h.Locator = scenario.Locator{AfterS: 1000, RateEveryS: 3600}
	for viewer := range 3 {
		h.add(scenario.Event{AtS: 20, Do: scenario.Move, Viewer: viewer, Paths: scenario.Paths{"L0": 12_000}, Silent: true})
		h.add(scenario.Event{AtS: 40, Do: scenario.Move, Viewer: viewer, Paths: scenario.Paths{"L0": 100_000}, Silent: true})
	}
	for network := range uint64(3) {
		h.holds(t, network+1)
	}
}

// Eight fans of 24 fall to a quarter of their rate.
func TestManyFansWhoFadeTogetherLeaveTheOthersFair(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "N-link-4", "two rungs under its fair one") {
		return
	}
	h := oneRadio(66, 15, slices.Repeat([]plan.Kbps{100_000}, 24)...)
	h.Locator = scenario.Locator{AfterS: 1000, RateEveryS: 3600}
	for viewer := range 8 {
		h.add(scenario.Event{AtS: 22, Do: scenario.Move, Viewer: viewer, Paths: scenario.Paths{"L0": 25_000}, Silent: true})
	}
	for network := uint64(1); network <= 20 && !t.Failed(); network++ {
		h.holds(t, network)
	}
}

// Two radios die, and all their fans crowd onto the one between them, which another edge sends on. It has room for about three in four of them.
func TestStrongPhonesPlayOnWhenDeadRadiosOverfillTheirs(t *testing.T) {
	t.Parallel()
	const networks = 4
	var wait float64
	for network := range uint64(networks) {
		dice, h := rand.New(rand.NewPCG(network, 0)), newHall(30)
		h.Edges, h.LiveDelayS, h.Locator = 3, 1.5, scenario.Locator{AfterS: 1, RateEveryS: 1}
		for i, id := range []string{"L0", "L1", "L2"} {
			h.Links = append(h.Links, scenario.Link{ID: id, Kbps: 1_000_000, Air: 0.88, BusyPercent: 10})
			if i != 1 {
				h.add(scenario.Event{AtS: 18.2, Do: scenario.Rate, Node: id, Silent: true, ForS: 11})
			}
			for range 20 + i%2*16 {
				solo := 28_000 * plan.Kbps(1+dice.IntN(6))
				if fan := h.seat(scenario.Paths{id: solo}, 0); i != 1 {
					h.add(scenario.Event{AtS: 18.3, Do: scenario.Move, Viewer: fan, Paths: scenario.Paths{}})
					h.add(scenario.Event{AtS: 18.9 + 0.8*dice.Float64(), Do: scenario.Move, Viewer: fan, Paths: scenario.Paths{"L1": solo * 2 / 3}})
				}
			}
		}
		wait += h.play(t, network+1).Measures["covered_wait_p99_s"] / networks
	}
	if wait == 0 || wait > 1.1 { // 1.4 s if all wait alike
		t.Errorf("the strong phones wait %.2f s", wait)
	}
}
