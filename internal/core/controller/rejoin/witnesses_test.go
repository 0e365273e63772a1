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

func TestWitnessesNeverStandInForAProof(t *testing.T) {
	for name, s := range map[string]Survey{
		"both were running":           afterAPowerCut([3]uint64{9, 9, 9}, holding("a", 9), holding("b", 9)),
		"one machine has stayed up":   afterAPowerCut([3]uint64{9, 9, 9}, holding("a", 9), kept("b", 9)),
		"the last plan was not named": afterAPowerCut([3]uint64{8, 8, 8}, holding("a", 9), holding("b", 9)),
		"one was down":                afterAPowerCut([3]uint64{90, 9, 90}, holding("a", 90), holding("b", 9)),
		"one was ahead":               afterAPowerCut([3]uint64{9, 9, 9}, holding("a", 9), holding("b", 10)),
		"the fourth machine was down": afterAPowerCut([3]uint64{90, 90, 9}, holding("a", 90), holding("b", 90)),
		"both are a plan old":         afterAPowerCut([3]uint64{8, 8, 9}, holding("a", 8), holding("b", 8)),
		"a witness too few":           afterAPowerCut([3]uint64{9, 9, 0}, holding("a", 9), holding("b", 9)),
		"an empty disk":               afterAPowerCut([3]uint64{9, 9, 9}, holding("a", 9), holding("b", 0)),
		"a disk that a log shows old": afterAPowerCut([3]uint64{3, 9, 9}, holding("b", 9).knowing("a", 8), holding("a", 3)),
	} {
		if d := Decide(s); d.Action != Wait || !strings.Contains(d.Why, "kestrel resume") {
			t.Errorf("%s: %+v", name, d)
		}
		s.Present[1].Overruled = true
		if d := Decide(s); d.Action != Resume || d.End != s.best().End || d.Loss == "" {
			t.Errorf("%s, on an operator's word: %+v", name, d)
		}
	}
}

func TestProofsNeedTheWitnessesToo(t *testing.T) {
	restarted := func(heard [3]uint64, present ...Replica) Survey {
		s := survey("abc", Links{}, present...)
		s.Testimony = afterAPowerCut(heard, holding("a", 0)).Testimony
		return s
	}
	replica := func(name string, running, inTouch bool) Replica {
		r := kept(name, 9)
		r.Running, r.InTouch = running, inTouch
		return r
	}
	all, two := [3]uint64{9, 9, 9}, [3]uint64{9, 9, 0}
	five := restarted(all, kept("a", 9), kept("b", 9), kept("e", 9))
	five.Controllers, five.Testimony.Witnesses = strings.Split("abcde", ""), 5
	for name, c := range map[string]struct {
		Survey
		waits string
	}{
		"enough answer":                       {restarted(all, kept("a", 9), kept("b", 8)), ""},
		"one knows better":                    {restarted([3]uint64{8, 8, 9}, kept("a", 8), kept("b", 8)), "the witness e knows of plan 1.9"},
		"one too few":                         {restarted(two, kept("a", 9), kept("b", 9)), "only 2 of the 4 witnesses"},
		"three of five, where two may be old": {five, "only 3 of the 5 witnesses say which plan was the newest, where 4 must"},
		"one process restarts":                {restarted(two, replica("a", false, true), replica("b", true, true)), ""},
		"and a witness knows better":          {restarted([3]uint64{9, 0, 10}, replica("a", false, true), replica("b", true, true)), "the witness e knows"},
		"both restart":                        {restarted(two, replica("a", false, true), replica("b", false, true)), "only 2 of the 4 witnesses"},
		"the one that runs may be restored":   {restarted(two, replica("a", false, false), replica("b", true, true)), "only 2 of the 4 witnesses"},
		"the one that starts may be restored": {restarted(two, replica("a", false, true), replica("b", true, false)), "only 2 of the 4 witnesses"},
	} {
		if d := Decide(c.Survey); (d.Action == Resume) != (c.waits == "") || !strings.Contains(d.Why, c.waits) || d.Loss != "" {
			t.Errorf("%s: %+v", name, d)
		}
	}
}

func TestGoingOnWithoutAReplicaFencesItWhateverTheClockSays(t *testing.T) {
	s := afterAPowerCut([3]uint64{9, 9, 9}, holding("a", 9), holding("b", 9).overruled())
	s.Date = time.Unix(0, 0)
	if absent := at(9).Term + 100; !Fenced(absent, Decide(s).Term, silentTime) || Fenced(at(9).Term, absent, time.Hour) {
		t.Errorf("a resumption in term %d must fence a replica in term %d, and 100 elections none", Decide(s).Term, absent)
	}
}

func TestReplicasThatHaveOnlyBeenApartNeedNoWitness(t *testing.T) {
	for name, c := range map[string]struct {
		change  func(b *Replica)
		resumes bool
	}{
		"both have run":               {func(*Replica) {}, true},
		"one has lost time":           {func(b *Replica) { b.Apart -= 10 * time.Second }, false},
		"one has leapt over time":     {func(b *Replica) { b.LongStopped = true }, false},
		"one has restarted":           {func(b *Replica) { b.Apart = 0 }, false},
		"one went on with the absent": {func(b *Replica) { b.Log.Committed.Slot += 100 }, false},
	} {
		a, b := kept("a", 9), kept("b", 9)
		a.Apart, b.Apart = time.Minute, time.Minute+time.Second
		c.change(&b)
		s := survey("abc", Links{}, a, b)
		s.Testimony = Testimony{Witnesses: 4}
		if d := Decide(s); (d.Action == Resume) != c.resumes {
			t.Errorf("%s: %+v", name, d)
		}
	}
}
