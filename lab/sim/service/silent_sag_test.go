package service

import (
	"fmt"
	"maps"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/rig"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// mixedSag has twenty fans on paths of mixed rates, with a little loss and jitter. The wire of their main link silently falls to so many kbit/s.
func mixedSag(kbps plan.Kbps) hall {
	h := newHall(60,
		scenario.Link{ID: "L0", Kbps: 120_000, DelayMs: 8, JitterMs: 10, LossPercent: 0.5},
		scenario.Link{ID: "L1", Kbps: 120_000, DelayMs: 8, JitterMs: 10, LossPercent: 0.5})
	h.PartShares = keyFrameFirst
	h.add(scenario.Event{AtS: 10, Do: scenario.Rate, Node: "L0", Kbps: kbps, Silent: true})
	for i := range 20 {
		paths := scenario.Paths{"L0": []plan.Kbps{8000, 20_000, 60_000}[i%3]}
		if i%2 == 1 {
			paths["L1"] = []plan.Kbps{1200, 3000, 9000}[i/2%3]
		}
		h.seat(paths, float64(i/3%2))
	}
	return h
}

// The wire falls to a third, and nothing else happens. The evening holds if the link is told.
func TestASagIsSeenOverMixedPathsWithALittleLoss(t *testing.T) {
	t.Parallel()
	h := mixedSag(40_000)
	for network := uint64(1); network <= 10 && !t.Failed(); network++ {
		h.holds(t, network)
	}
}

// The wire falls to an eighth, and later seven of the paths on it fade too. The evening holds without the fades, or if the link is told of its wire.
func TestFansOutlastFadesOnASlowWire(t *testing.T) {
	t.Parallel()
	h := mixedSag(15_000)
	for i, v := range h.Viewers {
		faded := maps.Clone(v.Paths)
		switch {
		case i%4 == 1:
			faded["L0"] = plan.Kbps(80 + 35*i)
		case i%10 == 2:
			faded["L0"] = plan.Kbps(1100 + 30*i)
		default:
			continue
		}
		h.add(scenario.Event{AtS: 22 + 0.3*float64(i), Do: scenario.Move, Viewer: v.ID, Paths: faded, Silent: true})
	}
	for network := uint64(1); network <= 10 && !t.Failed(); network++ {
		h.holds(t, network)
	}
}

// Both wires sag silently to about a third, under a round trip of 120 ms and 2% loss.
func TestASagIsSeenOverFarLossyPaths(t *testing.T) {
	t.Parallel()
	far := scenario.Link{ID: "L0", Kbps: 70_000, DelayMs: 60, JitterMs: 20, LossPercent: 2}
	other := far
	other.ID = "L1"
	h := newHall(40, far, other)
	for i := range 40 {
		h.seat(scenario.Paths{h.Links[i%2].ID: plan.Kbps(25_000 + 300*i), h.Links[1-i%2].ID: plan.Kbps(12_000 - 70*i)}, 1)
	}
	for _, l := range h.Links {
		h.add(scenario.Event{AtS: 15, Do: scenario.Rate, Node: l.ID, Kbps: 26_000, Silent: true})
	}
	for network := uint64(1); network <= 100; network++ { // a link that misses the sag holds on about half
		t.Run(fmt.Sprint(network), func(t *testing.T) {
			t.Parallel()
			h.holds(t, network)
		})
	}
}

// A far, lossy link sags silently to an eighth. Three of its fans have next to nothing else.
func TestFansWhoNeedAFarLinkOutlastItsSilentSag(t *testing.T) {
	t.Parallel()
	h := newHall(36,
		scenario.Link{ID: "L0", Kbps: 150_000, DelayMs: 23, JitterMs: 10, LossPercent: 1},
		scenario.Link{ID: "L1", Kbps: 54_000, DelayMs: 42, JitterMs: 10, LossPercent: 1})
	h.Ladder, h.SizeFactors = plan.Ladder{800, 1200, 2400, 4150, 7300, 12000}, []float64{1.2}
	h.PartShares = []float64{0.37, 0.07, 0.07, 0.07, 0.07, 0.07, 0.07, 0.07, 0.07, 0.07}
	for i := range plan.Kbps(3) {
		h.seat(scenario.Paths{"L0": 400, "L1": 4895 + 300*i}, 1)
	}
	for i := range plan.Kbps(30) {
		h.seat(scenario.Paths{"L0": 6000 + 900*i, "L1": 40_000 - 1000*i}, 1)
	}
	h.add(scenario.Event{AtS: 14, Do: scenario.Rate, Node: "L1", ForS: 21, Kbps: 7000, Silent: true})
	for seed := uint64(1); seed <= 6 && !t.Failed(); seed++ {
		h.holds(t, seed)
	}
}

// An ordinary evening of 410 fans on nine links, of which one silently falls to 12.7 Mbit/s for 16 s.
func TestAnOrdinaryEveningOutlastsASilentSag(t *testing.T) {
	t.Parallel()
	s, err := scenario.Load("testdata/any-night-31102.json.gz")
	rig.Must(t, err)
	for network := uint64(1); network <= 3; network++ { // a link that floods its wire holds on some by chance
		hall{s}.holds(t, network)
	}
}
