package phone_test

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/lab/knownbug"
)

// Beside a dead link a tap may take one more round trip and 50 ms. The first three of these take 64 ms.
func TestBugEveryFastTapBesideADeadLinkTakesOnlyOneMoreRoundTrip(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "N-check-14") {
		return
	}
	for taps := 1; taps <= 16; taps++ {
		if h := flickBesideADeadLink(t, taps); h.startedIn() > 300*time.Millisecond {
			t.Errorf("after %d taps: %s", taps, h.story())
		}
	}
}

// A seek that names the take ends at once. The Go client's Watch names none.
func TestBugATapOnAReplayThatIsGoneEndsOrSaysSo(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "N-phone-68") {
		return
	}
	for how, remove := range map[string]func(*hall, ...*node){"expired": (*hall).expire, "lost": (*hall).forget} {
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
