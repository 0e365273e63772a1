package meter

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

func TestTheLimitOnPathsGivesWayOnlyWhileABusyLinkFallsShort(t *testing.T) {
	const step = 10 * ms
	w := NewWire(0, 300_000)
	p := Path{Wire: w}
	p.Signal(0, 5000)
	var now time.Duration
	for _, phase := range []struct {
		name         string
		percent      plan.Kbps // of the pace, that is spent
		idle, lifted bool
	}{
		{"nearly at its pace", 96, false, false},
		{"with little to send", 30, true, false},
		{"in a sag", 94, false, true},
		{"back at its pace", 100, false, false},
	} {
		for end := now + 2*time.Second; now < end; now += step {
			w.Begin(now, now)
			w.Video((w.pace * phase.percent / 100).Bytes(step))
			w.End(!phase.idle, w.Fill(0))
		}
		var limit plan.Kbps
		for fill := w.Fill(0); !fill.Full; limit += p.Kbps() {
			fill.Add(&p)
		}
		if lifted := limit > 2*w.pace; lifted != phase.lifted || limit < w.pace {
			t.Errorf("%s the limit is %d", phase.name, limit)
		}
	}
}
