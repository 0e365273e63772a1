package phone_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/phone"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// A paused edge's kernel still accepts connections, so a dial to it neither fails nor ends.
func TestAPhoneFindsTheOneEdgeThatIsNotPaused(t *testing.T) {
	t.Parallel()
	pause := func(n *node) { n.paused, n.accepts = true, true }
	for name, apart := range map[string]time.Duration{"together": 0, "in turn": 3 * time.Second} {
		eachVenue(t, name, func(t *testing.T, v *venue) {
			v.strike(10, pause)
			v.run(apart)
			v.strike(11, pause)
			if v.run(15 * time.Second); v.longestStall() > 500*ms || v.endOf(v.last()) < v.now {
				t.Errorf("it dialled %v, and had %s", v.dials, v.story())
			}
		})
	}
}

func TestAFarPhoneLetsItsFirstDialToTheBackupEnd(t *testing.T) {
	t.Parallel()
	v := newVenue(t, 1, live(1, 0, 0))
	for _, n := range v.links {
		n.delay, n.synAck, n.handshake = 200*ms, 400*ms, 800*ms
		v.disconnect(n)
	}
	v.run(10 * time.Second)
	v.tap("main")
	v.run(20 * time.Second)
	v.dials = nil
	v.strike(10, edgeFaults["cut off"])
	v.disconnect(v.links[0]) // so the path dials its own edge again at once
	v.run(10 * time.Second)
	if living := slices.DeleteFunc(v.dials, func(r phone.Route) bool { return r.Edge != 11 }); len(living) != 1 || v.links[1].conn == nil {
		t.Errorf("it dialled the backup %d times, and had %s", len(living), v.story())
	}
}

// The edge has lost the other servers, but still answers phones. How soon a phone dials goes by its seed.
func TestAPhoneLeavesAnIsolatedEdgeBeforeItRunsDry(t *testing.T) {
	t.Parallel()
	for seed := range uint32(8) {
		v := newSeededVenue(t, seed<<29, 1, live(1, 0, 0))
		v.tap("main")
		v.run(20*time.Second + time.Duration(seed)*270*ms)
		v.strike(10, func(n *node) { n.unplanned, n.origin.Stopped = true, true })
		v.run(3 * time.Second)
		v.senders[0] = plan.Sender{Edge: 11, Backup: 12}
		v.run(9 * time.Second)
		if v.wantSettled(); v.longestStall() > 0 {
			t.Errorf("seed %d: %s", seed, v.story())
		}
	}
}
