package phone_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/phone"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/core/relay/relaytest"
)

func TestALiveViewingFollowsARestartOnce(t *testing.T) {
	t.Parallel()
	const restart = opens + 10*time.Second
	for _, lag := range []time.Duration{0, 700 * ms, 3 * time.Second, 9 * time.Second, 30 * time.Second} {
		t.Run(lag.String(), func(t *testing.T) {
			t.Parallel()
			for i := range 3 * 15 {
				late, tap := i%3, opens+time.Second+time.Duration(i/3)*1300*ms
				if !*slow && late != i/3%3 {
					continue
				}
				h := newHall(t, 2+late/2, live(9, 0, restart), live(4, restart, 0))
				h.links[late].origin.Lag, h.links[late].delay = lag, 0 // so that it answers first
				h.run(tap - h.now)
				h.tap("main")
				h.run(restart + 40*time.Second - h.now)
				if last := h.last().Ref; len(h.takesPlayed()) > 2 || last.Take != 4 || last.Seq < 17 || last.Rung != 2 || h.longestStall() > 4*time.Second {
					t.Errorf("link %d is late, and the tap at %v: %s", late, tap, h.story())
				}
			}
		})
	}
}

func TestALateLinkDoesNotDrawAViewingBackWhenTheNewTakePauses(t *testing.T) {
	t.Parallel()
	h := newHall(t, 2, live(9, 0, opens), live(4, opens, opens+12*time.Second))
	h.links[1].delay, h.links[1].origin.Takes = 50*ms, h.takes[:1] // it never hears of the new take
	h.run(6 * time.Second)
	h.tap("main")
	if h.run(20 * time.Second); !slices.Equal(h.takesPlayed(), []media.Take{4}) {
		t.Error(h.story())
	}
}

func TestALinkThatNeverHearsOfANewTakeKeepsNoCameraOffTheAir(t *testing.T) {
	t.Parallel()
	const restart = opens + 10*time.Second
	h := newHall(t, 2, live(9, 0, restart), live(4, restart, 0))
	h.links[0].origin.Takes = h.takes[:1]
	h.tap("main")
	if h.run(50 * time.Second); !slices.Equal(h.takesPlayed(), []media.Take{9, 4}) || h.longestStall() > 4*time.Second {
		t.Error(h.story())
	}
}

// The nearer link's news is two segments late, so the viewing moves on to the segment that the other link took the tap for.
// That is on its way already, and would seem to come in no time if it dated from the move.
func TestASegmentThatALinkTookTheTapForDatesFromTheTap(t *testing.T) {
	t.Parallel()
	h := newHall(t, 2, live(1, 0, 0))
	h.start(h.links[0], live(1, 2*plan.SegmentTime, 0))
	h.links[1].delay = 60 * ms
	h.move(100, 2000)
	h.run(time.Second)
	h.tap("main")
	if h.run(2 * time.Second); h.behind(h.played[0]) > liveDelay+plan.SegmentTime || h.played[0].Requested != h.tapped {
		t.Errorf("asked for %v after the tap: %s", h.played[0].Requested-h.tapped, h.story())
	}
}

// A link that has lost the origins answers a tap with what it knew before.
func TestALiveViewingDoesNotStartOnOldNews(t *testing.T) {
	t.Parallel()
	h := newHall(t, 2, live(1, 0, 0))
	h.run(time.Second)
	h.links[0].origin.Stopped, h.links[0].delay = true, 0
	h.run(7 * time.Second)
	h.tap("main")
	if h.run(10 * time.Second); h.startedIn() > time.Second || h.behind(h.played[0]) > liveDelay+plan.SegmentTime || h.longestStall() > time.Second {
		t.Error(h.story())
	}
}

func TestAReplayKeepsItsTake(t *testing.T) {
	t.Parallel()
	h := newHall(t, 2, replay(1, 5))
	h.run(time.Second)
	h.tap("main")
	h.run(2 * time.Second)
	h.takes = []*relaytest.Take{replay(2, 20), h.takes[0]} // the name now stands for another
	for _, n := range h.links {
		h.start(n, h.takes...)
	}
	if h.run(30 * time.Second); !slices.Equal(h.takesPlayed(), []media.Take{1}) || len(h.segments()) != 5 {
		t.Error(h.story())
	}
}

func TestAFullNameStandsForOneTake(t *testing.T) {
	t.Parallel()
	for take, want := range map[media.Take]int{1: 5, 2: 0} {
		h := newHall(t, 2, replay(1, 5))
		h.run(time.Second)
		h.tap(media.ID{Feed: "main", Take: take}.String())
		if h.run(15 * time.Second); len(h.segments()) != want || h.status().Ended != (want > 0) {
			t.Errorf("of take %d: %s", take, h.story())
		}
	}
}

