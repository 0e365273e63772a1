package service

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// gathering has watching fans walk from four radios onto a fifth, which just has room for them all.
func gathering(seed uint64) hall {
	dice, h := rand.New(rand.NewPCG(seed, 0)), newHall(50)
	h.Edges, h.SizeFactors, h.Locator = 3, []float64{1, 0.94, 1.06}, scenario.Locator{AfterS: 2, RateEveryS: 30, RateError: 0.3}
	for i := range 5 {
		h.Links = append(h.Links, scenario.Link{ID: fmt.Sprint("L", i), Kbps: 1_000_000, Air: 0.88, BusyPercent: 12, DelayMs: 5})
	}
	solo := func() plan.Kbps { return 26_000 * plan.Kbps(1+dice.IntN(5)) }
	for i := range 44 {
		fan := h.seat(scenario.Paths{h.Links[i%4].ID: solo()}, 0)
		h.add(scenario.Event{AtS: 15 + 20*dice.Float64(), Do: scenario.Move, Viewer: fan, Paths: scenario.Paths{"L4": solo()}})
	}
	return h
}

// Three evenings in four broke promise 5 when the radio took the roamers' last seconds for lasting traffic.
func TestWatchersKeepTheirPlacesWhenOthersRoamOntoTheirRadio(t *testing.T) {
	t.Parallel()
	const evenings = 8
	broken := 0
	for seed := range uint64(evenings) {
		if !gathering(seed).play(t, 1).Held() {
			broken++
		}
	}
	if t.Log(broken, "evenings broke a promise"); broken > evenings/4 {
		t.Fail()
	}
}

// Roamers whom the locator has yet to tell of can take two thirds of the radio's time.
func TestNoGatheringStallsAWatcher(t *testing.T) {
	t.Parallel()
	for seed := uint64(10); seed < 240; seed++ {
		t.Run(fmt.Sprint(seed), func(evening *testing.T) {
			if evening.Parallel(); t.Failed() {
				return
			}
			if waits := gathering(seed).play(evening, 1).Measures["long_stalls_steady"]; waits > 0 {
				evening.Errorf("it had %v steady waits", waits)
			}
		})
	}
}

// Their bytes pass for other traffic, which lowers the radio's usual time and so its floors.
func TestNoGatheringPutsAWatcherTwoRungsUnderFair(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "N-link-5", "two rungs under fair") {
		return
	}
	for seed := uint64(2); seed < 60 && !t.Failed(); seed++ { // about one in ten shows it
		if under := gathering(seed).play(t, 1).Measures["two_under_needlessly"]; under > 0 {
			t.Errorf("evening %d had %v segments two rungs under fair", seed, under)
		}
	}
}
