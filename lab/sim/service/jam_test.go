package service

import (
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/rig"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// One wire falls silently from 107 to 6 Mbit/s, and a fan with weak paths needs it.
func TestAWeakPathOutlastsTheJamOfASlowWire(t *testing.T) {
	t.Parallel()
	s, err := scenario.Load("testdata/slow-wire.json")
	rig.Must(t, err)
	var under, waits float64
	for network := range uint64(10) {
		m := hall{s}.play(t, network+1).Measures
		under, waits = under+m["two_under_needlessly"], waits+m["long_stalls_steady"]
	}
	if under > 22 || waits > 0 { // 35 if the path is blamed
		t.Errorf("%v segments were two rungs under fair, and there were %v steady waits", under, waits)
	}
}

// A wire stays at a fifth of its rate. One fan in five has a weak path to it, and next to nothing else.
func TestNoQueueStandsOnASlowWireThatWeakPathsNeed(t *testing.T) {
	t.Parallel()
	h := newHall(40, scenario.Link{ID: "L0", Kbps: 200_000, DelayMs: 2, JitterMs: 1}, scenario.Link{ID: "L1", Kbps: 62_000, DelayMs: 3, JitterMs: 1})
	h.Ladder = plan.Ladder{800, 1300, 2100, 3600}
	for i := range plan.Kbps(35) {
		if i%5 == 0 {
			h.seat(scenario.Paths{"L0": 1850 + 15*i, "L1": 400}, 0)
		} else {
			h.seat(scenario.Paths{"L0": 3000 + 600*i, "L1": 15_000}, 0)
		}
	}
	h.add(scenario.Event{AtS: 6, Do: scenario.Rate, Node: "L0", Kbps: 39_000, Silent: true, ForS: 40})
	var breaches float64
	for network := range uint64(6) {
		m := h.play(t, network+1).Measures
		breaches += m["two_under_needlessly"] + m["long_stalls_steady"]
	}
	if breaches > 0 {
		t.Errorf("%v segments or waits broke promise 5", breaches)
	}
}
