package link_test

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/link/meter"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// Three fans want more at once than the wire carries in the time. Their signals are five times the wire's rate.
func TestBugASmallLinkSaysThatItIsBusy(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	b.govern(meter.LeastWitnesses, 3)
	var ears []*ear
	for id := range plan.ViewerID(meter.LeastWitnesses) {
		ears = append(ears, b.open(id))
		ears[id].subscribe()
	}
	b.wait(2 * plan.SegmentTime)
	for _, e := range ears {
		e.ask(0, 4, time.Second)
	}
	b.wait(time.Second)
	if s := ears[0].status(); s.Slack > time.Second || s.PathKbps > benchKbps {
		t.Errorf("it tells of a slack of %v, and of %d kbit/s on a wire of %d", s.Slack, s.PathKbps, benchKbps)
	}
}

// Five phones take 400 kbit/s each, and are far behind. The wire has ten times that to spare.
func TestBugWeakPhonesDoNotJamAnIdleLink(t *testing.T) {
	t.Parallel()
	const weakKbps plan.Kbps = 400
	b := newBench(t)
	b.govern(6, 1)
	var weak []*ear
	for id := range plan.ViewerID(5) {
		e := b.open(id)
		e.manual, e.wants.SignalKbps = true, weakKbps
		weak = append(weak, e.ask(0, 1, 0))
	}
	for b.now < 2*plan.SegmentTime {
		b.wait(20 * ms)
		for _, e := range weak {
			e.unacked = max(0, e.unacked-weakKbps.Bytes(20*ms))
		}
	}
	if slack := b.State(b.now).Slack; slack != proto.MostBuffer || weak[0].video >= bytesOf(1) {
		t.Errorf("the slack is %v, and a weak phone has %d bytes", slack, weak[0].video)
	}
}
