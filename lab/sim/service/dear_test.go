package service

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// The lowest rung for all takes nine tenths of what other traffic leaves, so promise 5 only just covers the weak phones.
func TestNoCoveredPhoneWaitsSoThatOthersCanRefillTheirBuffers(t *testing.T) {
	t.Parallel()
	h := oneRadio(70, 14, append(slices.Repeat([]plan.Kbps{110_000}, 54), slices.Repeat([]plan.Kbps{27_000}, 8)...)...)
	for network := range uint64(6) {
		h.holds(t, network+1)
	}
}

// Two radios die, and 50 fans come onto the one between them. Its own have strong phones, and little in hand. Until the locator tells of the crowd,
// the dead radios' senders and two guests write to it too.
func TestEdgesThatIntrudeOnARadioLeaveItsFansTheirTurns(t *testing.T) {
	t.Parallel()
	for network := range uint64(4) {
		dice, h := rand.New(rand.NewPCG(network, 0)), newHall(26)
		h.Edges, h.LiveDelayS, h.Locator = 4, 1.5, scenario.Locator{AfterS: 1, RateEveryS: 1}
		for i, id := range []string{"L0", "L1", "L2"} {
			h.Links = append(h.Links, scenario.Link{ID: id, Kbps: 1_000_000, Air: 0.88, BusyPercent: 20, DelayMs: 3})
			if i != 1 {
				h.add(scenario.Event{AtS: 18.2, Do: scenario.Rate, Node: id, Silent: true, ForS: 7})
			}
			for range 25 + i%2*35 {
				if i == 1 {
					h.seat(scenario.Paths{id: 150_000}, 0)
					continue
				}
				fan := h.seat(scenario.Paths{id: 60_000}, 0)
				h.add(scenario.Event{AtS: 18.3, Do: scenario.Move, Viewer: fan, Paths: scenario.Paths{}})
				h.add(scenario.Event{AtS: 18.9 + 0.8*dice.Float64(), Do: scenario.Move, Viewer: fan, Paths: scenario.Paths{"L1": 30_000}})
			}
		}
		h.holds(t, network+1)
	}
}
