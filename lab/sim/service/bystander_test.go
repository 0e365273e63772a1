package service

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// goalAndDeadEdge has nine links whose fair rate is just over the third rung. Four fans in five tap a replay, and an edge dies meanwhile.
func goalAndDeadEdge(seed uint64) hall {
	const links, goalS = 9, 20
	dice, h := rand.New(rand.NewPCG(seed, 0)), newHall(goalS+10)
	h.Edges, h.Feeds = 3, append(h.Feeds, scenario.Feed{ID: "goal", Kind: scenario.Replay, Segments: 8, ReadyS: goalS - 0.5})
	for i := range links {
		h.Links = append(h.Links, scenario.Link{ID: fmt.Sprint("L", i), Kbps: 70_000, DelayMs: 4})
	}
	for i := range 26 * links {
		paths := scenario.Paths{}
		for _, link := range dice.Perm(links)[:2] {
			paths[h.Links[link].ID] = plan.Kbps(10_000 + dice.IntN(40_000))
		}
		if fan := h.seat(paths, 1); i%5 > 0 {
			h.add(scenario.Event{AtS: goalS + 3*dice.Float64(), Do: scenario.Watch, Viewer: fan, Feed: "goal"})
		}
	}
	h.add(scenario.Event{AtS: goalS + 1.1, Do: scenario.Kill, Node: "e1", ForS: 15})
	return h
}

func TestADeadEdgeLeavesTheViewersOfOthersFair(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		goalAndDeadEdge(seed).holds(t, 1)
	}
}
