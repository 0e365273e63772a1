package phone_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/phone"
)

func TestAFanWhoRewindsPastSeveralRestartsPlaysEveryTake(t *testing.T) {
	t.Parallel()
	const s = time.Second
	h := newHall(t, 2, live(1, 0, opens+2*s), live(2, opens+3*s, opens+9*s), live(3, opens+10*s, opens+14*s), live(4, opens+15*s, 0))
	h.run(24 * s)
	h.seek(phone.Cue{Take: 1, At: opens - 2*s})
	h.run(22 * s)
	var takes []media.Take
	parts := map[media.Take]int{}
	for _, p := range h.played {
		if takes = append(takes, p.Ref.Take); p.Ref.Take > 1 && p.Position() != media.Position(parts[p.Ref.Take]) {
			t.Fatal(h.story())
		}
		parts[p.Ref.Take]++
	}
	if _, stalls := h.stalls(); !slices.Equal(slices.Compact(takes), []media.Take{1, 2, 3, 4}) || parts[2] != 30 || parts[3] != 20 || stalls > s/2 {
		t.Error(stalls, h.story())
	}
}

// The fan has paused on one camera, and changes to another whose pictures come 10 s later.
func TestARewoundChangeToASlowerCameraWaitsForItsInstant(t *testing.T) {
	t.Parallel()
	h := watching(t, live(1, 0, 0))
	at := h.now.Truncate(ms) - liveDelay + 10*time.Second
	h.seek(phone.Cue{Take: 1, At: at})
	h.run(12 * time.Second)
	if shown, _ := h.firstShown(); shown != at {
		t.Errorf("it showed %v and not %v, and had %s", shown, at, h.story())
	}
}
