package intake

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/controller/silence"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// cutOffAfterMove has ten phones hang up at an edge that works, which takes that for goodbyes. They watch at another for some time, and then lose their link.
func cutOffAfterMove(t *testing.T, watched time.Duration, toldLate bool) {
	e := new(evening)
	e.watch(time.Minute, 100, 10)
	moved, all := e.now, []plan.ViewerID{0, 1, 2, 3, 4, 5, 6, 7, 8, 9}
	if !toldLate {
		e.goodbye(0, all...)
	}
	e.watch(watched, 101, 10)
	if e.watch(2*reportLife, 101, 0); toldLate {
		e.goodbye(e.now-moved, all...)
	}
	if e.watch(time.Second, 101, 0); e.CutOff() != len(all) {
		t.Errorf("%v after the move, told late %v: only %d are cut off", watched, toldLate, e.CutOff())
	}
}

func TestAGoodbyeToAnEdgeThatThePhoneHadLeftExcusesNoLaterSilence(t *testing.T) {
	for _, watched := range []time.Duration{3 * plan.Slot, time.Minute} {
		cutOffAfterMove(t, watched, false)
		cutOffAfterMove(t, watched, true)
	}
}

func TestFansWhoLoseTheirLinkJustAfterAChangeOfEdgeAreCutOff(t *testing.T) {
	cutOffAfterMove(t, plan.Slot, false)
	cutOffAfterMove(t, plan.Slot, true)
}

func TestAGoodbyeCoversTheReportsThatItsEdgeHasYetToPassOn(t *testing.T) {
	for _, late := range []time.Duration{0, plan.Slot, time.Minute} {
		e := new(evening)
		e.watch(time.Minute, 100, 1)
		left := e.now
		if late == 0 {
			e.goodbye(0, 0)
		}
		e.watch(2*plan.Slot, 100, 1)
		if e.watch(late, 100, 0); late > 0 {
			e.goodbye(e.now-left, 0)
		}
		e.watch(2*reportLife, 100, 0)
		if all, _ := e.Silent(e.now); all != (silence.Count{}) {
			t.Errorf("told %v late: %+v", late, all)
		}
	}
}
