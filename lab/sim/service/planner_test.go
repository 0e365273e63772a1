package service

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/planner"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// The fans' signals are drawn at random, and are not those that the planner seats.
func TestThePlannerForetellsAnEvening(t *testing.T) {
	for name, c := range map[string]struct {
		link scenario.Link
		fans int
	}{
		"wires":       {scenario.Link{Kbps: 100_000}, 60},
		"radios":      {scenario.Link{Kbps: 1_000_000, Air: 0.88}, 60},
		"busy radios": {scenario.Link{Kbps: 1_000_000, Air: 0.88, BusyPercent: 20}, 70},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const soloKbps = 120_000
			v, h, random := venue.Default(), newHall(60), rand.New(rand.NewPCG(1, 1))
			h.Edges, h.Locator = 2, scenario.Locator{AfterS: 1, RateEveryS: 60, RateError: 0.3}
			for i := range plan.LinkID(2) {
				c.link.ID, c.link.DelayMs = fmt.Sprint("L", i), 3
				h.Links, v.Links = append(h.Links, c.link), append(v.Links, venue.Link{Name: c.link.ID, ID: i, Kbps: c.link.Kbps, Air: c.link.Air})
			}
			for i := range c.fans {
				h.seat(scenario.Paths{h.Links[i%2].ID: plan.Kbps(soloKbps * math.Exp(random.NormFloat64()/2))}, 0)
			}
			v.Stands = []venue.Stand{{Seats: 4 * c.fans, Links: []string{"*"}}}
			foretold := planner.Make(v, planner.Crowd{TakeUp: 0.25, SoloKbps: soloKbps, Other: c.link.BusyPercent / 100}).Stands[0].TypicalKbps
			if played := h.play(t, 1).Measures["mean_bitrate_kbps"]; math.Abs(played/float64(foretold)-1) > 0.15 {
				t.Errorf("fans played %.0f kbit/s, and the planner said %d", played, foretold)
			} else {
				t.Logf("fans played %.2f of what the planner said", played/float64(foretold))
			}
		})
	}
}
