// Package evening writes scenarios: built-in evenings for a hall of any size, and faults drawn from a seed. The same
// name and options always give the same scenario.
package evening

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// Options change an evening. A zero leaves the evening's own value.
type Options struct {
	Seats, Links int
	LinkKbps     plan.Kbps
	DurationS    float64
	Controllers  int
	// Edges is how many servers share the links. What would befall a link's own process then befalls one of them.
	Edges int
	// Thin divides every rate and size, so that one machine can carry a hall with every viewer and message real.
	Thin int
	// RandomFaults puts faults drawn from the seed in place of the evening's own.
	RandomFaults bool
	Seed         uint64
}

// Evening is one of the built-in evenings.
type Evening struct {
	Name, About string
	own         Options // zero for a hall that is drawn from the seed
	play        func(*script)
}

// script is a scenario being written.
type script struct {
	*scenario.Scenario
	random   *rand.Rand
	thin     plan.Kbps
	linkKbps plan.Kbps // a typical link's rate
	spots    []spot    // where each viewer starts
	starving bool      // drawFaults also starves nodes of processor time
}

// Make writes the evening of that name.
func Make(name string, o Options) (*scenario.Scenario, error) {
	i := slices.IndexFunc(All(), func(e Evening) bool { return e.Name == name })
	if i < 0 {
		return nil, fmt.Errorf("no evening is called %q; there are:\n%s", name, List())
	}
	e := All()[i]
	if name == WildNight {
		e.own = drawWildHall(o.Seed)
	}
	e.own = cmp.Or(e.own, drawHall(o.Seed))
	o.Seats, o.Links, o.LinkKbps = cmp.Or(o.Seats, e.own.Seats), cmp.Or(o.Links, e.own.Links), cmp.Or(o.LinkKbps, e.own.LinkKbps)
	o.DurationS, o.Controllers, o.Thin = cmp.Or(o.DurationS, e.own.DurationS), cmp.Or(o.Controllers, e.own.Controllers, 3), cmp.Or(o.Thin, 1)
	o.Edges = cmp.Or(o.Edges, e.own.Edges)
	if err := o.check(); err != nil {
		return nil, err
	}
	s := &script{
		Scenario: &scenario.Scenario{
			Name: name, DurationS: o.DurationS, Controllers: o.Controllers, Origins: 2, Edges: o.Edges,
			Ladder: plan.Ladder{800, 1400, 2400, 4000, 7000, 12000},
		},
		random: rand.New(rand.NewPCG(o.Seed, 0)), thin: plan.Kbps(o.Thin), linkKbps: o.LinkKbps,
	}
	s.buildHall(o)
	s.varySizes(0.9, 1.1)
	s.addCameras("main", "tactical", "goal-cam", "bench", "player-cam", "fan-cam")
	e.play(s)
	if o.RandomFaults || e.own.RandomFaults {
		s.Events = slices.DeleteFunc(s.Events, scenario.Event.IsFault)
		s.drawFaults()
	}
	slices.SortStableFunc(s.Events, func(a, b scenario.Event) int { return cmp.Compare(a.AtS, b.AtS) })
	s.thinOut()
	return s.Scenario, s.Validate()
}

func (o Options) check() error {
	for _, option := range []struct {
		name               string
		value, least, most float64
	}{
		{"seats", float64(o.Seats), 1, 1e7}, {"links", float64(o.Links), 1, math.MaxUint16}, {"duration", o.DurationS, 5, 86400},
		{"link-kbps", float64(o.LinkKbps), 1000, 1e8}, {"controllers", float64(o.Controllers), 1, 9}, {"thin", float64(o.Thin), 1, 200},
		{"edges", float64(o.Edges), 0, 64},
	} {
		if !(option.least <= option.value && option.value <= option.most) {
			return fmt.Errorf("%s: %v is not between %.0f and %.0f", option.name, option.value, option.least, option.most)
		}
	}
	return nil
}

// List describes the evenings, one a line.
func List() string {
	var b strings.Builder
	for _, e := range All() {
		size := fmt.Sprintf("%d seats, %2d links, %4.0f s", e.own.Seats, e.own.Links, e.own.DurationS)
		if e.own == (Options{}) {
			size = "a small hall"
		}
		fmt.Fprintf(&b, "  %-17s%28s: %s\n", e.Name, size, e.About)
	}
	return strings.TrimSuffix(b.String(), "\n")
}

// add puts an event in the script, unless the evening is over by then.
func (s *script) add(at float64, e scenario.Event) {
	if e.AtS, e.ForS = toMillisecond(at), toMillisecond(e.ForS); e.AtS < s.DurationS {
		s.Events = append(s.Events, e)
	}
}

func toMillisecond(seconds float64) float64 { return math.Round(seconds*1000) / 1000 }

// part is a share of the evening's length, so that a shorter evening keeps its shape.
func (s *script) part(share float64) float64 { return share * s.DurationS }

func (s *script) between(least, most float64) float64 { return least + s.random.Float64()*(most-least) }

// some picks a share of n things, and at least one.
func (s *script) some(share float64, n int) []int {
	return s.random.Perm(n)[:int(math.Ceil(share*float64(n)))]
}

func (s *script) thinOut() {
	thin := func(kbps plan.Kbps) plan.Kbps { return (kbps + s.thin - 1) / s.thin }
	thinPaths := func(paths scenario.Paths) {
		for link, kbps := range paths {
			paths[link] = thin(kbps)
		}
	}
	for i, kbps := range s.Ladder {
		s.Ladder[i] = thin(kbps)
	}
	for i, link := range s.Links {
		s.Links[i].Kbps = thin(link.Kbps)
	}
	for _, viewer := range s.Viewers {
		thinPaths(viewer.Paths)
	}
	for i, e := range s.Events {
		s.Events[i].Kbps = thin(e.Kbps)
		thinPaths(e.Paths)
	}
}
