package solver

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

var ladder = plan.Ladder{800, 1400, 2400, 4000, 7000, 12000}

// hall is a venue that is planned slot after slot. Its phones hold whatever they were last granted.
type hall struct {
	rng     *rand.Rand
	ladder  plan.Ladder
	links   []plan.Status // by LinkID
	reports []plan.Report
	solver  *Solver
	plan    plan.Plan
}

func newHall(seed uint64, ladder plan.Ladder, capacities ...plan.Kbps) *hall {
	h := &hall{rng: rand.New(rand.NewPCG(seed, 0)), ladder: ladder, solver: New(ladder)}
	for l, capacity := range capacities {
		h.links = append(h.links, plan.Status{Link: plan.LinkID(l), BookableKbps: capacity})
	}
	return h
}

// seat adds viewers that are playing and have a strong signal to the given links.
func (h *hall) seat(count int, links ...plan.LinkID) {
	for range count {
		var paths []plan.Path
		for _, l := range links {
			paths = append(paths, plan.Path{Link: l, SignalKbps: 50_000})
		}
		h.add(h.ladder.Top(), paths)
	}
}

func (h *hall) add(screen plan.Rung, paths []plan.Path) {
	r := plan.Report{Phase: plan.Playing, MaxRung: screen, BufferMs: 3000, Paths: paths}
	if n := len(h.reports); n > 0 {
		r.Viewer = h.reports[n-1].Viewer + 1
	}
	h.reports = append(h.reports, r)
}

const tiers = 3

// bowl is three tiers of links of about 300 Mbit/s, around a crowd that is thickest at the home end.
func bowl(seed uint64, viewers, links int) *hall {
	h := newHall(seed, ladder)
	for l := range links {
		h.links = append(h.links, plan.Status{Link: plan.LinkID(l), BookableKbps: plan.Kbps(270_000 + h.rng.IntN(60_000)).Payload()})
	}
	h.arrive(viewers)
	return h
}

// arrive seats viewers in a bowl, each with paths to its two or three nearest links.
func (h *hall) arrive(viewers int) {
	sections := len(h.links) / tiers
	for viewers > 0 {
		x, y := h.rng.Float64()*float64(sections), h.rng.Float64()*tiers
		if h.rng.Float64()*1.55 > 1+0.55*math.Cos(2*math.Pi*x/float64(sections)) {
			continue
		}
		near := make([]plan.Path, 0, 3*tiers)
		for section := int(x) - 1; section <= int(x)+1; section++ {
			for tier := range tiers {
				distance := math.Hypot(float64(section)+0.5-x, float64(tier)+0.5-y)
				link := plan.LinkID((section+sections)%sections*tiers + tier)
				near = append(near, plan.Path{Link: link, SignalKbps: plan.Kbps(70_000 * math.Exp(-2.4*distance))})
			}
		}
		slices.SortFunc(near, func(a, b plan.Path) int { return cmp.Compare(b.SignalKbps, a.SignalKbps) })
		paths := slices.Clone(near[:2+h.rng.IntN(2)])
		for i := range paths {
			faded := float64(paths[i].SignalKbps) * math.Exp(0.5*h.rng.NormFloat64())
			paths[i].SignalKbps = plan.Kbps(min(max(faded, 1500), 100_000))
		}
		h.add([]plan.Rung{3, 4, 4, 4, 5, 5, 5, 5, 5, 5}[h.rng.IntN(10)], paths)
		viewers--
	}
}

// leave takes out about one viewer in every.
func (h *hall) leave(every int) {
	h.reports = slices.DeleteFunc(h.reports, func(plan.Report) bool { return h.rng.IntN(every) == 0 })
}

func (h *hall) solve() plan.Plan {
	return h.solver.Next(plan.ID{Epoch: 1, Slot: h.plan.ID.Slot + 1}, h.reports, h.links, h.plan)
}

func (h *hall) adopt(p plan.Plan) {
	h.plan = p
	for i, g := range p.Grants {
		h.reports[i].Held = g.Rung
	}
}

