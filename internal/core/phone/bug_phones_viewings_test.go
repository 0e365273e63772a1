package phone_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/phone"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/relay/relaytest"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
)

// No link lies in these tests.

// phonesNamed gives a take to another feed than "main".
func phonesNamed(feed string, take *relaytest.Take) *relaytest.Take {
	take.Feed = feed
	return take
}

// phonesOnScreen is the media time that a player shows now, going by the parts that it was given.
func (h *hall) phonesOnScreen() (at time.Duration, playing bool) {
	i := slices.IndexFunc(h.played, func(p phone.Part) bool { return p.Plays <= h.now && h.now < h.endOf(p) })
	if i < 0 {
		return 0, false
	}
	p := h.played[i]
	return media.Position(0).Until(p.Position()) + p.Skip + (h.now-p.Plays)*media.PartTime/p.PartTime, true
}

// A fan leaves a replay that has been withdrawn, and taps a camera. The links' last words on the replay are still on their way.
func TestBugAWordOnTheLastViewingDoesNotEndTheNext(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "H3") {
		return
	}
	for links := 1; links <= 3; links++ {
		const tries = 50
		ended := 0
		for phase := range time.Duration(tries) {
			goal := phonesNamed("goal", replay(2, 15))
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

// A replay that is cut ends with its mark's part, so its last segment is short nine times in ten. Pause, a change of speed and a change of angle
// all go on from Showing.
func TestBugShowingFollowsTheScreenBeforeASegmentThatEndsShort(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "D15") {
		return
	}
	for name, short := range map[string]map[int]int{"the replay's last segment": {5: 1}, "one in which the camera dropped": {3: 2}} {
		take := replay(1, 6)
		take.Short = short
		h := newHall(t, 2, take)
		h.run(time.Second)
		h.tap("main")
		var worst, wrongFor time.Duration
		for h.now < h.tapped+12*time.Second {
			h.run(100 * ms)
			if at, playing := h.phonesOnScreen(); playing {
				if off := (h.phone.Showing(h.now).At - at).Abs(); off > 100*ms {
					worst, wrongFor = max(worst, off), wrongFor+100*ms
				}
			}
		}
		if worst > 0 {
			t.Errorf("before %s, Showing was up to %v from the screen, for %v", name, worst, wrongFor)
		}
	}
}

// That is where a pause in a replay's last moment, or a change to an angle that is a little shorter, goes on from.
func TestBugASeekToTheEndOfAReplayEndsAndGivesItsShareBack(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "H13") {
		return
	}
	h := newHall(t, 2, replay(1, 3))
	h.run(time.Second)
	h.tap("main")
	h.run(7 * time.Second)
	h.seek(h.phone.Showing(h.now))
	h.run(time.Minute)
	if last := h.reports[len(h.reports)-1]; !h.status().Ended || last.Phase != plan.Idle {
		t.Errorf("a minute after a seek to %v of a replay of 6 s: ended is %v, and it holds %+v", h.cue.At, h.status().Ended, h.status().Grant)
	}
}
