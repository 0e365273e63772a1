package phone_test

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// The main path waits for TCP to repair a packet that was lost twice. The other link has room only for the grants.
func TestAPathsFirstStopOfASecondCostsNoTwoRungs(t *testing.T) {
	t.Parallel()
	for at := 21250 * ms; at <= 22500*ms; at += 250 * ms { // at other moments the next segment cannot wait
		h := newHall(t, 2, live(1, 0, 0))
		h.others, h.grant.Split = 85_000, []plan.Share{{Link: 0, Kbps: 40}, {Link: 1, Kbps: 200}}
		h.tap("main")
		h.run(at)
		h.links[1].cut = true
		h.run(900 * ms)
		h.links[1].cut = false
		h.run(5 * time.Second)
		for _, part := range h.segments()[5:] {
			if part.Rung == 0 {
				t.Errorf("after a stop at %v it had %s", at, h.story())
			}
		}
	}
}
