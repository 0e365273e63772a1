package rejoin

import (
	"strings"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// afterAPowerCut has no answer from c. heard is the newest slot of the witnesses a, b and e, or 0 for none.
func afterAPowerCut(heard [3]uint64, present ...Replica) Survey {
	for i := range present {
		present[i].FirstStart, present[i].Incarnations = true, Incarnations{"a": 2, "b": 2}
	}
	s := survey("abc", Links{}, present...)
	s.Telling, s.Testimony = silentTime+1, Testimony{4, map[string]plan.ID{}}
	for i, witness := range []string{"a", "b", "e"} {
		if heard[i] > 0 {
			s.Testimony.Newest[witness] = plan.ID{Epoch: 1, Slot: heard[i]}
		}
	}
	return s
}

func TestWhenWitnessesVouchForDisks(t *testing.T) {
	early, proofs := afterAPowerCut([3]uint64{9, 9, 9}, holding("a", 9), holding("b", 9)), survey("abc", Links{}, kept("a", 8), kept("b", 8))
	early.Telling, proofs.Testimony = silentTime, early.Testimony
	backup, five := holding("b", 9), afterAPowerCut([3]uint64{9, 9, 9}, holding("a", 9), holding("b", 9), holding("e", 9))
	backup.Copied, five.Controllers, five.Testimony.Witnesses = true, strings.Split("abcde", ""), 5
	for name, c := range map[string]struct {
		Survey
		waits string
	}{
		"both were running":                   {afterAPowerCut([3]uint64{9, 9, 9}, holding("a", 9), holding("b", 9)), ""},
		"the last plan was not named":         {afterAPowerCut([3]uint64{8, 8, 8}, holding("a", 9), holding("b", 9)), ""},
		"one was down":                        {afterAPowerCut([3]uint64{90, 9, 90}, holding("a", 90), holding("b", 9)), "vouches for the disk of b"},
		"the fourth machine was down":         {afterAPowerCut([3]uint64{90, 90, 9}, holding("a", 90), holding("b", 90)), ""},
		"a backup":                            {afterAPowerCut([3]uint64{9, 9, 9}, holding("a", 9), backup), "vouches for the disk of b"},
		"three of five, where two may be old": {five, "only 3 of the 5 witnesses say which plan was the newest, where 4 must"},
		"too soon":                            {early, "goes on without c after 14s"},
		"both are a plan old":                 {afterAPowerCut([3]uint64{8, 8, 9}, holding("a", 8), holding("b", 8)), "the witness e knows of plan 1.9"},
		"proofs that are a plan old":          {proofs, "the witness a knows of plan 1.9"},
		"a witness too few":                   {afterAPowerCut([3]uint64{9, 9, 0}, holding("a", 9), holding("b", 9)), "only 2 of the 4 witnesses"},
		"an empty disk":                       {afterAPowerCut([3]uint64{9, 9, 9}, holding("a", 9), holding("b", 0)), "vouches for the disk of b"},
		"a disk that a log shows old":         {afterAPowerCut([3]uint64{3, 9, 9}, holding("b", 9).knowing("a", 8), holding("a", 3)), "vouches for the disk of a"},
		"a minority, however it looks":        {afterAPowerCut([3]uint64{9, 9, 9}, holding("a", 9)), "no majority"},
	} {
		if d := Decide(c.Survey); (d.Action == Resume) != (c.waits == "") || !strings.Contains(d.Why, c.waits) || d.Loss != "" {
			t.Errorf("%s: %+v", name, d)
		}
	}
}

func TestGoingOnWithoutAReplicaFencesItWhateverTheClockSays(t *testing.T) {
	s := afterAPowerCut([3]uint64{9, 9, 9}, holding("a", 9), holding("b", 9))
	s.Date = time.Unix(0, 0)
	if absent := at(9).Term + 100; !Fenced(absent, Decide(s).Term, silentTime) || Fenced(at(9).Term, absent, time.Hour) {
		t.Errorf("a resumption in term %d must fence a replica in term %d, and 100 elections none", Decide(s).Term, absent)
	}
}

func TestBugALeaderThatWasCutOffJustBeforeThePowerIsVouchedFor(t *testing.T) {
	for ahead, want := range map[uint64]Action{1: Resume, lastSlots + 1: Wait} {
		elected := holding("a", 9)
		elected.Log.End.Term++
		elected.Log.Term = elected.Log.End.Term
		if d := Decide(afterAPowerCut([3]uint64{9, 9, 9}, elected, holding("b", 9+ahead))); d.Action != want || d.Loss != "" {
			t.Errorf("%d plans ahead: %+v", ahead, d)
		}
	}
}

func TestBugADiskThatStoppedWhileNoPlanWasMadeIsNotVouchedFor(t *testing.T) {
	for checkIns, want := range map[uint64]Action{8: Resume, 32: Wait} { // by two controllers, in 2 s and in 8
		later := holding("a", 9)
		later.Log.End.Index += checkIns
		if d := Decide(afterAPowerCut([3]uint64{9, 9, 9}, later, holding("b", 9))); d.Action != want {
			t.Errorf("%d entries behind: %+v", checkIns, d)
		}
	}
}
