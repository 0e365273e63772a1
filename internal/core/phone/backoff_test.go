package phone_test

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// queuedVenue has just followed its link to edge 12, which took so long to answer the dial.
func queuedVenue(t *testing.T, queued time.Duration) *venue {
	v := watchingVenue(t, 1, 10*time.Second)
	for _, n := range v.links {
		n.handshake, n.synAck = queued, 16*ms
	}
	v.senders[0] = plan.Sender{Edge: 12, Backup: 11}
	v.run(queued + 2*time.Second)
	v.dials = nil
	return v
}

func TestAPhoneWhoseDialWasQueuedWaitsOutASilenceAsLong(t *testing.T) {
	t.Parallel()
	v := queuedVenue(t, 3*time.Second)
	v.strike(12, edgeFaults["paused"])
	v.run(2200 * ms)
	v.strike(12, func(n *node) { n.paused = false })
	v.run(10 * time.Second)
	if v.wantSettled(); len(v.dials) > 0 {
		t.Errorf("it dialled %v", v.dials)
	}
}

func TestAPhoneThatBacksOffStillLeavesAnEdgeThatHangs(t *testing.T) {
	t.Parallel()
	const usual = 2500 * ms // to notice the silence, and to let fans who have no video in hand go first
	for calm, within := range map[time.Duration]time.Duration{0: usual + 4500*ms, 10 * time.Second: usual} {
		v := queuedVenue(t, 3*time.Second)
		v.run(calm)
		v.strike(12, edgeFaults["paused"])
		if v.run(within); len(v.dials) == 0 || v.dials[0].Edge != 11 {
			t.Errorf("after %v of calm, it dialled %v within %v", calm, v.dials, within)
		}
	}
}

func TestAfterAResetAPhoneKeepsItsPlaceInALongQueueAndTakesOnlyOneMore(t *testing.T) {
	t.Parallel()
	v := watchingVenue(t, 3, 10*time.Second)
	for _, n := range v.links {
		n.handshake, n.synAck = 3*time.Second, 16*ms
	}
	v.tap("main")
	v.reset()
	if v.run(3200 * ms); len(v.dials) > 2 || len(v.played) == 0 {
		t.Errorf("it dialled %v: %s", v.dials, v.story())
	}
	v.run(25 * time.Second)
	if v.wantSettled(); len(v.dials) > 4 {
		t.Errorf("in all it dialled %v", v.dials)
	}
}
