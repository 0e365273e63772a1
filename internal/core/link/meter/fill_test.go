package meter_test

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/link/meter"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

func TestTheLimitOnPathsGivesWayOnlyWhileABusyLinkFallsShort(t *testing.T) {
	const pace, step = plan.Kbps(300_000), 10 * time.Millisecond
	var fill meter.Fill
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
		var limit plan.Kbps
		for end := now + 2*time.Second; now < end; now += step {
			limit = fill.Limit(now, pace)
			if fill.Spend((pace * phase.percent / 100).Bytes(step)); phase.idle {
				fill.Idle(now)
			}
		}
		if lifted := limit > 2*pace; lifted != phase.lifted || limit < pace {
			t.Errorf("%s the limit is %d", phase.name, limit)
		}
	}
}
