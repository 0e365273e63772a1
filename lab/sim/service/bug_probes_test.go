package service

import (
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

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
