package link_test

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
)

// Seven grants fill 84% of the wire, and every phone has two segments in hand. One says that its next is overdue.
func TestBugOneLyingPhoneLowersNoCeilingOnASmallLink(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "N-meter-3") {
		return
	}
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
