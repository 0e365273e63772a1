package service

import (
	"maps"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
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
func TestBugASagIsSeenOverMixedPathsWithALittleLoss(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "N-meter-10") {
		return
	}
	h := mixedSag(40_000)
	for network := uint64(1); network <= 10 && !t.Failed(); network++ {
		h.holds(t, network)
	}
}

// The wire falls to an eighth, and later seven of the paths on it fade too. The evening holds without the fades, or if the link is told of its wire.
func TestBugFansOutlastFadesOnASlowWire(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "N-plan-6") {
		return
	}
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
func TestBugASagIsSeenOverFarLossyPaths(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "N-meter-8") {
		return
	}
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
	for network := uint64(1); network <= 100 && !t.Failed(); network++ { // about half hold by chance
		h.holds(t, network)
	}
}

// A link restarts beside very weak paths, under 82 ms of jitter. Their first probes wait for their own paths.
func TestBugWeakPathsDoNotMakeARestartedLinkSeemSlow(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "N-meter-9") {
		return
	}
	h := wildNight(t, 61)
	for network := uint64(1); network <= 40 && !t.Failed(); network++ { // about half hold by chance
		h.holds(t, network)
	}
}
