package solver

import (
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// In each hall the base is rung 1, of 1,400 kbit/s. The next rung takes 2,400.
func TestAPlanThatOnlyJustMissesARungKeepsPhonesToTheirBase(t *testing.T) {
	onPaths := func(kbps, linkKbps plan.Kbps) *hall {
		h := newHall(1, ladder, linkKbps, linkKbps)
		for range 40 {
			h.add(ladder.Top(), []plan.Path{{Link: 0, MeasuredKbps: kbps}, {Link: 1, MeasuredKbps: kbps}})
		}
		return h
	}
	besideSmallScreens := func(linkKbps plan.Kbps) *hall {
		h := newHall(1, ladder, linkKbps)
		for i := range 40 {
			h.add(plan.Rung(2*(1-i%2)), []plan.Path{{MeasuredKbps: 50_000}})
		}
		return h
	}
	heldBack := func(linkKbps plan.Kbps) *hall {
		h := onPaths(50_000, linkKbps)
		for i := range h.reports {
			h.reports[i].MaxRung = 1
		}
		h.run(t, 10)
		for i := range h.reports {
			h.reports[i].MaxRung, h.reports[i].BufferMs = ladder.Top(), 0
		}
		return h
	}
	besideOthers := func() *hall { // who could leave that link for another
		h := newHall(1, ladder, 40_000, 300_000)
		for range 4 {
			h.add(2, []plan.Path{{MeasuredKbps: 2200}})
		}
		for range 20 {
			h.add(2, []plan.Path{{MeasuredKbps: 50_000}, {Link: 1, MeasuredKbps: 1200}})
		}
		return h
	}
	for name, c := range map[string]struct {
		*hall
		floor plan.Rung
	}{
		"paths just short":                                     {onPaths(1100, 300_000), 1},
		"paths far short":                                      {onPaths(900, 300_000), 0},
		"links just short":                                     {onPaths(50_000, 46_500), 1},
		"links a tenth short":                                  {onPaths(50_000, 43_500), 1},
		"links far short":                                      {onPaths(50_000, 40_000), 0},
		"paths just short, and links far short":                {onPaths(1100, 40_000), 0},
		"just short beside small screens":                      {besideSmallScreens(62_000), 1},
		"far short beside small screens":                       {besideSmallScreens(56_000), 0},
		"paths just short, on a link that is filled from afar": {besideOthers(), 1},
		"held back with room":                                  {heldBack(300_000), 1},
		"held back with no room":                               {heldBack(40_000), 0},
	} {
		c.run(t, 10)
		if g := c.plan.Grants[0]; g.Base != 1 || g.Floor() != c.floor {
			t.Errorf("%s: %+v has the floor %d, want %d", name, g, g.Floor(), c.floor)
		}
	}
}

// The link is a tenth short of the next rung, and an eighth of it would not carry one viewer.
func TestPhonesOnASmallFullLinkKeepARungToGiveUp(t *testing.T) {
	h := newHall(1, plan.Ladder{800, 1400, 2400}, 8700)
	for range 4 {
		h.add(2, []plan.Path{{MeasuredKbps: 50_000}})
	}
	h.run(t, 10)
	if g := h.plan.Grants[0]; g.Base != 1 || g.Floor() != 0 {
		t.Errorf("%+v has the floor %d, want 0 under a base of 1", g, g.Floor())
	}
}

// The same link books so little only because its wire has been found slow, and the wire itself nearly carries the next rung.
func TestPhonesOnASmallSlowWireKeepToTheirBase(t *testing.T) {
	h := newHall(1, plan.Ladder{800, 1400, 2400}, 8700)
	h.links[0].WireKbps, h.links[0].DeclaredKbps = 10_000, 15_000
	for range 4 {
		h.add(2, []plan.Path{{MeasuredKbps: 50_000}})
	}
	h.run(t, 10)
	if g := h.plan.Grants[0]; g.Base != 1 || g.Floor() != 1 {
		t.Errorf("%+v has the floor %d, want its base of 1", g, g.Floor())
	}
}

// Two full links have 40 viewers each. The first just carries rung 2 for all of its own, and the second just misses that. Rung 3 is far out
// of everyone's reach, so a viewer at rung 2 may go down to 1, whether or not it reaches the second link too.
func TestALinkThatMissesALowerRungDoesNotMakeAGrantTight(t *testing.T) {
	h := newHall(1, ladder, 100_000, 92_000)
	h.add(ladder.Top(), []plan.Path{{Link: 0, MeasuredKbps: 50_000}, {Link: 1, MeasuredKbps: 50_000}})
	for i := range 79 {
		h.add(ladder.Top(), []plan.Path{{Link: plan.LinkID(1 - i%2), MeasuredKbps: 50_000}})
	}
	h.run(t, 10)
	for _, g := range []plan.Grant{h.plan.Grants[0], h.plan.Grants[2]} { // with the second link, and without
		if g.Base != 2 || g.Floor() != 1 {
			t.Errorf("%+v has the floor %d, want 1 under a base of 2", g, g.Floor())
		}
	}
}
