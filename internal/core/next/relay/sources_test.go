package relay

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// A process that is short of processor time runs in bursts. One that is only busy sends other parts all the time.
func TestASourceThatAnswersInBurstsIsLeftAndABusyOneIsWaitedFor(t *testing.T) {
	const ms = time.Millisecond
	for sendsEvery, want := range map[time.Duration]time.Duration{100 * ms: 2 * leastPatience, 5 * ms: media.PartTime} {
		s, parent := sources{benched: map[Source]time.Duration{}, heardAt: map[Source]time.Duration{}}, Source{Place: 1}
		now := time.Duration(0)
		for ; !s.late(now, parent, 0); now += ms {
			if now%sendsEvery == 0 {
				s.answered(now, parent)
			}
		}
		if now != want+ms {
			t.Errorf("a parent that sends other parts every %v is left after %v", sendsEvery, now)
		}
	}
}
