package phone_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/phone"
)

// reset ends every connection, as when the Wi-Fi restarts.
func (v *venue) reset() {
	for _, n := range slices.DeleteFunc(slices.Clone(v.links), func(n *node) bool { return n.conn == nil }) {
		v.disconnect(n)
	}
}

func TestAResetCostsOneDialForEachPathAndNoStall(t *testing.T) {
	t.Parallel()
	eachVenue(t, "reset", func(t *testing.T, v *venue) {
		v.reset()
		v.run(10 * time.Second)
		astray := slices.ContainsFunc(v.dials, func(r phone.Route) bool { return v.senders[r.Link].Edge != r.Edge })
		if astray || len(v.dials) != len(v.senders) || v.longestStall() > 0 {
			t.Errorf("it dialled %v: %s", v.dials, v.story())
		}
		v.wantSettled()
	})
}

func TestAfterAResetAWaitingFanDialsOnePathAtOnceAndWaitsForABusyEdge(t *testing.T) {
	t.Parallel()
	v := watchingVenue(t, 3, 10*time.Second)
	for _, n := range v.links {
		n.handshake, n.synAck = 800*ms, 16*ms
	}
	v.tap("main")
	if v.reset(); len(v.dials) > 1 {
		t.Fatalf("it dialled %v at once", v.dials)
	}
	v.run(950 * ms)
	if len(v.dials) != 1 || len(v.played) == 0 {
		t.Errorf("it dialled %v: %s", v.dials, v.story())
	}
	v.run(10 * time.Second)
	if v.wantSettled(); len(v.dials) != 3 {
		t.Errorf("in all it dialled %v", v.dials)
	}
}

func TestAfterAResetAPhoneLeavesAnEdgeThatHasDiedOrHangs(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		fault  func(*node)
		within time.Duration
	}{
		"killed":  {edgeFaults["killed"], 100 * ms},
		"cut off": {edgeFaults["cut off"], 400 * ms},
		"hung":    {func(n *node) { n.paused, n.accepts = true, true }, 1150 * ms},
	} {
		v := watchingVenue(t, 1, 10*time.Second)
		v.tap("main")
		v.strike(10, c.fault)
		v.reset()
		if v.run(c.within); len(v.played) == 0 {
			t.Errorf("%s: nothing has played after %v, and it dialled %v", name, c.within, v.dials)
		}
	}
}

func TestAnEdgeThatHasJustAnsweredARedialMayBeLateWithAPart(t *testing.T) {
	t.Parallel()
	v := watchingVenue(t, 1, 10*time.Second)
	v.tap("main")
	v.reset()
	v.run(200 * ms)
	v.strike(10, edgeFaults["paused"])
	v.tap("main")
	v.run(600 * ms)
	v.strike(10, func(n *node) { n.paused = false })
	v.run(10 * time.Second)
	if v.wantSettled(); len(v.dials) != 1 {
		t.Errorf("it dialled %v", v.dials)
	}
}
