package phone_test

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/link"
	"github.com/kestrel-fabric/kestrel/internal/core/phone"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// crawl runs the hall with some links ticking only every 100 ms.
func (h *hall) crawl(span time.Duration, links ...*node) {
	for end := h.now + span; h.now < end; {
		h.run(link.TickEvery)
		for _, n := range links {
			n.paused = h.now%(100*ms) != 100*ms-link.TickEvery
			n.core.Took(100 * ms)
		}
	}
}

// turnedAway is a fan who has been told to wait at two overloaded links.
func turnedAway(t *testing.T) (h *hall, granted plan.Grant) {
	h = newHall(t, 2, live(rightTake, 0, 0))
	granted, h.grant = h.grant, plan.Grant{Waiting: true}
	h.tap("main")
	h.crawl(10*time.Second, h.links...)
	return h, granted
}

func TestAFanWhoWaitsAtOverloadedLinksKeepsQuietAndComesBack(t *testing.T) {
	t.Parallel()
	h, granted := turnedAway(t)
	const span = 20 * time.Second
	sends, statuses := 0, 0
	h.overhear = func(plan.LinkID, proto.Message) { statuses++ }
	h.watch = func(w phone.Work) {
		sends += len(w.Sends)
		if s := h.status(); len(w.Hangups) > 0 || !s.Waiting || s.Paths[0].State != plan.Up || s.Paths[1].State != plan.Up || h.now > h.reported+2*time.Second {
			t.Fatalf("it hangs up on %v, last reported %v ago, and is %+v", w.Hangups, h.now-h.reported, s)
		}
	}
	if h.crawl(span, h.links...); sends > int(span/time.Second) || statuses > 2*int(span/proto.RestingQuiet) {
		t.Errorf("in %v it wrote %d times, and was written to %d times", span, sends, statuses)
	}
	h.watch, h.grant, h.played = nil, granted, nil
	h.tap("main")
	if h.crawl(5*time.Second, h.links...); h.startedIn() > 3*plan.Slot || h.status().Waiting {
		t.Errorf("with a place again it had %s", h.story())
	}
}

func TestAPhoneThatRestsStillNoticesADeadLink(t *testing.T) {
	t.Parallel()
	h, _ := turnedAway(t)
	hungUp := false
	h.watch = func(w phone.Work) { hungUp = hungUp || len(w.Hangups) == 1 && w.Hangups[0].Link == 0 }
	h.links[0].paused = true
	if h.crawl(5*time.Second, h.links[1]); h.status().Paths[0].State != plan.Down {
		t.Errorf("after 5 s of silence it is %+v", h.status())
	}
	if h.crawl(3*time.Second+100*ms, h.links[1]); !hungUp {
		t.Error("it has not dialled again after 8 s")
	}
}

func TestAPhoneDoesNotHangUpOnAnOverloadedLinkThatIsLate(t *testing.T) {
	t.Parallel()
	h := newHall(t, 1, live(rightTake, 0, 0))
	h.tap("main")
	h.crawl(4*time.Second, h.links...)
	h.watch = func(w phone.Work) {
		if len(w.Hangups) > 0 {
			t.Error("it adds a handshake to the link's load")
		}
	}
	h.links[0].paused = true
	h.run(2 * proto.HangUpAfter)
}

func TestALinkGainsNothingByTellingAPhoneToRest(t *testing.T) {
	t.Parallel()
	for name, rests := range map[string]func(*hall) bool{
		"always":       func(*hall) bool { return true },
		"now and then": func(h *hall) bool { return h.chance().IntN(2) == 0 },
	} {
		h := newHall(t, 2, live(rightTake, 0, 0))
		h.lied, h.links[0].swallows = true, true
		h.links[0].lie = alters(func(h *hall, m *proto.Status) { m.Overloaded, m.Resting = true, rests(h) })
		h.tap("main")
		h.watch = func(phone.Work) {
			if s := h.status(); h.now > h.tapped+2*time.Second && (s.Waiting || s.Plan.Epoch == 0) {
				t.Fatalf("%s: it is %+v", name, s)
			}
		}
		if h.run(30 * time.Second); h.startedIn() > plan.Slot || h.longestStall() > 0 || h.last().Rung == 0 {
			t.Errorf("%s: it had %s", name, h.story())
		}
	}
}

// For a while the phone can use no path, and one link says that this is for want of a place.
func TestALinkThatSaysRestKeepsNothingFromAnHonestOneThatComesBack(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(h *hall, n *node, on bool){
		"paused":    func(_ *hall, n *node, on bool) { n.paused = on },
		"unplanned": func(_ *hall, n *node, on bool) { n.unplanned = on },
		"dead": func(h *hall, n *node, on bool) {
			if n.dead = on; !on {
				h.start(n, h.takes...)
			}
		},
	} {
		for _, lasts := range []time.Duration{1500 * ms, 5 * time.Second} {
			h := newHall(t, 2, live(rightTake, 0, 0))
			h.lied, h.links[0].swallows, h.links[0].lie = true, true, lies["resting"]
			h.run(time.Second)
			fail(h, h.links[1], true)
			h.tap("main")
			h.run(lasts)
			fail(h, h.links[1], false)
			back := h.now
			if h.run(plan.Slot); len(h.played) == 0 {
				t.Errorf("%s for %v: a slot later nothing plays", name, lasts)
			}
			if h.run(2 * plan.Slot); h.reported < back || h.status().Waiting {
				t.Errorf("%s for %v: it last reported at %v, and is %+v", name, lasts, h.reported-back, h.status())
			}
		}
	}
}

// A link's first status after a stop says that it is overloaded, which puts off the hang-up but not the rescue of its parts.
func TestALinkThatHangsJustAfterAStopCostsNoStall(t *testing.T) {
	t.Parallel()
	warned := 0
	for phase := range time.Duration(20) {
		h := newHall(t, 2, live(rightTake, 0, 0))
		h.tap("main")
		h.run(8*time.Second + phase*110*ms)
		n, overloaded := h.links[phase%2], false
		h.overhear = func(_ plan.LinkID, m proto.Message) {
			if s, ok := m.(*proto.Status); ok && s.Overloaded {
				overloaded = true
			}
		}
		n.paused = true
		h.run(1500 * ms)
		n.paused = false
		h.run(link.TickEvery)
		n.paused = true
		if h.run(12 * time.Second); h.longestStall() > 0 {
			t.Errorf("at phase %d: %s", phase, h.story())
		}
		if overloaded {
			warned++
		}
	}
	if warned == 0 {
		t.Error("no link said that it was overloaded")
	}
}
