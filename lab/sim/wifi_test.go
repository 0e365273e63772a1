package sim

import (
	"math"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

const cellFans = 32

// cells has two full radios, whose phones' solo rates run from 30 to 220 Mbit/s.
func cells(locator scenario.Locator, events ...scenario.Event) *scenario.Scenario {
	s := &scenario.Scenario{
		DurationS: 60, Ladder: plan.Ladder{800, 1400, 2400, 4000, 7000}, Origins: 2, Controllers: 3, Edges: 2, Locator: locator,
		Feeds: []scenario.Feed{{ID: "main", Kind: scenario.Live}, {ID: "side", Kind: scenario.Live}},
		Links: []scenario.Link{{ID: "L0", Kbps: 1_000_000, Air: 0.88, DelayMs: 3}, {ID: "L1", Kbps: 1_000_000, Air: 0.88, DelayMs: 12}},
	}
	for i := range 2 * cellFans {
		s.Viewers = append(s.Viewers, scenario.Viewer{ID: i, Paths: scenario.Paths{s.Links[i%2].ID: plan.Kbps(30_000 + i*37%64*3000)}})
		s.Events = append(s.Events, scenario.Event{AtS: float64(i) / 10, Do: scenario.Watch, Viewer: i, Feed: s.Feeds[i/2%2].ID})
	}
	s.Events = append(s.Events, events...)
	return s
}

var exactRates = scenario.Locator{AfterS: 1, RateEveryS: 1}

func atLeast(quality float64) func(map[string]float64) bool {
	return func(m map[string]float64) bool {
		return m["quality"] >= quality && m["long_stalls"] == 0 && m["wait_p99_s"] < 0.6
	}
}

//suite:test full
func TestRadiosAreFilledAndNobodyWaits(t *testing.T) {
	t.Parallel()
	interference := scenario.Event{AtS: 20, Do: scenario.Busy, Node: "L1", Percent: 30, ForS: 20}
	roams := []scenario.Event{
		{AtS: 20, Do: scenario.Move, Viewer: 1, Paths: scenario.Paths{}},
		{AtS: 21, Do: scenario.Move, Viewer: 1, Paths: scenario.Paths{"L0": 90_000}},
		{AtS: 25, Do: scenario.Move, Viewer: 2, Paths: scenario.Paths{"L1": 90_000}, NewAddress: true},
	}
	unlocated := cells(exactRates)
	for i := range 6 {
		unlocated.Viewers[i].Unlocated = true
	}
	for name, s := range map[string]*scenario.Scenario{
		"with rates": cells(exactRates), "with none": cells(scenario.Locator{AfterS: 1}),
		"amid interference": cells(exactRates, interference), "through roams": cells(exactRates, roams...), "beside unlocated phones": unlocated,
	} {
		t.Run(name, func(t *testing.T) { holdsOnNetworks(t, s, atLeast(0.8)) })
	}
}

// honestBitrate is the geometric mean of what the last plans grant all but the first few fans, who hold their acknowledgements back.
func honestBitrate(t *testing.T, locator scenario.Locator, holdBack time.Duration) float64 {
	const liars = 6
	w := newWorld(cells(locator), 1, storm{}, "")
	var sum, count float64
	w.at(10, func() {
		for _, f := range w.fans[:liars] {
			f.routes[0].path.HoldBack = holdBack
		}
	})
	for second := 30.0; second < 60; second++ {
		w.at(second, func() {
			for _, e := range w.edges {
				for _, l := range e.worker.Links() {
					for g := range l.Dealt {
						if g.Viewer >= liars {
							sum, count = sum+math.Log(float64(w.scenario.Ladder[g.Rung])), count+1
						}
					}
				}
			}
		})
	}
	if w.play(); w.promises.broken != nil {
		t.Fatal(w.promises.broken)
	}
	if count == 0 {
		t.Fatal("nobody had a grant")
	}
	return math.Exp(sum / count)
}

func TestPhonesThatHoldBackAcknowledgementsCannotShrinkARadio(t *testing.T) {
	t.Parallel()
	for _, locator := range []scenario.Locator{exactRates, {AfterS: 1}} {
		alone := honestBitrate(t, locator, 0)
		for _, holdBack := range []time.Duration{60 * ms, 150 * ms, 500 * ms} {
			beside := honestBitrate(t, locator, holdBack)
			if t.Logf("%+v, %v: %.0f kbit/s against %.0f", locator, holdBack, beside, alone); beside < 0.9*alone {
				t.Error("the honest fans lose over a tenth")
			}
		}
	}
}
