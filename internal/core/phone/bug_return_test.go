package phone_test

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/lab/knownbug"
)

// As after a blackout's lift. A tap may start up to 0.75 s nearer than the venue's delay.
func TestAFanWhoWaitedForACameraReturnsToTheVenuesDelay(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "N-rights-1", "behind the camera") {
		return
	}
	h := newHall(t, 2, live(9, 0, opens+5*time.Second), live(4, opens+15*time.Second, 0))
	h.tap("main")
	h.run(5 * time.Second)
	h.takes[0].Withdrawn = true
	if h.run(70 * time.Second); h.last().Ref.Take != 4 {
		t.Fatal(h.story())
	}
	if behind := h.behind(h.last()); behind < liveDelay-750*ms {
		t.Errorf("a minute after its return, the fan is %v behind the camera", behind)
	}
}
