package phone_test

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// The standby's edge is cut off, and ends the connection. Its reset is lost, so the phone never hears of that. Then that edge returns, and gets the link.
func TestAPhoneFollowsAHandoverThoughItsStandbyHasEndedUnheard(t *testing.T) {
	t.Parallel()
	for name, opensStandby := range map[string]func(*node){
		"its own edge names the next":    func(n *node) { n.lie = says(func(s *proto.Status) { s.Placement.Edge = 11 }) },
		"its own edge has no more plans": edgeFaults["cut from the controllers"],
	} {
		t.Run(name, func(t *testing.T) {
			v := watchingVenue(t, 1, 10*time.Second)
			v.strike(10, opensStandby)
			v.run(5 * time.Second)
			if v.links[1].conn == nil || v.links[0].conn == nil {
				t.Fatalf("it has no standby, after dials to %v", v.dials)
			}
			v.links[1].hangUp() // at the edge alone
			v.run(8 * time.Second)
			v.senders[0] = plan.Sender{Edge: 11, Backup: 10}
			v.run(10 * time.Second)
			if v.wantSettled(); len(v.dials) > 3 || v.longestStall() > 0 {
				t.Errorf("it dialled %v, and had %s", v.dials, v.story())
			}
		})
	}
}
