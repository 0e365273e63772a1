package phone_test

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/phone"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
)

// The camera restarts while the link hears no origin. The fan has learnt of the new take from elsewhere. The link then hangs, so nothing is shown meanwhile.
func TestBugASeekToATakeThatItsLinkHearsOfLateKeepsItsPoint(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "N-phone-87", "it showed") {
		return
	}
	h := newHall(t, 1, live(1, 0, opens+4*time.Second), live(2, opens+5*time.Second, 0))
	h.tap("main")
	h.run(2 * time.Second)
	h.links[0].origin.Stopped = true
	h.run(14 * time.Second)
	h.seek(phone.Cue{Take: 2, At: time.Second})
	h.run(60 * ms)
	h.links[0].paused = true
	h.run(4 * time.Second)
	h.links[0].paused, h.links[0].origin.Stopped = false, false
	h.run(5 * time.Second)
	if shown, _ := h.firstShown(); shown != time.Second {
		t.Errorf("it showed %v first, and had %s", shown, h.story())
	}
}
