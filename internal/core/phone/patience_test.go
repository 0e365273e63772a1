package phone_test

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

func TestPatienceFollowsTheRoundTrip(t *testing.T) {
	// patience is how long after a tap that it does not answer a link counts as down.
	patience := func(delay, holdUp time.Duration) time.Duration {
		h := newHall(2, filmed{take: 1, until: forEver})
		l := h.links[1]
		l.delay = delay
		h.run(time.Second)
		for i := range 8 {
			if l.delay = delay; i == 6 {
				l.delay += holdUp
			}
			h.tap("")
			h.run(time.Second)
		}
		l.delay = forEver
		for h.tap(""); h.phone.Status().Paths[1].State == plan.Up; {
			h.run(5 * milli)
		}
		return h.now - h.tapped
	}
	near, far, heldUp := patience(10*milli, 0), patience(100*milli, 0), patience(10*milli, 300*milli)
	if near > 500*milli || far < near+200*milli || heldUp < near+250*milli {
		t.Errorf("it waits %v for a near link, %v for a far one, and %v for one that was just held up", near, far, heldUp)
	}
}

func TestAPhoneAsksLessOfOverloadedLinks(t *testing.T) {
	h := newHall(2, filmed{take: 1, until: forEver})
	for link := range h.links {
		h.tells(link, replaces(func(_ liar, m *proto.Tick) []proto.Message {
			tick := *m
			tick.Overloaded = true
			return []proto.Message{&tick}
		}))
	}
	h.run(time.Second)
	h.tap("main")
	h.run(30 * time.Second)
	if reports := h.links[0].reports + h.links[1].reports; reports > 35 || len(h.played) < 15 || h.longestStall(h.now) > 0 {
		t.Errorf("it sent %d reports, and played %v", reports, h.story())
	}
	for _, s := range h.played[2:] {
		if len(s.Links) > 1 {
			t.Errorf("%v came over %v", s.Ref, s.Links)
		}
	}
}
