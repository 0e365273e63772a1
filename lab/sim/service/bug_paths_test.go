package service

import (
	"fmt"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// Each fan reaches six links, and cannot read its signal. Its one strong path is the fifth or the sixth, and the ladder is fine.
func TestBugAStrongSpareIsFoundWithinTenSeconds(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "N-plan-13") {
		return
	}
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
	for network := uint64(1); network <= 20 && !t.Failed(); network++ { // most show it
		h.holds(t, network)
	}
}

// Every fan's good path all but stops for 1 to 2 s, on lossy links.
func TestBugFansAreFairTenSecondsAfterABlackout(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "N-plan-14") {
		return
	}
	h := newHall(40,
		scenario.Link{ID: "L0", Kbps: 300_000, DelayMs: 35, JitterMs: 10, LossPercent: 2},
		scenario.Link{ID: "L1", Kbps: 300_000, DelayMs: 35, JitterMs: 10, LossPercent: 2})
	h.PartShares = keyFrameFirst
	for i := range 16 {
		paths, dark := scenario.Paths{"L0": []plan.Kbps{4000, 8000, 20_000, 60_000}[i/4]}, scenario.Paths{"L0": 8}
		if i%2 == 1 {
			paths["L1"], dark["L1"] = 1200, 1200
		}
		id, at := h.seat(paths, float64(i/2%2)), 14+float64(i)/4
		h.add(scenario.Event{AtS: at, Do: scenario.Move, Viewer: id, Paths: dark, Silent: true})
		h.add(scenario.Event{AtS: at + 1 + float64(i%3)*0.4, Do: scenario.Move, Viewer: id, Paths: paths, Silent: true})
	}
	for network := uint64(1); network <= 60 && !t.Failed(); network++ {
		h.holds(t, network)
	}
}

// The fans' good link dies for good. They need all four of their other paths for the lowest rung.
func TestBugTrialsOfADeadLinkDoNotStallAFan(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "N-phone-61") {
		return
	}
	h := fiveLinks(60, 240)
	h.add(scenario.Event{AtS: 12, Do: scenario.Kill, Node: "L0", Disk: scenario.DiskKept})
	h.alwaysHolds(t)
}
