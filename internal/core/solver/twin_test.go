package solver

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// carries is the most that a small venue can deliver of the given demands. By the max-flow min-cut theorem that is
// the least, over every set of links, of their capacity and of what each viewer can get without them.
func (h *hall) carries(demands []plan.Kbps) plan.Kbps {
	least := plan.Kbps(math.MaxInt)
	for set := range 1 << len(h.links) {
		var cut plan.Kbps
		for l, link := range h.links {
			cut += link.BookableKbps * plan.Kbps(set>>l&1)
		}
		for i, r := range h.reports {
			var without plan.Kbps
			for _, path := range r.Paths {
				without += path.Ceiling() * plan.Kbps(1-set>>path.Link&1)
			}
			cut += min(demands[i], without)
		}
		least = min(least, cut)
	}
	return least
}

// twin is the solver's slow, obvious twin. It returns each viewer's fair rung, or -1, and a bound on the sum of
// log(bitrate / lowest bitrate). A viewer's fair rate reaches a rung if, when everyone asks for that rung, every
// kbit/s of its own demand adds to what the venue carries.
func (h *hall) twin() (fair []plan.Rung, bound float64) {
	fair, demands := slices.Repeat([]plan.Rung{-1}, len(h.reports)), make([]plan.Kbps, len(h.reports))
	var before plan.Kbps
	for r, rate := range h.ladder {
		for i, report := range h.reports {
			alone := make([]plan.Kbps, len(demands))
			if alone[i] = rate; plan.Rung(r) <= report.MaxRung && h.carries(alone) == rate {
				demands[i] = rate
			}
		}
		carried := h.carries(demands)
		for i := range demands {
			without := slices.Clone(demands)
			if without[i] = 0; demands[i] == rate && h.carries(without) == carried-rate {
				fair[i] = plan.Rung(r)
			}
		}
		if r > 0 {
			bound += float64(carried-before) / float64(rate-h.ladder[r-1]) * math.Log(float64(rate)/float64(h.ladder[r-1]))
		}
		before = carried
	}
	return fair, bound
}

// smallHall is a random venue with a random ladder. Some links are dead, some paths down, and it may be overloaded.
func smallHall(seed uint64) *hall {
	rng := rand.New(rand.NewPCG(seed, 1))
	ladder := plan.Ladder{plan.Kbps(1 + rng.IntN(800))}
	for range rng.IntN(6) {
		last := ladder[ladder.Top()]
		ladder = append(ladder, last+1+plan.Kbps(rng.IntN(int(last))))
	}
	h := newHall(seed, ladder, make([]plan.Kbps, 1+rng.IntN(5))...)
	for range 1 + rng.IntN(14) {
		h.add(plan.Rung(rng.IntN(len(ladder)+2)), h.randomPaths())
	}
	for l := range h.links {
		h.randomRate(l)
	}
	return h
}

func (h *hall) randomPaths() (paths []plan.Path) {
	top := int(h.ladder[h.ladder.Top()])
	for _, l := range h.rng.Perm(len(h.links))[:1+h.rng.IntN(min(len(h.links), plan.MaxPaths))] {
		path := plan.Path{Link: plan.LinkID(l), SignalKbps: plan.Kbps(h.rng.IntN(2 * top))}
		switch h.rng.IntN(10) {
		case 0:
			path.State = plan.Down
		case 1, 2:
			path.MeasuredKbps = plan.Kbps(h.rng.IntN(top))
		}
		paths = append(paths, path)
	}
	return paths
}

func (h *hall) randomRate(link int) {
	even := int(h.ladder[h.rng.IntN(len(h.ladder))])*len(h.reports)/len(h.links) + 1
	h.links[link].BookableKbps = plan.Kbps(h.rng.IntN(2*even) * min(h.rng.IntN(8), 1))
}

func (h *hall) mustBeFair(t *testing.T, seed uint64) (gain, bound float64) {
	t.Helper()
	fair, bound := h.twin()
	for i, g := range h.plan.Grants {
		if g.Rung < fair[i] || g.Waiting && fair[i] >= 0 {
			t.Fatalf("seed %d: %+v, but its fair rung is %d", seed, g, fair[i])
		}
		if g.Base < fair[i] {
			t.Fatalf("seed %d: %+v is taken for an odd rung, but its fair rung is %d", seed, g, fair[i])
		}
	}
	return h.gain() * float64(len(fair)), bound
}

func TestColdPlansAreFairAndNearTheBound(t *testing.T) {
	var gain, bound, viewers, waiting float64
	for seed := range uint64(3000) {
		h := smallHall(seed)
		h.run(t, 1)
		g, b := h.mustBeFair(t, seed)
		gain, bound, viewers = gain+g, bound+b, viewers+float64(len(h.reports))
		waiting += h.share(func(_ plan.Report, g plan.Grant) bool { return g.Waiting }) * float64(len(h.reports))
	}
	// The bound counts fractions of rungs, which in venues this small are a good part of the whole.
	quality := math.Exp((gain - bound) / viewers)
	t.Logf("quality %.4f, %.0f of %.0f waiting", quality, waiting, viewers)
	if quality < 0.985 || waiting < viewers/20 {
		t.Errorf("quality is %.3f, and %.0f of %.0f viewers wait", quality, waiting, viewers)
	}
}

// In these venues the fair rates fill a link to the last kbit/s, beside one that is short.
func TestExactlyFullLinkIsNotTakenForShort(t *testing.T) {
	for _, seed := range []uint64{12035, 19838, 26268} {
		h := smallHall(seed)
		h.run(t, 1)
		h.mustBeFair(t, seed)
	}
}

func TestPlansAreFairFourSecondsAfterAnyChange(t *testing.T) {
	for seed := range uint64(1000) {
		h := smallHall(seed)
		h.run(t, 1+h.rng.IntN(10))
		for range 3 {
			h.randomRate(h.rng.IntN(len(h.links)))
			h.reports[h.rng.IntN(len(h.reports))].Paths = h.randomPaths()
			h.leave(6)
			h.add(h.ladder.Top(), h.randomPaths())
			if h.rng.IntN(3) == 0 {
				h.solver = New(h.ladder)
			}
			h.run(t, 8)
			h.mustBeFair(t, seed)
		}
	}
}
