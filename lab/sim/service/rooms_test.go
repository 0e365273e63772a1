package service

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// lostRoom has 200 fans near live on a far, full line with four senders. A room falls silent while most of them tap one replay.
func lostRoom(seed uint64, atS float64) hall {
	const fans, goalS = 200, 18
	dice, h := rand.New(rand.NewPCG(seed, 0)), newHall(goalS+14, scenario.Link{ID: "cellular", Kbps: fans * 1440, DelayMs: 20, JitterMs: 10, Senders: 4})
	h.Edges, h.LiveDelayS, h.Feeds = 4, 1.5, append(h.Feeds, scenario.Feed{ID: "goal", Kind: scenario.Replay, Segments: 8, ReadyS: goalS - 0.5})
	h.Rooms = [][]string{{"e0", "e1", fmt.Sprint("c", seed%3), "o0"}, {"e2", "e3", fmt.Sprint("c", (seed+1)%3), "o1"}}
	for i := range fans {
		if fan := h.seat(scenario.Paths{"cellular": plan.Kbps(15_000 + dice.IntN(20_000))}, 1); i%10 < 7 {
			h.add(scenario.Event{AtS: goalS + 10*dice.Float64(), Do: scenario.Watch, Viewer: fan, Feed: "goal"})
		}
	}
	for _, node := range h.Rooms[0] {
		h.add(scenario.Event{AtS: goalS + atS, Do: scenario.Cut, From: scenario.FromAll, Node: node, ForS: 30})
	}
	return h
}

// The room falls silent in each tenth of a second of a slot, and with each of the controllers.
func TestFansOfALostRoomWaitUnderASecond(t *testing.T) {
	t.Parallel()
	var sum float64
	for seed := range uint64(5) {
		measures := lostRoom(seed, 4+float64(seed)/10).holds(t, seed)
		if sum += measures["struck_wait_p99_s"]; measures["long_stalls"] > 0 {
			t.Errorf("seed %d: %v stalls took over a second", seed, measures["long_stalls"])
		}
	}
	if t.Logf("the slowest 1%% waited %.2f s on average", sum/5); sum/5 > 0.8 {
		t.Error("that is too long")
	}
}

// Left to themselves, the senders each find more than their part, and keep the wire jammed for as long as it is slow.
func TestSeveralSendersSettleOnAWireThatSlowsSilently(t *testing.T) {
	t.Parallel()
	const fans = 240
	var steadyStalls float64
	for seed := range uint64(3) {
		dice, h := rand.New(rand.NewPCG(seed, 0)), newHall(48, scenario.Link{ID: "cellular", Kbps: fans * 3400, DelayMs: 20, JitterMs: 10, Senders: 4})
		h.Edges = 4
		for range fans {
			h.seat(scenario.Paths{"cellular": plan.Kbps(6000 + dice.IntN(20_000))}, 1)
		}
		h.add(scenario.Event{AtS: 18, Do: scenario.Rate, Node: "cellular", Kbps: fans * 1370, Silent: true})
		steadyStalls += h.play(t, seed).Measures["long_stalls_steady"]
	}
	if steadyStalls > 0 {
		t.Errorf("%v stalls of over a second came more than 10 s after the fall", steadyStalls)
	}
}
