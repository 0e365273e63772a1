package phone_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/phone"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// As after a blackout's lift.
func TestAFanWhoWaitedForACameraReturnsToTheVenuesDelay(t *testing.T) {
	t.Parallel()
	h := newHall(t, 2, live(9, 0, opens+5*time.Second), live(4, opens+15*time.Second, 0))
	h.tap("main")
	h.run(5 * time.Second)
	h.takes[0].Withdrawn = true
	if h.run(70 * time.Second); h.last().Ref.Take != 4 {
		t.Fatal(h.story())
	}
	if behind := h.behind(h.last()); (behind - liveDelay).Abs() > 100*ms {
		t.Errorf("a minute after its return, the fan is %v behind the camera", behind)
	}
}

// landed is the part that a viewing's picture began with.
func (h *hall) landed() phone.Part {
	return h.played[slices.IndexFunc(h.played, func(p phone.Part) bool { return p.Skip < media.PartTime })]
}

func TestATapLandsAtTheDelayAndIsSoonInStep(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{600 * ms, time.Second, liveDelay} {
		for phase := time.Second; phase < 3*time.Second; phase += 68 * ms {
			h := newHall(t, 2, live(1, 0, 0))
			h.liveDelay = delay
			for _, n := range h.links {
				h.start(n, h.takes...)
			}
			h.move(4000, 3000)
			h.run(phase)
			h.tap("main")
			h.run(4 * time.Second)
			first := h.landed()
			if off := h.behind(first) - delay; off < -70*ms || off > media.PartTime || first.Plays > h.tapped+80*ms {
				t.Errorf("at a delay of %v and phase %v it lands %v behind, with %s", delay, phase, h.behind(first), h.story())
			}
			if (h.behind(h.last())-delay).Abs() > 50*ms || h.longestStall() > 0 {
				t.Errorf("at a delay of %v and phase %v it settles %v behind, with %s", delay, phase, h.behind(h.last()), h.story())
			}
		}
	}
}

// The path needs over half a second for a segment of the lowest rung.
func TestASlowPhoneDoesNotWaitForWhatItWouldNotShow(t *testing.T) {
	t.Parallel()
	for phase := time.Second; phase < 3*time.Second; phase += 200 * ms {
		h := newHall(t, 1, live(1, 0, 0))
		h.move(300)
		h.run(phase)
		h.tap("main")
		if h.run(40 * time.Second); h.landed().Plays > h.tapped+200*ms || h.longestStall() > 0 || (h.behind(h.last())-liveDelay).Abs() > 50*ms {
			t.Errorf("at phase %v it ends %v behind, with %s", phase, h.behind(h.last()), h.story())
		}
	}
}

func TestADisturbedPhoneFallsBackAndReturnsWhenItIsCalm(t *testing.T) {
	t.Parallel()
	h := newHall(t, 1, live(1, 0, 0))
	h.tap("main")
	h.run(20 * time.Second)
	h.links[0].paused = true
	h.run(2900 * ms)
	h.links[0].paused = false
	h.run(15 * time.Second)
	stall := h.longestStall()
	if stall == 0 || (h.behind(h.last())-liveDelay-min(stall, time.Second)).Abs() > 50*ms {
		t.Errorf("it has fallen back to %v, after %s", h.behind(h.last()), h.story())
	}
	if h.run(20 * time.Second); (h.behind(h.last())-liveDelay).Abs() > 50*ms || h.longestStall() > stall {
		t.Errorf("it has returned to %v, after %s", h.behind(h.last()), h.story())
	}
}

func TestNoOneLinkSlowsAViewingDown(t *testing.T) {
	t.Parallel()
	for liar := range 2 {
		for _, lie := range []lie{says(func(m *proto.Status) { m.LiveDelay *= 2 }), says(func(m *proto.Status) { m.Feed.EndAt += time.Second })} {
			h := newHall(t, 2, live(1, 0, 0))
			h.tap("main")
			h.run(10 * time.Second)
			h.links[liar].lie = lie
			if h.run(20 * time.Second); (h.behind(h.last()) - liveDelay).Abs() > 50*ms {
				t.Errorf("link %d has put it %v behind", liar, h.behind(h.last()))
			}
		}
	}
}

// The path needs a third of a second for a segment of the lowest rung.
func TestASlowPhoneLandsAgainOnlyOnAFeedThatIsVeryNear(t *testing.T) {
	t.Parallel()
	for delay, jumps := range map[time.Duration]bool{400 * ms: true, 600 * ms: false} {
		var furthest time.Duration
		for phase := time.Second; phase < 3*time.Second; phase += 200 * ms {
			take := live(1, 0, 0)
			h := newHall(t, 1, take)
			h.links[0].lie = says(func(m *proto.Status) { m.Feed.Delay = delay })
			h.liveDelay = delay
			h.start(h.links[0], take)
			h.move(600)
			h.run(phase)
			h.tap("main")
			h.run(1200 * ms)
			furthest = max(furthest, h.behind(h.last()))
			hiddenLater := slices.ContainsFunc(h.played, func(p phone.Part) bool { return p.Skip > 0 && p.Plays > h.landed().Plays })
			if h.landed().Plays > h.tapped+150*ms || hiddenLater && !jumps {
				t.Errorf("at a delay of %v and phase %v: %s", delay, phase, h.story())
			}
		}
		if furthest < delay+300*ms != jumps {
			t.Errorf("at a delay of %v it is up to %v behind", delay, furthest)
		}
	}
}

// As when both origins were away, and the encoder has kept its footage.
func TestAViewingLeavesOutNoMorePictureOnceAnOutageIsOver(t *testing.T) {
	t.Parallel()
	for gap := 8 * time.Second; gap < 10*time.Second; gap += 130 * ms {
		h := newHall(t, 2, live(1, 0, opens+10*time.Second))
		h.tap("main")
		h.run(h.takes[0].Until + gap - h.now)
		h.takes[0].Until = 0
		settled := h.now + time.Second // the first parts that come may be those that it was waiting for
		h.run(35 * time.Second)
		after := h.played[slices.IndexFunc(h.played, func(p phone.Part) bool { return p.Plays > settled }):]
		if span := int(h.last().Position()-after[0].Position()) + 1; span != len(after) || (h.behind(h.last())-liveDelay).Abs() > 100*ms {
			t.Errorf("after a gap of %v it plays %d parts of %d, and ends %v behind, with %s", gap, len(after), span, h.behind(h.last()), h.story())
		}
	}
}
