package phone_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/phone"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

func (h *hall) takesPlayed() (takes []media.Take) {
	for _, s := range h.played {
		takes = append(takes, s.Ref.Take)
	}
	return slices.Compact(takes)
}

func TestALiveViewingFollowsARestartOnce(t *testing.T) {
	const restart = 70 * time.Second
	for _, lag := range []time.Duration{0, 700 * milli, 3 * time.Second, 9 * time.Second, 30 * time.Second} {
		for late := range 3 {
			for tap := 61 * time.Second; tap < 80*time.Second; tap += 1300 * milli {
				h := newHall(2+late/2, filmed{take: 9, until: restart}, filmed{take: 4, from: restart + 2*time.Second, until: forEver})
				h.links[late].lag, h.links[late].delay = lag, 0 // so that it answers first
				h.run(tap - h.now)
				h.tap("main")
				h.run(110*time.Second - h.now)
				takes, last := h.takesPlayed(), h.played[len(h.played)-1].Ref
				if h.disorder() != nil || len(takes) > 2 || last.Take != 4 || last.Seq < 17 || last.Rung != 2 || h.longestStall(h.now) > 4*time.Second {
					t.Fatalf("link %d is %v late, and the tap at %v: it stalled for %v, and played %v", late, lag, tap, h.longestStall(h.now), h.story())
				}
			}
		}
	}
}

func TestALateLinkDoesNotDrawAViewingBackWhenTheNewTakePauses(t *testing.T) {
	h := newHall(2, filmed{take: 9, until: 60 * time.Second}, filmed{take: 4, from: 62 * time.Second, until: 72 * time.Second})
	h.links[1].delay = 50 * milli
	h.links[1].lie = func(m proto.Message) []proto.Message { // it never hears of the new take
		if listed, ok := m.(*proto.Listed); ok {
			listed.Listing = h.takes[0].listing("main", h.now)
		}
		return []proto.Message{m}
	}
	h.run(6 * time.Second)
	h.tap("main")
	if h.run(20 * time.Second); !slices.Equal(h.takesPlayed(), []media.Take{4}) {
		t.Errorf("it played %v", h.story())
	}
}

func TestAReplayKeepsItsTake(t *testing.T) {
	h := newHall(2, filmed{take: 1, length: 5}, filmed{take: 2, length: 20, from: 63 * time.Second})
	h.run(time.Second)
	h.tap("main")
	if h.run(30 * time.Second); !slices.Equal(h.takesPlayed(), []media.Take{1}) {
		t.Errorf("it played %v", h.story())
	}
}

func TestAFullNameStandsForOneTake(t *testing.T) {
	for take, want := range map[media.Take]int{1: 5, 2: 0} {
		h := newHall(2, filmed{take: 1, length: 5})
		h.run(time.Second)
		h.tap(media.ID{Feed: "main", Take: take}.String())
		if h.run(15 * time.Second); len(h.played) != want || h.disorder() != nil || h.phone.Status().Ended != (want > 0) {
			t.Errorf("of take %d it played %v", take, h.story())
		}
	}
}

func TestGrantsCountAfterTheEpochsStartAgain(t *testing.T) {
	h := newHall(1, filmed{take: 1, until: forEver})
	h.tap("main")
	h.run(10 * time.Second)
	h.epoch, h.grant.Rung = 1, 3
	h.disconnect(h.links[0])
	h.run(10 * time.Second)
	if last := h.played[len(h.played)-1]; last.Ref.Rung != 3 || last.Plan.Epoch != 1 {
		t.Errorf("it played %v, last on plan %v", h.story(), last.Plan)
	}
}

func TestALowerGrantIsFollowedBeforeTheHigherOneExpires(t *testing.T) {
	for at := 10 * time.Second; at < 12*time.Second; at += 130 * milli {
		h := newHall(3, filmed{take: 1, until: forEver})
		h.tap("main")
		h.run(at)
		h.grant.Rung = 1
		if h.run(1100 * milli); h.phone.Status().Grant.Rung != 1 { // two reports later
			t.Errorf("after a change at %v it holds %+v", at, h.phone.Status().Grant)
		}
	}
}

func TestTheGrantSurvivesTheHomeLink(t *testing.T) {
	for at := 10 * time.Second; at < 12*time.Second; at += 130 * milli {
		h := newHall(2, filmed{take: 1, until: forEver})
		h.tap("main")
		h.run(at)
		h.links[0].dead = true
		for range 400 {
			if h.run(5 * milli); h.phone.Status().Grant.Rung != 2 {
				t.Fatalf("the link died at %v, and at %v the grant was gone", at, h.now-h.tapped)
			}
		}
		if slices.ContainsFunc(h.played[1:], func(s phone.Segment) bool { return s.Ref.Rung != 2 }) {
			t.Errorf("the link died at %v, and it played %v", at, h.story())
		}
	}
}

// tells makes a link tell one of the lies.
func (h *hall) tells(link int, lie lie) {
	h.links[link].lie = func(m proto.Message) []proto.Message { return lie(liar{hall: h, link: h.links[link]}, m) }
}

func TestOneLinkCannotEndAReplayWhileTheOtherRestarts(t *testing.T) {
	for _, name := range []string{"short replay", "withdrawn"} {
		h := newHall(2, filmed{take: rightTake, length: 15})
		h.tap("main")
		h.run(5 * time.Second)
		h.tells(1, func(l liar, m proto.Message) []proto.Message {
			if _, video := m.(*proto.Chunk); video {
				return nil
			}
			return lies[name](l, m)
		})
		h.links[0].dead = true
		for h.now < h.tapped+15*time.Second {
			if h.run(50 * milli); h.phone.Status().Ended {
				t.Fatalf("%s: it ended after %v", name, h.story())
			}
		}
		h.links[0].dead, h.links[1].dead = false, true
		if h.run(30 * time.Second); len(h.played) != 15 || !h.phone.Status().Ended {
			t.Errorf("%s: it played %v", name, h.story())
		}
	}
}

