package solver

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

func (h *hall) who(pass func(plan.Grant) bool) (viewers []plan.ViewerID) {
	for _, g := range h.plan.Grants {
		if pass(g) {
			viewers = append(viewers, g.Viewer)
		}
	}
	return viewers
}

func waits(g plan.Grant) bool { return g.Waiting }

func (h *hall) stays(g plan.Grant) bool {
	return slices.ContainsFunc(g.Split, func(s plan.Share) bool { return h.links[s.Link].Draining })
}

// Link 1 has 35 places. 30 fans reach only that, and 30 reach the drained link too.
func TestADrainTakesNoPlaceOnAnotherLink(t *testing.T) {
	for name, drained := range map[string]plan.Status{"wire": {BookableKbps: 35 * ladder[0]}, "radio": aRadio(0, 800_000)} {
		h := newHall(1, ladder, 0, 35*ladder[0])
		h.links[0] = drained
		for range 30 {
			h.add(ladder.Top(), []plan.Path{{Link: 0, SoloKbps: 100_000}, {Link: 1}})
		}
		h.seat(30, 1)
		h.run(t, 10)
		h.links[0].Draining = true
		for range turnSlots {
			if h.run(t, 1); h.who(waits) != nil || len(h.who(h.stays)) != 25 {
				t.Fatalf("%s, plan %v: %v wait, and %v stay", name, h.plan.ID, h.who(waits), h.who(h.stays))
			}
		}
		if why := Explain(ladder, h.reports[h.who(h.stays)[0]], h.links, h.plan); why.Cause != Drained {
			t.Errorf("%s: one who stays is told %v", name, why)
		}
		h.reports = h.reports[:35]
		if h.run(t, 1); h.who(waits) != nil || h.who(h.stays) != nil {
			t.Errorf("%s: with room for all, %v wait, and %v stay", name, h.who(waits), h.who(h.stays))
		}
		h.seat(20, 1)
		for i := 35; i < len(h.reports); i++ {
			h.reports[i].Phase = plan.Starting
		}
		if h.run(t, 1); h.who(waits) != nil {
			t.Errorf("%s: the newcomers %v wait for places that others could give up", name, h.who(waits))
		}
	}
}

func TestADrainedLinkGivesTheLowestRungToThoseWithNoOther(t *testing.T) {
	for _, drained := range []plan.Status{{BookableKbps: 50_000}, aRadio(0, 800_000)} {
		h := newHall(1, ladder, 0, 50_000)
		h.links[0] = drained
		h.links[0].Draining = true
		h.seat(1, 0)
		h.seat(1, 0, 1)
		h.run(t, 10)
		if alone, other := h.plan.Grants[0], h.plan.Grants[1]; alone.On(0) != ladder[0] || other.On(1) != ladder[ladder.Top()] {
			t.Errorf("with %+v the grants are %+v", drained, h.plan.Grants)
		}
	}
}

func TestADrainCostsNoPlaceAndEndsIfAllFitElsewhere(t *testing.T) {
	for seed := range uint64(5000) {
		h := smallHall(seed)
		h.run(t, 4)
		waited := h.who(waits)
		without := hall{links: slices.Clone(h.links), reports: h.reports}
		for range 1 + h.rng.IntN(2) {
			l := h.rng.IntN(len(h.links))
			h.links[l].Draining, without.links[l].BookableKbps = true, 0
		}
		lowest := slices.Repeat(h.ladder[:1], len(h.reports))
		allFit := without.carries(lowest) == h.ladder[0]*plan.Kbps(len(lowest))
		for range spreadSlots {
			h.run(t, 1)
			for _, g := range h.plan.Grants {
				if g.Waiting && !slices.Contains(waited, g.Viewer) || h.stays(g) && (allFit || g.Rung > 0) {
					t.Fatalf("seed %d: %+v, and that all fit elsewhere is %v", seed, g, allFit)
				}
			}
		}
		if without.ladder, without.plan = h.ladder, h.plan; allFit {
			without.mustBeFair(t, seed)
		}
	}
}

func TestADrainInAHouseEndsAtOnceAndForGood(t *testing.T) {
	for _, sectorSize := range []int{sectorSize, 1500} {
		h := house(1)
		h.solver.sectorSize = sectorSize
		h.run(t, 10)
		h.links[4].Draining = true
		for range 40 {
			if h.run(t, 1); h.who(waits) != nil || h.who(h.stays) != nil {
				t.Fatalf("plan %v in %d sectors: %v wait, and %v stay", h.plan.ID, len(h.solver.sectors), h.who(waits), h.who(h.stays))
			}
			h.leave(100)
			h.arrive(45)
		}
	}
}

//suite:test full takes=1m
func TestNoReportsMakeAPlanWithDrainsOverbook(t *testing.T) {
	for seed := range 3000 {
		d := make(dice, 3000)
		_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)}).Read(d)
		h := newHall(1, ladder, make([]plan.Kbps, 6)...)
		for range 4 {
			for i := range h.links {
				l := &h.links[i]
				l.BookableKbps, l.Draining, l.Movable, l.LowestOnly = plan.Kbps(d.wild(12_000)), d.roll(3) == 0, d.roll(2) == 0, d.roll(6) == 0
			}
			h.reports = nil
			for viewer := range d.roll(24) {
				h.reports = append(h.reports, d.report(plan.ViewerID(viewer)))
			}
			h.run(t, 3)
		}
	}
}
