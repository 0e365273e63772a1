package phone_test

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/lab/knownbug"
)

// The origins have lost everything while their clocks were set back, so the camera's take has a lower order than one that the liar has kept.
// Every honest link has lost its disk too, so the origins' time goes through the same readings again.
func TestBugATakeFromBeforeTheClocksWereSetBackKeepsNobodyFromTheCamera(t *testing.T) {
	t.Parallel()
	for name, until := range map[string]time.Duration{"shown as live": 0, "only named": opens - 20*time.Second} {
		t.Run(name, func(t *testing.T) {
			if until == 0 && knownbug.Fails(t, "N-phone-7") {
				return
			}
			camera, kept := live(rightTake, 0, 0), live(9, 0, until)
			camera.Order = 1
			h := newHall(t, 2, camera)
			h.takes, h.lied = append(h.takes, kept), true
			h.start(h.links[1], kept)
			h.run(time.Second)
			h.tap("main")
			if h.run(30 * time.Second); !h.isWithTheCamera(rightTake) {
				t.Error(h.story())
			}
		})
	}
}

// The other take is a standby encoder's, or was filmed until just now. Or it is older, and was filmed while the phone was idle, and the
// honest link is slow.
func TestBugALiarThatAnswersFirstShowsNothingWhileNoStatementCanExposeIt(t *testing.T) {
	t.Parallel()
	t.Run("a take of the last seconds", func(t *testing.T) {
		if knownbug.Fails(t, "N-origins-2") {
			return
		}
		if h := tapBesideAnotherTake(t, 3*time.Second, 0); len(h.takesPlayed()) > 1 {
			t.Error(h.story())
		}
	})
	t.Run("an honest link that is silent", func(t *testing.T) {
		if knownbug.Fails(t, "N-origins-2") {
			return
		}
		h := newHall(t, 2, live(rightTake, 0, 0))
		h.run(50 * time.Second)
		recording := live(rightTake, 15*time.Second, 0)
		recording.Ago, h.lied = recording.From, true
		h.start(h.links[0], recording)
		h.run(time.Second)
		h.links[1].paused = true
		h.tap("main")
		h.run(time.Second)
		h.links[1].paused = false
		if h.run(5 * time.Second); h.behind(h.played[0]) > 2*liveDelay {
			t.Error(h.story())
		}
	})
}
