package service

import (
	"fmt"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// Every fan's good path all but stops for 1 to 2 s, on lossy links.
func TestFansAreFairTenSecondsAfterABlackout(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "N-plan-14", "two rungs under its fair one") {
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

// weakSpares has fans who cannot read their signals, and whose first four paths carry little more than the lowest rung. Their other four crawl.
func weakSpares() hall {
	var links []scenario.Link
	paths := scenario.Paths{}
	for i, kbps := range []plan.Kbps{300, 300, 300, 300, 120, 120, 120, 120} {
		links = append(links, scenario.Link{ID: fmt.Sprint("L", i), Kbps: 100_000, DelayMs: 15, JitterMs: 3})
		paths[links[i].ID] = kbps
	}
	h := newHall(40, links...)
	h.PartShares = keyFrameFirst
	for range 4 {
		h.seat(paths, 0)
	}
	return h
}

func TestTheFirstTrialOfAWeakSpareDoesNotStallAFan(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "N-chance-1", "no steady wait is over 1 s") {
		return
	}
	h := weakSpares()
	for network := uint64(1); network <= 20 && !t.Failed(); network++ { // most show it
		h.holds(t, network)
	}
}

func TestAWeakSpareStallsNoFanOnAnyNetwork(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "N-phone-63", "no steady wait") {
		return
	}
	h := weakSpares()
	for network := uint64(124); network <= 500 && !t.Failed(); network++ { // one in a hundred shows it
		h.holds(t, network)
	}
}

// The fans need four of their paths for the lowest rung, and seldom have a steady wait if they reach only four.
func TestAFifthWeakPathDoesNotStallAFan(t *testing.T) {
	t.Parallel()
	h := fiveLinks(60, 500)
	h.Viewers, h.Events = nil, nil
	for range 4 {
		h.seat(scenario.Paths{"L0": 260, "L1": 260, "L2": 260, "L3": 260, "L4": 260}, 0)
	}
	h.alwaysHolds(t)
}
