package solver

import (
	"math"
	"slices"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

func TestSectorsComeNearTheWholeAndStaySteady(t *testing.T) {
	t.Run("numbered in order", func(t *testing.T) { checkSectors(t, bowl(1, 18_000, 120)) })
	t.Run("numbered at random", func(t *testing.T) { checkSectors(t, renumbered(bowl(1, 18_000, 120))) })
}

func renumbered(h *hall) *hall {
	number, links := h.rng.Perm(len(h.links)), slices.Clone(h.links)
	for _, r := range h.reports {
		for p := range r.Paths {
			r.Paths[p].Link = plan.LinkID(number[r.Paths[p].Link])
		}
	}
	for i, l := range links {
		l.Link = plan.LinkID(number[i])
		h.links[l.Link] = l
	}
	return h
}

func checkSectors(t *testing.T, h *hall) {
	viewers := len(h.reports)
	h.solver.sectorSize = viewers / 3
	h.run(t, 1)
	h.links[39].BookableKbps = 0
	h.run(t, 8)
	changed := h.run(t, 10)
	if len(h.solver.sectors) != 3 {
		t.Fatalf("%d sectors", len(h.solver.sectors))
	}
	whole := New(ladder).Next(plan.ID{}, h.reports, h.links, plan.Plan{})
	atFair := h.share(func(_ plan.Report, g plan.Grant) bool { return g.Rung >= whole.Grants[g.Viewer].Base })
	quality := math.Exp(h.gain() - h.best())
	t.Logf("quality %.4f, at fair %.4f, %+v", quality, atFair, changed)
	if quality < 0.998 || atFair < 0.995 || changed.rungs > 10*viewers/200 {
		t.Errorf("quality is %.4f, %.4f are at their fair rung, and ten plans made %+v changes", quality, atFair, changed)
	}
}

func TestAVenueWhoseFansReachAnyLinksStaysWhole(t *testing.T) {
	h := bowl(1, 9000, 60)
	for _, r := range h.reports {
		for p, link := range h.rng.Perm(len(h.links))[:len(r.Paths)] {
			r.Paths[p].Link = plan.LinkID(link)
		}
	}
	h.solver.sectorSize = 3000
	if h.run(t, 2); len(h.solver.sectors) != 1 {
		t.Errorf("%d sectors", len(h.solver.sectors))
	}
}
