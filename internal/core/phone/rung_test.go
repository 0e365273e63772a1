package phone_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/phone"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// The path only just carries the floor, and does not fade. A pause of its link has left the fan with little in hand.
func TestAFanOnAWeakSteadyPathKeepsToItsFloor(t *testing.T) {
	t.Parallel()
	for phase := range time.Duration(10) {
		h := newHall(t, 1, live(1, 0, 0))
		h.grant = plan.Grant{Rung: 2, Base: 2, Tight: true, Split: []plan.Share{{Kbps: ladder[2]}}}
		h.move(270)
		h.tap("main")
		h.run(40*time.Second + phase*200*ms)
		settled := len(h.played)
		for range 7 {
			h.links[0].paused = true
			h.run(400 * ms)
			h.links[0].paused = false
			h.run(time.Second)
		}
		if h.run(10 * time.Second); slices.ContainsFunc(h.played[settled:], func(p phone.Part) bool { return p.Rung < 2 }) {
			t.Errorf("at phase %d: %s", phase, h.story())
		}
	}
}

// The link's reading falls by a quarter, and 0.7 s later a loss makes it dip under the floor for half a second.
func TestADipAfterASmallFallCostsNoRung(t *testing.T) {
	t.Parallel()
	for phase := range time.Duration(10) {
		h := newHall(t, 1, live(1, 0, 0))
		h.grant = plan.Grant{Rung: 2, Base: 2, Tight: true, Split: []plan.Share{{Kbps: ladder[2]}}}
		h.tap("main")
		for _, reading := range []struct {
			kbps  plan.Kbps
			lasts time.Duration
		}{{2000, 30*time.Second + phase*200*ms}, {1500, 700 * ms}, {ladder[0], 500 * ms}, {2000, 6 * time.Second}} {
			h.links[0].lie = alters(func(_ *hall, s *proto.Status) { s.PathKbps = reading.kbps })
			h.run(reading.lasts)
		}
		if slices.ContainsFunc(h.played[len(h.played)/2:], func(p phone.Part) bool { return p.Rung < 2 }) {
			t.Errorf("at phase %d: %s", phase, h.story())
		}
	}
}
