package intake

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/controller/silence"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

func (e *evening) merge(other *evening) {
	e.MergeSilences(e.now, e.now, other.TellSilences(other.now, time.Hour), func(plan.LinkID) int { return leastQuota })
}

func TestFansWhoAreCutOffOutlastARestartOfEachControllerInTurn(t *testing.T) {
	last := new(evening)
	last.watch(time.Hour, 100, 10)
	last.watch(time.Minute, 100, 5)
	for range 3 {
		next := new(evening)
		next.watch(time.Minute, 100, 5)
		next.merge(last)
		if next.watch(time.Minute, 100, 5); next.CutOffFrom(0) != 5 {
			t.Fatal(next.Silent(next.now))
		}
		last = next
	}
	if last.watch(givesUpAfter-3*time.Minute, 100, 5); last.CutOff() != 0 {
		t.Error("copying has made them younger")
	}
}

// While one controller hears nothing, 20 fans leave. Then four lose their link.
func TestControllersAgreeWhicheverAsksFirst(t *testing.T) {
	for first := range 2 {
		away, whole := new(evening), new(evening)
		both := []*evening{away, whole}
		away.watch(time.Minute, 100, 30)
		away.pass(time.Minute)
		whole.watch(time.Minute, 100, 30)
		for viewer := range plan.ViewerID(20) {
			whole.goodbye(0, 10+viewer)
		}
		whole.watch(time.Minute, 100, 10)
		for _, e := range both {
			e.watch(time.Second, 100, 10)
			e.watch(time.Minute, 100, 6)
		}
		both[first].merge(both[1-first])
		both[1-first].merge(both[first])
		for i, e := range both {
			if all, _ := e.Silent(e.now); all != (silence.Count{CutOff: 4}) {
				t.Errorf("if %d asks first, %d has %+v", first, i, all)
			}
		}
	}
}

func TestFansWhomAnotherControllerHearsAreNotCutOff(t *testing.T) {
	deaf, whole := new(evening), new(evening)
	deaf.watch(time.Minute, 100, 13)
	deaf.watch(time.Minute, 100, 0) // they have gone to an edge that it does not hear
	whole.watch(time.Minute, 100, 13)
	whole.watch(time.Minute, 101, 10)
	whole.merge(deaf)
	if deaf.merge(whole); deaf.CutOff() != 3 || whole.CutOff() != 3 {
		t.Errorf("they count %d and %d", deaf.CutOff(), whole.CutOff())
	}
}

// The stand has emptied, or has lost its access point, while the controller did not hear its edge. Only the edge can say which.
func TestAnEdgeThatWasUnheardSaysWhoHasLeft(t *testing.T) {
	for name, away := range map[string]func(*evening){
		"cut off with another edge": func(e *evening) { e.pass(time.Minute, 2) },
		"paused":                    func(e *evening) { e.now += time.Minute },
		"paused, and sweeps late": func(e *evening) {
			for range 4 {
				e.now += time.Minute / 4
				e.hear(e.now, 100, Edge{Contact: Contact{Sent: e.now}})
			}
		},
	} {
		for _, left := range []plan.ViewerID{0, 10} {
			e := new(evening)
			e.watch(time.Minute, 100, 10)
			away(e)
			for viewer := range left {
				e.goodbye(time.Minute, viewer)
			}
			if e.watch(returnsWithin+time.Second, 100, 0); e.CutOff() != 10-int(left) {
				t.Errorf("%s: %d have left, and %d are cut off", name, left, e.CutOff())
			}
		}
	}
}
