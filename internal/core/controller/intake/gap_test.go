package intake

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

func TestBugFansWhoAreCutOffOutlastARestartOfEachControllerInTurn(t *testing.T) {
	last := new(evening)
	last.watch(time.Hour, 100, 10)
	last.watch(time.Minute, 100, 5)
	for range 3 {
		next := new(evening)
		next.watch(time.Minute, 100, 5)
		next.FillGap(next.now, last.Outages(last.now))
		if next.watch(time.Minute, 100, 5); next.HasGap() || next.CutOffFrom()[0] != 5 {
			t.Fatalf("they are cut off from %v", next.CutOffFrom())
		}
		last = next
	}
	if last.watch(givesUpAfter-3*time.Minute, 100, 5); last.CutOff() != 0 {
		t.Error("copying has made them younger")
	}
}

func TestAControllerThatWasAwayKeepsOnlyTheOutagesThatItSaw(t *testing.T) {
	e := new(evening)
	e.watch(time.Minute, 100, 30)
	e.pass(time.Minute) // it hears nothing, and 20 leave
	e.NoteGap(e.now)
	e.watch(time.Second, 100, 10)
	if e.FillGap(e.now, nil); !e.HasGap() {
		t.Error("it took the word of another, which had yet to note all")
	}
	e.watch(gapShowsWithin, 100, 6)
	theirs := []Outage{{Edge: 100, Lost: 1, Away: []Absence{{Viewer: 9}}}} // the other has noted only one of these four so far
	if e.FillGap(e.now, theirs); e.HasGap() || e.CutOff() != 4 {
		t.Errorf("%d are cut off, want 4", e.CutOff())
	}
}

// The controller is cut off with one edge, and all the fans of another hang up meanwhile.
func TestBugFansOfAnEdgeThatWasUnheardInAGapAreLetGoWhenItIsHeardAgain(t *testing.T) {
	e := new(evening)
	e.watch(time.Minute, 100, 10)
	for range 6 {
		e.pass(2*time.Second, 2)
		e.NoteGap(e.now)
	}
	e.ForgetRosters(100)
	if e.watch(returnsWithin+time.Second, 100, 0); e.CutOff() != 0 {
		t.Errorf("%d are cut off", e.CutOff())
	}
}

// The fans of its own edge go to one that it does not hear, and most hang up there.
func TestBugACrowdThatFellSilentInAGapIsLetGoOnceOthersReachItsLink(t *testing.T) {
	e := new(evening)
	e.watch(time.Minute, 100, 13)
	for range 6 {
		e.watch(2*time.Second, 100, 0)
		e.NoteGap(e.now)
	}
	if e.watch(time.Minute, 100, 0); e.CutOff() != 13 {
		t.Errorf("%d are cut off, and nobody reaches the link", e.CutOff())
	}
	if e.watch(returnsWithin+time.Second, 100, 3); e.CutOff() != 0 {
		t.Errorf("%d are still cut off", e.CutOff())
	}
}

// A leader sweeps only when it plans, which may be long after it last had a gap.
func TestAnOutageThatIsNotedAfterItsGapIsDoubtedToo(t *testing.T) {
	e := new(evening)
	e.watch(time.Minute, 100, 13)
	for range 10 {
		e.now += plan.Slot
		e.hear(e.now, 100, Edge{Contact: Contact{Sent: e.now}})
		e.NoteGap(e.now)
	}
	if e.watch(time.Second, 100, 3); e.CutOff() != 10 {
		t.Fatalf("%d are cut off at first", e.CutOff())
	}
	if e.watch(returnsWithin, 100, 3); e.CutOff() != 0 {
		t.Errorf("%d are still cut off", e.CutOff())
	}
}

// It sweeps nothing while it is paused, so their edge is heard again before it finds that they have gone.
func TestBugAStandThatEmptiesWhileTheControllerIsPausedIsLetGo(t *testing.T) {
	for _, slotsUntilItSweeps := range []int{0, 4} {
		e := new(evening)
		e.watch(time.Minute, 100, 10)
		e.now += time.Minute
		for range slotsUntilItSweeps {
			e.now += plan.Slot
			e.hear(e.now, 100, Edge{Contact: Contact{Sent: e.now}})
		}
		if e.watch(returnsWithin+time.Second, 100, 0); e.CutOff() != 0 {
			t.Errorf("if it sweeps after %d slots, %d are cut off", slotsUntilItSweeps, e.CutOff())
		}
	}
}