func TestAWithdrawnReplayEnds(t *testing.T) {
	for name, c := range map[string]struct {
		links  int
		link0  func(*hall)
		within time.Duration // a full buffer of 5.5 s, and the wait
	}{
		"one link":             {1, func(*hall) {}, 8 * time.Second},
		"one of three lies":    {3, func(h *hall) { h.tells(0, lists(h.takes[0])); h.links[0].delay = 0 }, 8 * time.Second},
		"one of two is absent": {2, func(h *hall) { h.links[0].dead = true }, 16 * time.Second},
	} {
		for _, feed := range []string{"main", media.ID{Feed: "main", Take: 1}.String()} {
			h := newHall(c.links, filmed{take: 1, length: 15})
			h.tap(feed)
			h.run(5 * time.Second)
			c.link0(h)
			h.takes = nil
			if h.run(c.within); !h.phone.Status().Ended {
				t.Errorf("%s: %s has not ended after %v", name, feed, h.story())
			}
		}
	}
}

func TestOldFootageOnlyFillsTheBreakOfARestart(t *testing.T) {
	const restart = 70 * time.Second
	for pause := time.Duration(0); pause < 6*time.Second; pause += 700 * milli {
		h := newHall(2, filmed{take: oldTake, from: -3 * time.Minute}, filmed{take: 9, until: restart},
			filmed{take: 4, from: restart + pause, until: forEver})
		h.tap("main")
		h.run(3 * time.Second)
		h.tells(1, lies["old take"])
		h.run(30 * time.Second)
		// The new take plays once it has two segments, and its third shows that it is on the air.
		late := func(s phone.Segment) bool { return s.Ref.Take != 4 && s.Requested > restart+pause+5*time.Second }
		early := func(s phone.Segment) bool { return s.Ref.Take == oldTake && s.Plays < restart+2*time.Second }
		if slices.ContainsFunc(h.played, late) || slices.ContainsFunc(h.played, early) || h.longestStall(h.now) > pause+2*time.Second {
			t.Errorf("after a pause of %v it played %v", pause, h.story())
		}
	}
}

func TestAClockThatIsSetBackKeepsNoCameraOffTheAir(t *testing.T) {
	const restart = 70 * time.Second
	for _, lag := range []time.Duration{0, 3 * time.Second, forEver} { // the last never hears of the new take
		h := newHall(2, filmed{take: 9, until: restart}, filmed{take: 4, from: restart + 2*time.Second, until: forEver, clockError: -time.Hour})
		if h.links[0].lag = lag; lag == forEver {
			h.links[0].lag = 0
			h.tells(0, lists(h.takes[0]))
		}
		h.tap("main")
		h.run(50 * time.Second)
		if !slices.Equal(h.takesPlayed(), []media.Take{9, 4}) || h.longestStall(h.now) > 4*time.Second {
			t.Errorf("with a link %v late it stalled for %v, and played %v", lag, h.longestStall(h.now), h.story())
		}
	}
}

// A lost packet holds up all that follows it, which can make an honest link fail. Both paths are needed for the granted rung.
func TestAHoldOnAnHonestPathCostsNoSegmentButItsOwn(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		r := rand.New(rand.NewPCG(seed, 2))
		h := newHall(2, filmed{take: 1, until: forEver})
		h.phone.Move(h.now, []phone.Reach{{Link: 0, SignalKbps: 180}, {Link: 1, SignalKbps: 160}})
		h.take()
		for i, l := range h.links {
			l.kbps, l.delay = plan.Kbps(180-20*i).Payload(), 60*milli
		}
		h.run(2*time.Second + time.Duration(r.IntN(500))*milli) // so that it has little time in hand
		h.tap("main")
		var holds [][2]time.Duration
		for range 10 {
			h.run(time.Duration(6000+r.IntN(4000)) * milli)
			l, span := h.links[r.IntN(2)], time.Duration(300+r.IntN(300))*milli
			holds = append(holds, [2]time.Duration{h.now, h.now + span + 120*milli})
			l.delay += span
			h.run(60 * milli)
			l.delay -= span
		}
		for i, s := range h.played[2:] {
			previous := h.played[i+1]
			held := slices.ContainsFunc(holds, func(hold [2]time.Duration) bool { return hold[0] < s.Done && hold[1] > previous.Done })
			if !held && (s.Ref.Rung != 2 || s.Plays > previous.Plays+plan.SegmentTime) {
				t.Errorf("seed %d: %v met no hold, and played after a stall of %v", seed, s.Ref, s.Plays-previous.Plays-plan.SegmentTime)
			}
		}
	}
}

func TestTheLowestRungPlaysIfOnlyALinkWithNoPlanHasTheFeed(t *testing.T) {
	h := newHall(2, filmed{take: 1, until: forEver})
	h.links[0].unplanned, h.links[1].lag = true, time.Minute
	h.tells(1, replaces(func(l liar, m *proto.Queued) []proto.Message {
		l.link.open = nil
		return []proto.Message{&proto.Refused{ID: m.ID, Reason: proto.NoSegment}}
	}))
	h.run(time.Second)
	h.tap("main")
	if h.run(30 * time.Second); len(h.played) < 15 || h.longestStall(h.now) > 0 {
		t.Errorf("it stalled for %v, and played %v", h.longestStall(h.now), h.story())
	}
}
