package phone_test

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/phone"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

func TestAnglesTakeEqualPartsOfOneGrant(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		granted, each plan.Rung
		angles, fit   int
	}{{3, 3, 1, 4}, {3, 1, 2, 4}, {3, 0, 4, 4}, {2, 0, 2, 3}, {1, 0, 2, 1}} {
		h := newHall(t, 2, live(1, 0, 0))
		h.grant.Rung, h.grant.Base = c.granted, c.granted
		h.tap("main")
		h.run(5 * time.Second)
		h.phone.Share(c.angles, true)
		if h.run(15 * time.Second); h.last().Rung != c.each || h.status().Angles != c.fit || h.longestStall() > 0 {
			t.Errorf("%+v: %d fit, with %s", c, h.status().Angles, h.story())
		}
	}
}

func TestTheLeadingAngleAsksForAllAndTheOthersForNothing(t *testing.T) {
	t.Parallel()
	for _, leads := range []bool{true, false} {
		h := newHall(t, 2, live(1, 0, 0))
		h.phone = phone.New(phone.Config{Checker: countingChecker{opened: &h.opened}, Rungs: 1})
		for _, n := range h.links {
			n.hangUp()
		}
		h.move(2000, 2000)
		h.phone.Share(3, leads)
		var told int
		h.watch = func(w phone.Work) {
			for _, send := range w.Sends {
				for _, m := range send.Messages {
					switch m.(type) {
					case *proto.Report, *proto.Tally:
						told++
					}
				}
			}
		}
		h.tap("main")
		h.run(10 * time.Second)
		if (told > 0) != leads || leads && h.reports[len(h.reports)-1].MaxRung != 2 || h.last().Rung != 0 || h.longestStall() > 0 {
			t.Errorf("leading %v, it tells %d things, with %s", leads, told, h.story())
		}
		told = 0
		h.tap("")
		if h.run(5 * time.Second); (told > 0) != leads {
			t.Errorf("leading %v, it tells %d things as it leaves", leads, told)
		}
	}
}
