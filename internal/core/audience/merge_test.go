package audience

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

func reportsOf(l *Ledger) (all []Report) {
	for _, c := range l.Counts(at(9999)) {
		all = append(all, c.Report())
	}
	return all
}

// Each side of a split hears half of the fans for ten minutes. Only the smaller hears of a new event.
func TestASplitChangesNoFigure(t *testing.T) {
	for seed := range uint64(5) {
		tallies, _ := evening(rand.New(rand.NewPCG(seed, 0)), 20, 600)
		whole, sides := New(), []*Ledger{New(), New()}
		whole.begin(301)
		sides[1].begin(301)
		for i, s := range tallies {
			whole.Take(s.at, s.tally, hall)
			if sides[s.tally.Viewer%2].Take(s.at, s.tally, hall); i%300 == 0 {
				sides[0].EndRound(s.at, false)
			}
		}
		for first := range 2 {
			merged := copyOf(t, sides[first])
			merged.Merge(copyOf(t, sides[1-first]))
			if got, want := reportsOf(merged), reportsOf(whole); !reflect.DeepEqual(got, want) || got[1].All.Peak != 20 {
				t.Errorf("seed %d:\ngot  %+v\nwant %+v", seed, got, want)
			}
		}
	}
}

func TestFoldingChangesNoFigure(t *testing.T) {
	for seed := range uint64(5) {
		tallies, _ := evening(rand.New(rand.NewPCG(seed, 0)), 20, 600)
		kept, folded := New(), New()
		for i, s := range tallies {
			kept.Take(s.at, s.tally, hall)
			if folded.Take(s.at, s.tally, hall); i%310 == 0 {
				folded.EndRound(s.at, true)
			}
		}
		if got, want := reportsOf(folded), reportsOf(kept); !reflect.DeepEqual(got, want) || folded.newest().Ms() == 0 {
			t.Errorf("seed %d:\ngot  %+v\nwant %+v", seed, got, want)
		}
	}
}

// watch has a fan watch from one second until another.
func (l *Ledger) watch(fan plan.ViewerID, from, until int) *Ledger {
	for second := from; second <= until; second += 2 {
		viewing := plan.Viewing{Feed: camera, PlayedMs: []int{1000 * (second - from)}, Ended: second == until}
		l.Take(at(second), plan.Tally{Viewer: fan, Session: uint32(from), Viewings: []plan.Viewing{viewing}}, hall)
	}
	return l
}

func TestFansWhoAreMergedAfterTheirTimeWasFoldedCountAndLeaveADoubt(t *testing.T) {
	l := New().watch(1, 0, 600)
	l.settle(at(900))
	l.Merge(New().watch(2, 0, 600))
	if r := l.report(at(900)); r.All.Fans != 2 || r.All.Minutes != 20 || len(r.Doubts) != 1 {
		t.Errorf("it has %+v, and the doubts %q", r.All, r.Doubts)
	}
}

func TestABackupAddsToWhatWasCountedSince(t *testing.T) {
	backup, since := New(), New()
	backup.begin(-10)
	backup.watch(1, 0, 600).watch(2, 0, 600).settle(at(900))
	since.watch(2, 5000, 5300).settle(at(5900))
	for range 2 {
		since.Merge(copyOf(t, backup))
		if r := since.report(at(6000)); r.All.Fans != 2 || r.All.Minutes != 25 || r.All.Views != 3 || r.Event == (media.Event{}) {
			t.Errorf("%v has %+v", r.Event, r.All)
		}
	}
}

func TestARegularsVisitThatOneControllerMissedIsMerged(t *testing.T) {
	away, other := New(), New()
	for visit := range 2 * maxSessions {
		if other.watch(1, 10*visit, 10*visit+6); visit != 2*maxSessions-3 {
			away.watch(1, 10*visit, 10*visit+6)
		}
	}
	away.settle(at(0))
	for range 2 {
		away.Merge(copyOf(t, other))
		if got := away.report(at(999)).All; got.Views != 2*maxSessions {
			t.Errorf("it has %+v", got)
		}
	}
}

func TestViewingsThatAreToldAfterAnOutageMakeNoPeak(t *testing.T) {
	l := New()
	for fan := range 8 {
		l.watch(plan.ViewerID(fan), 10*fan, 10*fan+4)
		l.Take(at(200), plan.Tally{Viewer: plan.ViewerID(fan), Session: 999, Viewings: []plan.Viewing{{Feed: camera, Ended: true, WaitedMs: 4000}}}, hall)
	}
	if got := l.report(at(300)).All; got.Peak != 1 || got.Viewings != 16 {
		t.Errorf("it has %+v", got)
	}
}
