package link_test

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/link/pathrate"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// Three fans want more at once than the wire carries in the time. Their signals are five times the wire's rate.
func TestASmallLinkSaysThatItIsBusy(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	b.govern(pathrate.LeastWitnesses, 3)
	var ears []*ear
	for id := range plan.ViewerID(pathrate.LeastWitnesses) {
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
func TestWeakPhonesDoNotJamAnIdleLink(t *testing.T) {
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

// Seven grants fill 84% of the wire, and every phone has two segments in hand. One says that its next is overdue.
func TestOneLyingPhoneLowersNoCeilingOnASmallLink(t *testing.T) {
	t.Parallel()
	if honest, lied := lowCeilings(t, 7, 2, false), lowCeilings(t, 7, 2, true); lied > honest {
		t.Errorf("fans were told %d times to take less than their grants, and %d times with no liar", lied, honest)
	}
}

// On a link of twelve, the slack leaves one viewer out.
func TestOneLyingPhoneInTwelveLowersNoCeiling(t *testing.T) {
	t.Parallel()
	if low := lowCeilings(t, 12, 1, true); low > 0 {
		t.Errorf("fans were told %d times to take less than their grants", low)
	}
}

// lowCeilings has the viewers ask for their segments in turn, and counts the statuses with a ceiling under the grant, but for the first viewer's.
func lowCeilings(t *testing.T, viewers int, rung plan.Rung, firstLies bool) (low int) {
	b := newBench(t)
	b.govern(viewers, rung)
	var ears []*ear
	for id := range plan.ViewerID(viewers) {
		ears = append(ears, b.open(id))
		ears[id].subscribe()
	}
	for seq := range 10 {
		for i, e := range ears {
			due := 2 * plan.SegmentTime
			if i == 0 && firstLies {
				due = -plan.SegmentTime
			}
			e.ask(seq, rung, due)
			b.wait(plan.SegmentTime / time.Duration(viewers))
		}
	}
	for _, e := range ears[1:] {
		for _, s := range e.statuses {
			if s.Ceiling < proto.CeilingAt(rung) {
				low++
			}
		}
	}
	return low
}
