package phone_test

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/phone"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
)

// Beside a dead link a tap may take one more round trip and 50 ms. The first three of these take 64 ms.
func TestEveryFastTapBesideADeadLinkTakesOnlyOneMoreRoundTrip(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "N-check-14", "taps: a start in") {
		return
	}
	for taps := 1; taps <= 16; taps++ {
		if h := flickBesideADeadLink(t, taps); h.startedIn() > 300*time.Millisecond {
			t.Errorf("after %d taps: %s", taps, h.story())
		}
	}
}

// A seek that names the take ends at once. The Go client's Watch names none.
func TestATapOnAReplayThatIsGoneEndsOrSaysSo(t *testing.T) {
	t.Parallel()
	withdraw := func(h *hall, _ ...*node) {
		h.takes[0].Withdrawn = true
		h.run(time.Second)
	}
	for how, remove := range map[string]func(*hall, ...*node){"expired": (*hall).expire, "lost": (*hall).forget, "withdrawn": withdraw} {
		for _, name := range []string{"main", replay(1, 40).ID.String()} {
			h := newHall(t, 2, replay(1, 40))
			h.run(time.Second)
			remove(h, h.links...)
			h.tap(name)
			if h.run(20 * time.Second); !h.status().Ended && !h.status().Missing {
				t.Errorf("a tap on %s, which is %s, still waits", name, how)
			}
		}
	}
}

func TestATapIsMissingOnlyOnEveryLinksWordAndPlaysIfTheReplayReturns(t *testing.T) {
	t.Parallel()
	h := newHall(t, 2, replay(1, 10))
	want := func(after time.Duration, missing bool) {
		t.Helper()
		if h.run(after); h.status().Missing != missing || h.status().Ended {
			t.Fatalf("at %v it says %+v, after %s", h.now-h.tapped, h.status(), h.story())
		}
	}
	h.run(time.Second)
	h.forget(h.links...)
	h.tap("main")
	want(7*time.Second, false)
	want(2*time.Second, true)
	h.tap("main")
	want(7*time.Second, false)
	h.links[1].dead = true
	want(20*time.Second, false)
	h.start(h.links[1])
	h.forget(h.links[1])
	want(5*time.Second, false)
	want(5*time.Second, true)
	h.start(h.links[1], h.takes...)
	want(time.Second, false)
	if h.run(time.Minute); len(h.segments()) != 10 {
		t.Error(h.story())
	}
}

func TestATapOnAStoppedCameraOrWithNoPlaceIsNotMissing(t *testing.T) {
	t.Parallel()
	never := func(h *hall) func(phone.Work) {
		return func(phone.Work) {
			if h.status().Missing {
				t.Fatalf("at %v it says %+v", h.now-h.tapped, h.status())
			}
		}
	}
	camera := live(rightTake, 0, opens+2*time.Second)
	for _, name := range []string{"main", camera.ID.String()} {
		h := newHall(t, 2, live(rightTake, 0, opens+2*time.Second))
		h.run(5 * time.Second)
		h.watch = never(h)
		h.tap(name)
		if h.run(time.Minute); h.status().Kind != 0 {
			t.Errorf("a link has answered the tap: %s", h.story())
		}
	}
	h := newHall(t, 2, replay(1, 40))
	h.grant, h.watch = plan.Grant{Waiting: true}, never(h)
	h.crawl(5*time.Second, h.links...)
	h.tap("main")
	h.crawl(20*time.Second, h.links...)
	h.tap("main")
	h.crawl(20*time.Second, h.links...)
}

// A link that has just begun, or whose origins have, may be a moment from hearing of the camera.
func TestATapIsNotMissingUntilLongAfterALinkHasSaidWhichCamerasItHas(t *testing.T) {
	t.Parallel()
	for how, deafen := range map[string]func(*hall, *node){"origins restart": func(*hall, *node) {}, "links too": func(h *hall, n *node) { h.start(n) }} {
		h := newHall(t, 2, live(rightTake, 0, 0))
		h.run(time.Second)
		for _, n := range h.links {
			deafen(h, n)
			n.origin.Stopped = true
		}
		h.run(2 * time.Second)
		h.tap("main")
		want := func(after time.Duration, missing bool) {
			if h.run(after); h.status().Missing != missing || h.status().Kind != 0 {
				t.Errorf("%s: at %v it says %+v", how, h.now-h.tapped, h.status())
			}
		}
		want(10*time.Second, false)
		h.forget(h.links...)
		for _, n := range h.links {
			n.origin.Stopped = false
		}
		want(time.Second, false)
		want(6*time.Second, false)
		want(2*time.Second, true)
	}
}

// Links that have no place for a fan are not told of the next tap, so they may never be asked for what they hold.
func TestATapIsNotMissingOnTheWordOfLinksThatRest(t *testing.T) {
	t.Parallel()
	h := newHall(t, 2, replay(1, 40))
	h.grant = plan.Grant{Waiting: true}
	h.forget(h.links...)
	h.tap("main")
	if h.crawl(20*time.Second, h.links...); h.status().Missing || !h.status().Waiting {
		t.Errorf("it says %+v", h.status())
	}
}

// The phone knows a camera's timing only as well as the links' clocks.
func TestATapDatesNoLaterSegmentThoughTheFilmingSeemsEarlier(t *testing.T) {
	t.Parallel()
	for tap := time.Second; tap < time.Second+plan.SegmentTime; tap += 200 * ms {
		take := live(1, 0, forEver)
		h := newHall(t, 2, take)
		h.grant.Rung, h.grant.Base = 0, 0
		h.links[0].lie = says(func(s *proto.Status) { s.Feed.EndAt -= 300 * ms })
		h.links[1].lie = h.links[0].lie
		h.run(tap)
		h.tap("main")
		h.run(plan.Slot)
		h.links[1].lie = says(func(s *proto.Status) { s.Feed.Start, s.Feed.EndAt = s.Feed.Start+2, s.Feed.EndAt-300*ms })
		h.run(8 * time.Second)
		for _, p := range h.segments() {
			if early := take.FilmedAt(p.Position()) - p.Requested; early > plan.SegmentTime {
				t.Errorf("a tap at %v: seq %d was asked for %v before its filming", tap, p.Ref.Seq, early)
			}
		}
	}
}

// A link that hears a tap seconds late says that the viewing starts at a segment which the tap cannot have meant.
func TestALinkThatHearsATapLateDatesNoLaterSegmentByIt(t *testing.T) {
	t.Parallel()
	for late := 1; late <= 5; late++ {
		take := live(1, 0, forEver)
		h := newHall(t, 2, take)
		h.grant.Rung, h.grant.Base = 0, 0
		h.run(time.Second)
		h.tap("main")
		h.run(plan.Slot)
		h.links[1].lie = says(func(s *proto.Status) { s.Feed.Start += late })
		h.run(16 * time.Second)
		for _, p := range h.segments() {
			if early := take.FilmedAt(p.Position()) - p.Requested; early > plan.SegmentTime {
				t.Errorf("%d segments late: seq %d was asked for %v before its filming", late, p.Ref.Seq, early)
			}
		}
		if len(h.segments()) < 8 {
			t.Errorf("%d segments late: %s", late, h.story())
		}
	}
}