func TestALinkCannotPassAnotherTakeOffUnderAFullName(t *testing.T) {
	t.Parallel()
	h := newHall(t, 2, replay(1, 5), replay(2, 5))
	h.lied, h.links[0].delay = true, 0
	h.links[0].lie = says(func(m *proto.Status) { m.Feed.Take = 2 })
	h.run(time.Second)
	h.tap(media.ID{Feed: "main", Take: 1}.String())
	if h.run(15 * time.Second); !slices.Equal(h.takesPlayed(), []media.Take{1}) {
		t.Error(h.story())
	}
}

func TestAWithdrawnReplayEnds(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		links int
		link0 func(*hall)
	}{
		"one link":  {1, func(*hall) {}},
		"two links": {2, func(*hall) {}},
		"one of three lies": {3, func(h *hall) {
			h.links[0].lie = says(func(m *proto.Status) {
				m.Lacks, m.Feed = false, proto.Feed{Take: 1, Kind: media.Replay, End: media.Usual.At(15, 0)}
			})
		}},
		"one of two is absent": {2, func(h *hall) { h.links[0].dead = true }},
	} {
		const within = 8 * time.Second // a full buffer, and the wait
		for _, feed := range []string{"main", media.ID{Feed: "main", Take: 1}.String()} {
			h := newHall(t, c.links, replay(1, 15))
			h.tap(feed)
			h.run(5 * time.Second)
			c.link0(h)
			h.takes[0].Withdrawn = true
			if h.run(within); !h.status().Ended || len(h.segments()) == 15 {
				t.Errorf("%s: %s has not ended early, after %s", name, feed, h.story())
			}
		}
	}
}

// A camera that drops, or a replay that is cut, leaves a segment whose last parts have no bytes.
func TestASegmentThatEndsShortTakesOnlyItsOwnTime(t *testing.T) {
	t.Parallel()
	take := replay(1, 6)
	take.Short = map[int]int{0: 1, 2: 4, 5: 7}
	h := newHall(t, 2, take)
	h.run(time.Second)
	h.tap("main")
	if h.run(10 * time.Second); len(h.played) != 1+10+4+10+10+7 || h.longestStall() > 0 || !h.status().Ended {
		t.Errorf("%d parts were played, with %s", len(h.played), h.story())
	}
}

func TestALiveViewingPlaysOnAfterASegmentThatEndsShort(t *testing.T) {
	t.Parallel()
	take := live(1, 0, 0)
	take.Short = map[int]int{35: 3}
	h := newHall(t, 2, take)
	h.run(time.Second)
	h.tap("main")
	h.run(30 * time.Second)
	ofShort := slices.DeleteFunc(slices.Clone(h.played), func(p phone.Part) bool { return p.Ref.Seq != 35 })
	if _, total := h.stalls(); len(ofShort) != 3 || total > 7*media.PartTime || h.behind(h.last()) > liveDelay+media.PartTime {
		t.Errorf("%d of its parts were played, with %s", len(ofShort), h.story())
	}
}

func TestTheLowestRungPlaysIfOnlyALinkWithNoPlanHasTheFeed(t *testing.T) {
	t.Parallel()
	h := newHall(t, 2, live(1, 0, 0))
	h.links[0].unplanned, h.links[1].origin.Takes = true, nil
	h.run(time.Second)
	h.tap("main")
	if h.run(30 * time.Second); len(h.segments()) < 15 || h.longestStall() > 0 {
		t.Error(h.story())
	}
}

// named gives a take to another feed than "main".
func named(feed string, take *relaytest.Take) *relaytest.Take {
	take.Feed = feed
	return take
}

// A fan leaves a replay that has been withdrawn, and taps a camera. The links' last words on the replay are still on their way.
func TestAWordOnTheLastViewingDoesNotEndTheNext(t *testing.T) {
	t.Parallel()
	for links := 1; links <= 3; links++ {
		const tries = 50
		ended := 0
		for phase := range time.Duration(tries) {
			goal := named("goal", replay(2, 15))
			h := newHall(t, links, live(1, 0, 0), goal)
			for _, n := range h.links {
				n.delay = 15 * ms
			}
			h.run(time.Second)
			h.tap("goal")
			h.run(3 * time.Second)
			goal.Withdrawn = true
			h.run(8*time.Second + phase*10*ms)
			h.tap("main")
			if h.run(5 * time.Second); h.status().Ended || len(h.played) == 0 {
				ended++
			}
		}
		if ended > 0 {
			t.Errorf("with %d links, %d of %d taps on a camera that is on the air ended for good, with no picture", links, ended, tries)
		}
	}
}

// The part with which the only path must prove itself has no bytes.
func TestAPathThatWasWrongOnceIsTrustedAgainAtASegmentThatEndsShort(t *testing.T) {
	t.Parallel()
	take := replay(1, 6)
	take.Short = map[int]int{0: 1}
	h := newHall(t, 1, take)
	h.run(time.Second)
	h.tells(0, "bad header")
	h.tap("main")
	h.run(200 * ms)
	h.links[0].lie = nil
	if h.run(15 * time.Second); !h.status().Ended {
		t.Error(h.story())
	}
}
