package sim

import (
	"cmp"
	"slices"
	"testing"

	"github.com/kestrel-fabric/kestrel/lab/judge"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

func TestWatchersKeepTheirPlacesWithNoControllers(t *testing.T) {
	t.Parallel()
	for name, othersComeS := range map[string]float64{"others were waiting": 0, "others come later": 15} {
		s := oneWire(48)
		for i := early; i < 48; i++ {
			s.Events[i].AtS += othersComeS
		}
		s.Events = append(s.Events, noControllersFrom(15)...)
		slices.SortStableFunc(s.Events, func(a, b scenario.Event) int { return cmp.Compare(a.AtS, b.AtS) })
		_, gaps := playJudged(t, s, 0.1, func(*world) {})
		if gaps = stallsOfWatchers(gaps); len(gaps) > 0 {
			t.Errorf("%s: %d stalls: %+v", name, len(gaps), gaps[:min(3, len(gaps))])
		}
	}
}

func TestPlacesThatFallFreeWithNoControllersAreGivenOut(t *testing.T) {
	t.Parallel()
	const leavers = 12
	s := oneWire(places + leavers)
	s.Events = append(s.Events, noControllersFrom(15)...)
	for i := range leavers {
		s.Events = append(s.Events, scenario.Event{AtS: 30, Do: scenario.Leave, Viewer: i})
	}
	_, gaps := playJudged(t, s, 0.1, func(*world) {})
	for _, g := range gaps {
		if g.Viewer >= leavers && g.ToS > 33 {
			t.Errorf("%+v", g)
		}
	}
}

// The link takes its wire for nearly dead, and then has nobody left by whom to find that it is not.
func TestAWireThatHealsWithNoControllersHasItsPlacesAgain(t *testing.T) {
	t.Parallel()
	const first = 12
	s := oneWire(2 * first)
	for i := range first {
		s.Events[first+i].AtS += 30
		s.Events = append(s.Events, scenario.Event{AtS: 24, Do: scenario.Leave, Viewer: i})
	}
	s.Events = append(append(s.Events, noControllersFrom(20)...), scenario.Event{AtS: 10, Do: scenario.Rate, Node: "L0", Kbps: 300, ForS: 18, Silent: true})
	slices.SortStableFunc(s.Events, func(a, b scenario.Event) int { return cmp.Compare(a.AtS, b.AtS) })
	_, gaps := playJudged(t, s, 0.1, func(w *world) {
		w.at(35, func() {
			for i, f := range w.fans[first:] {
				if f.phone.Status(f.clock()).Buffer == 0 {
					t.Errorf("fan %d has no video", first+i)
				}
			}
		})
	})
	if gaps = slices.DeleteFunc(gaps, func(g judge.Gap) bool { return g.Viewer < first }); len(gaps) > 0 {
		t.Errorf("%+v", gaps)
	}
}

func TestWithNoControllersAPlaceCountsOnlyForWhatItTakes(t *testing.T) {
	t.Parallel()
	const late = 20
	for name, first := range map[string]func(*scenario.Viewer, *scenario.Event){
		"replays have ended":     func(_ *scenario.Viewer, tap *scenario.Event) { tap.Feed = "goal" },
		"most comes another way": func(v *scenario.Viewer, _ *scenario.Event) { v.Paths = scenario.Paths{"L0": 1000, "L1": 40_000} },
	} {
		s := oneWire(early + late)
		s.Feeds[1].Segments, s.Links = 6, append(s.Links, scenario.Link{ID: "L1", Kbps: 100_000, DelayMs: 5})
		for i := range s.Viewers {
			if s.Events[i].Feed = "main"; i < early {
				first(&s.Viewers[i], &s.Events[i])
			} else {
				s.Events[i].AtS += 22
			}
		}
		s.Events = append(s.Events, noControllersFrom(8)...)
		slices.SortStableFunc(s.Events, func(a, b scenario.Event) int { return cmp.Compare(a.AtS, b.AtS) })
		playJudged(t, s, 0.1, func(w *world) {
			w.at(36, func() {
				if slices.ContainsFunc(w.fans[early:], func(f *fan) bool { return f.phone.Status(f.clock()).Buffer == 0 }) {
					t.Errorf("%s, and a newcomer has no video", name)
				}
			})
		})
	}
}
