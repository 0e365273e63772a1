package leadership

import (
	"testing"
	"time"
)

// An edge that no controller heard returns, with no plan.
func TestTheEndOfACutReplacesOnlyALeaderThatStillMissesTheEdge(t *testing.T) {
	const heals = 10 * time.Second
	for _, reachesLeader := range []time.Duration{heals + time.Second, time.Hour} {
		m, v, claimed := New("me", []string{"me"}, 0), healthy(), false
		v.Links.Heard, v.Links.Listed, v.Head.Links = 2, 3, 2
		for now := time.Duration(0); now < heals+2*time.Second && !claimed; now += 10 * ms {
			if v.Head.Plan.Slot++; now >= reachesLeader {
				v.Links.Starved, v.Head.Links = 0, 3
			} else if now >= heals {
				v.Links.Heard, v.Links.Starved = 3, 1
			}
			claimed = m.Tick(now, v).Action == Claim
		}
		if claimed != (reachesLeader == time.Hour) {
			t.Errorf("if it reaches the leader at %v, the standby claims: %v", reachesLeader, claimed)
		}
	}
}
