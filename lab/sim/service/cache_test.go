package service

import (
	"fmt"
	"testing"

	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// A link of nearly twice the usual rate is full, and each of its fans watches another camera. No fault happens, so nobody should stall for more than a moment.
func TestAFastLinkKeepsTheSegmentsThatItIsSending(t *testing.T) {
	t.Parallel()
	h := newHall(24, scenario.Link{ID: "L0", Kbps: 520_000, DelayMs: 10})
	h.SizeFactors, h.Feeds = []float64{1, 1, 1, 1.3, 1.3, 1.3}, nil
	for range 40 {
		camera := fmt.Sprint("c", h.seat(scenario.Paths{"L0": 15_000}, 1))
		h.Feeds, h.Events[len(h.Events)-1].Feed = append(h.Feeds, scenario.Feed{ID: camera, Kind: scenario.Live}), camera
	}
	for network := uint64(1); network <= 2; network++ {
		if m := h.holds(t, network); m["stall_max_s"] > 0.25 {
			t.Errorf("network %d: a fan stalled for %.2f s", network, m["stall_max_s"])
		}
	}
}
