package edge

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/edge/overload"
)

func TestHandshakesAreHeldBackOnlyByAnOverloadedWorkerWithFullTicks(t *testing.T) {
	well, overloaded := overload.New(0), overload.New(0)
	for now := time.Duration(0); !overloaded.Overloaded(); now += 100 * time.Millisecond {
		overloaded.Woke(now)
	}
	for _, c := range []struct {
		governor *overload.Governor
		took     time.Duration
		want     int
	}{
		{well, 50 * time.Millisecond, handshakesPerTick},
		{overloaded, 5 * time.Millisecond, handshakesPerTick},
		{overloaded, 50 * time.Millisecond, 1},
	} {
		begun := newHandshakes(2)
		for range cap(begun) {
			begun <- struct{}{}
		}
		begun.allow(hasNoTime(c.governor, c.took))
		if got := cap(begun) - len(begun); got != c.want {
			t.Errorf("overloaded %v, and a tick of %v: %d may begin, want %d", c.governor.Overloaded(), c.took, got, c.want)
		}
	}
}
