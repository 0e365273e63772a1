package sweep

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/rig"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
	"github.com/kestrel-fabric/kestrel/lab/scenario/evening"
)

// These are the two things that a wild night never draws. Each is added to some that are otherwise as drawn.

func edgeHolds(t *testing.T, seed uint64, links int, change func(*scenario.Scenario)) {
	t.Parallel()
	s, err := evening.Make(evening.WildNight, evening.Options{Seats: 8, Links: links, DurationS: 45, Seed: seed})
	rig.Must(t, err)
	change(s)
	night, err := play(s, seed)
	rig.Must(t, err)
	night.holds(t)
}

// Now and then the picture is so still that the lowest rung's least part has under 128 bytes. Padding leaves none under 64.
func TestWildNightsHoldWithTinyParts(t *testing.T) {
	for i, bytes := range []float64{120, 100, 80, 70, 66, 65} {
		t.Run(fmt.Sprint(bytes), func(t *testing.T) {
			edgeHolds(t, uint64(100+i), 1+i%3, func(s *scenario.Scenario) {
				s.Ladder = []plan.Kbps{100, 200, 500, 1200}
				for i := range s.Viewers {
					s.Viewers[i].MaxRung = new(plan.Rung(i % 4))
				}
				tiny := bytes / slices.Min(s.PartShares) / float64(s.Ladder[0].Bytes(plan.SegmentTime))
				s.SizeFactors = []float64{1, tiny, tiny, tiny, 1, 1.1, tiny}
			})
		})
	}
}

// The leader also dies, while the link is away or not. A new one can claim only on that link's word.
func TestWildNightsHoldAsTheirOnlyLinkFails(t *testing.T) {
	for i, fault := range []scenario.Event{
		{Do: scenario.Kill}, {Do: scenario.Kill, Disk: scenario.DiskEmpty}, {Do: scenario.Pause}, {Do: scenario.Corrupt}, {Do: scenario.Starve, Percent: 2},
		{Do: scenario.Cut, From: scenario.FromAll}, {Do: scenario.Cut, From: scenario.FromControllers}, {Do: scenario.Cut, From: scenario.FromLinks},
	} {
		for j, forS := range []float64{0.7, 6, 16} {
			t.Run(fmt.Sprint(fault.Do, fault.Disk, fault.From, "-", forS), func(t *testing.T) {
				edgeHolds(t, uint64(200+3*i+j), 1, func(s *scenario.Scenario) {
					fault := fault
					fault.AtS, fault.ForS, fault.Node = 12, forS, s.Links[0].ID
					s.Events = append(slices.DeleteFunc(s.Events, func(e scenario.Event) bool { return e.Node == fault.Node || s.IsController(e.Node) }), fault)
					if s.Controllers > 1 {
						s.Events = append(s.Events, scenario.Event{AtS: 13, ForS: 8, Do: scenario.Kill, Node: scenario.Leader})
					}
					slices.SortStableFunc(s.Events, func(a, b scenario.Event) int { return cmp.Compare(a.AtS, b.AtS) })
				})
			})
		}
	}
}
