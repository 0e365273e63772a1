package phone_test

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// After each history, link 1 says that its plan omits the viewer, and a moment later that it no longer does.
func TestReportsGoToAllLinksOnlyIfAPlanShouldHaveHadThem(t *testing.T) {
	mute := func(h *hall, l *hallLink) {
		l.lie = func(proto.Message) []proto.Message { return nil }
		h.run(1500 * milli)
		l.lie = nil
	}
	for name, c := range map[string]struct {
		history func(*hall)
		toAll   bool
	}{
		"steady reports": {func(*hall) {}, true},
		"a tap":          {func(h *hall) { h.tap(""); h.run(plan.Slot); h.tap("main") }, false},
		"a frozen phone": {func(h *hall) { h.now += 1500 * milli }, false},
		"a new path":     {func(h *hall) { h.disconnect(h.links[1]) }, false},
		"a silent path":  {func(h *hall) { h.say(h.links[1], &proto.Tick{Planned: true}); mute(h, h.links[1]) }, false},
		"no controller":  {func(h *hall) { h.links[1].unplanned = true; h.run(3 * time.Second); h.links[1].unplanned = false }, false},
	} {
		h := newHall(2, filmed{take: rightTake, until: forEver})
		l := h.links[1]
		h.tap("main")
		h.run(10 * time.Second)
		c.history(h)
		h.news(h.links[0])
		h.news(l)
		h.run(time.Second)
		h.say(l, &proto.Tick{Planned: true, Omitted: true})
		h.news(l)
		h.run(time.Second)
		l.reports = 0
		if h.run(10 * plan.Slot); (l.reports > 0) != c.toAll {
			t.Errorf("after %s, link 1 was sent %d reports in 10 slots", name, l.reports)
		}
		h.run(30 * time.Second)
		l.reports = 0
		if h.run(10 * plan.Slot); l.reports > 0 {
			t.Errorf("after %s, the copies do not end", name)
		}
	}
}