// run makes some plans, checks each against every limit, and returns how many grants they changed.
func (h *hall) run(t testing.TB, slots int) (changed changes) {
	t.Helper()
	for range slots {
		next := h.solve()
		if err := h.feasible(next); err != nil {
			t.Fatalf("slot %d: %v", next.ID.Slot, err)
		}
		changed.count(h.plan.Grants, next.Grants)
		h.adopt(next)
	}
	return changed
}

// changes counts, among the viewers in both of two plans, those with another rung and those with only another split.
type changes struct{ rungs, splits int }

func (c *changes) count(before, after []plan.Grant) {
	for _, g := range after {
		for len(before) > 0 && before[0].Viewer < g.Viewer {
			before = before[1:]
		}
		switch {
		case len(before) == 0 || before[0].Viewer != g.Viewer:
		case before[0].Rung != g.Rung:
			c.rungs++
		case !slices.Equal(before[0].Split, g.Split):
			c.splits++
		}
	}
}

func (h *hall) feasible(p plan.Plan) error {
	if len(p.Grants) != len(h.reports) {
		return fmt.Errorf("%d grants for %d reports", len(p.Grants), len(h.reports))
	}
	loads := make([]plan.Kbps, len(h.links))
	for i, g := range p.Grants {
		r := h.reports[i]
		var sum plan.Kbps
		for j, share := range g.Split {
			allowed := slices.ContainsFunc(r.Paths, func(p plan.Path) bool { return p.Link == share.Link && share.Kbps <= p.Ceiling() })
			repeated := slices.ContainsFunc(g.Split[:j], func(s plan.Share) bool { return s.Link == share.Link })
			if share.Kbps <= 0 || !allowed || repeated || int(share.Link) >= len(loads) {
				return fmt.Errorf("bad share in %+v for %+v", g, r)
			}
			sum += share.Kbps
			loads[share.Link] += share.Kbps
		}
		carried := g.Waiting && sum == 0 && g.Rung == 0 || !g.Waiting && sum == r.Speed.Of(h.ladder[g.Rung])
		if !carried || g.Viewer != r.Viewer || g.Rung > max(r.MaxRung, 0) || g.Base > g.Rung || g.Base < max(g.Rung-1, 0) {
			return fmt.Errorf("bad grant %+v for %+v", g, r)
		}
	}
	for l, load := range loads {
		if load > max(h.links[l].BookableKbps, 0) {
			return fmt.Errorf("link %d is granted %d of %d kbit/s", l, load, h.links[l].BookableKbps)
		}
	}
	return nil
}

// share is the part of the viewers whose grants pass a test.
func (h *hall) share(pass func(plan.Report, plan.Grant) bool) float64 {
	var count float64
	for i, g := range h.plan.Grants {
		if pass(h.reports[i], g) {
			count++
		}
	}
	return count / float64(len(h.plan.Grants))
}

// parallel tells whether at least one piece in 32 comes over each of two links.
func (h *hall) parallel(_ plan.Report, g plan.Grant) bool {
	var links int
	for _, share := range g.Split {
		if share.Kbps*32 >= h.ladder[g.Rung] {
			links++
		}
	}
	return links > 1
}

// pressed tells whether a path is near its ceiling although the viewer's paths together are not.
func (h *hall) pressed(r plan.Report, g plan.Grant) bool {
	var reach plan.Kbps
	var near bool
	for _, path := range r.Paths {
		reach += path.Ceiling()
		near = near || g.On(path.Link)*4 > path.Ceiling()*3
	}
	return near && h.ladder[g.Rung]*2 < reach
}

// gain is the plan's mean log(bitrate / lowest bitrate).
func (h *hall) gain() (gain float64) {
	for _, g := range h.plan.Grants {
		gain += math.Log(float64(h.ladder[g.Rung]) / float64(h.ladder[0]))
	}
	return gain / float64(len(h.plan.Grants))
}
