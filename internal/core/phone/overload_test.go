package phone_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

var saysOverloaded = alters(func(_ liar, m *proto.Tick) { m.Overloaded = true })

func TestPiecesLeaveALinkThatWithholdsThemThoughTheOtherIsOverloaded(t *testing.T) {
	for _, name := range []string{"long wait", "no bytes", "any moment now"} {
		stall := func(overloaded bool) time.Duration {
			h := newHall(2, filmed{take: 1, until: forEver})
			if overloaded {
				h.tells(1, saysOverloaded)
			}
			h.run(time.Second)
			h.tap("main")
			h.run(12 * time.Second)
			if h.tells(0, lies[name]); name == "long wait" {
				h.tells(0, all([]lie{lies[name], lies["no bytes"]}))
			}
			h.run(30 * time.Second)
			return h.longestStall(h.now)
		}
		if usual, got := stall(false), stall(true); got > usual+time.Second {
			t.Errorf("%s: it stalls for %v, and for %v if the honest link is not overloaded", name, got, usual)
		}
	}
}

func TestAHomeLinkCannotHideLostReportsBySayingOverloaded(t *testing.T) {
	unheard := func(overloaded bool) (total time.Duration) {
		h, random := newHall(2, filmed{take: 1, until: forEver}), rand.New(rand.NewPCG(1, 1))
		if overloaded {
			h.tells(0, saysOverloaded)
		}
		h.run(time.Second)
		h.tap("main")
		h.run(5 * time.Second)
		h.links[0].swallows = true
		for range 24_000 {
			h.now += time.Duration(random.IntN(1000)) * time.Microsecond // no timer is exact
			if h.run(5 * milli); h.now > h.reported+3*time.Second {
				total += 5500 * time.Microsecond
			}
		}
		return total
	}
	if usual, got := unheard(false), unheard(true); got > usual+5*time.Second {
		t.Errorf("of 132 s the controller has no report for %v, and for %v without the claim", got, usual)
	}
}

func TestASlowLiarCostsNoLongStall(t *testing.T) {
	for _, delay := range []time.Duration{300 * milli, time.Second, 3 * time.Second, 7 * time.Second} {
		h := newHall(2, filmed{take: 1, until: forEver})
		h.links[0].delay = delay
		h.tells(0, all([]lie{saysOverloaded, lies["no bytes"]}))
		h.run(8 * time.Second)
		h.tap("main")
		if h.run(40 * time.Second); len(h.played) < 18 || h.longestStall(h.now) > time.Second {
			t.Errorf("with answers %v late it stalls for %v: %v", delay, h.longestStall(h.now), h.story())
		}
	}
}

// Nobody lies here.
func TestPiecesLeaveAFadedPathThoughBothLinksAreOverloaded(t *testing.T) {
	stall := func(overloaded bool) time.Duration {
		h := newHall(2, filmed{take: 1, until: forEver})
		if overloaded {
			h.tells(0, saysOverloaded)
			h.tells(1, saysOverloaded)
		}
		h.run(time.Second)
		h.tap("main")
		h.run(12 * time.Second)
		h.links[0].kbps = 40
		h.run(30 * time.Second)
		return h.longestStall(h.now)
	}
	if usual, got := stall(false), stall(true); got > usual+time.Second {
		t.Errorf("it stalls for %v, and for %v if they are not overloaded", got, usual)
	}
}
