package phone_test

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/phone"
)

// The camera restarts while the links hear no origin. The fan has learnt of the new take from elsewhere. One link hears of it 4 s after the seek,
// and may hang until then. Any other stays behind.
func TestASeekToATakeThatItsLinkHearsOfLateKeepsItsPoint(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		links int
		hangs bool
		point time.Duration
	}{{1, true, time.Second}, {1, false, 6500 * ms}, {2, false, 6500 * ms}} {
		h := newHall(t, c.links, live(1, 0, opens+4*time.Second), live(2, opens+5*time.Second, 0))
		h.tap("main")
		h.run(2 * time.Second)
		for _, l := range h.links {
			l.origin.Stopped = true
		}
		h.run(14 * time.Second)
		h.seek(phone.Cue{Take: 2, At: c.point})
		h.run(60 * ms)
		h.links[0].paused = c.hangs
		h.run(4 * time.Second)
		h.links[0].paused, h.links[0].origin.Stopped = false, false
		h.run(5 * time.Second)
		if shown, _ := h.firstShown(); shown != c.point || h.played[0].Ref.Take != 2 {
			t.Errorf("%+v: it showed %v first, and had %s", c, shown, h.story())
		}
	}
}

// The fan's take is long gone, and the camera is off the air when it seeks there.
func TestASeekToATakeThatHasGoneWaitsOnlyForItsCamera(t *testing.T) {
	t.Parallel()
	h := newHall(t, 1, live(2, 0, opens+4*time.Second), live(3, opens+20*time.Second, 0))
	h.tap("main")
	h.run(10 * time.Second)
	h.seek(phone.Cue{Take: 1, At: time.Second})
	h.run(15 * time.Second)
	if len(h.played) == 0 || h.last().Ref.Take != 3 {
		t.Errorf("5 s after the camera returned, it had %s", h.story())
	}
}
