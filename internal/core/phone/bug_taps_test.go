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
