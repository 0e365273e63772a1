package rejoin

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// at is the position of the plan of a slot.
func at(slot uint64) Position { return Position{Term: 2 + slot/100, Index: 10 + slot} }

// holding is a replica whose log ends with the plan of this slot. Slot 0 is an empty disk.
func holding(name string, slot uint64) Replica {
	if slot == 0 {
		return Replica{Name: name}
	}
	return Replica{Name: name, Log: Log{End: at(slot), Term: at(slot).Term, Plan: plan.ID{Epoch: 1, Slot: slot}}}
}

// kept is holding, with proof that the disk is not old.
func kept(name string, slot uint64) Replica { return holding(name, slot).proven() }

func (r Replica) knowing(name string, held uint64) Replica {
	if r.Log.Held == nil {
		r.Log.Held = map[string]Position{}
	}
	r.Log.Held[name] = at(held)
	return r
}

func (r Replica) proven() Replica    { r.Proven = true; return r }
func (r Replica) overruled() Replica { r.Overruled = true; return r }

func shown(slot uint64) Links {
	return Links{Newest: plan.ID{Epoch: 1, Slot: slot}}
}

// survey is made by the first of present. The last one alone hears the links.
func survey(controllers string, links Links, present ...Replica) Survey {
	present[len(present)-1].Links = links
	return Survey{Self: present[0].Name, Controllers: strings.Split(controllers, ""), Present: present, Uptime: time.Minute}
}

func TestDecisions(t *testing.T) {
	fresh, isNew := Links{}, func(name string) Replica { return Replica{Name: name, New: true} }
	three := func(links Links, present ...Replica) Survey { return survey("abc", links, present...) }
	justStarted := three(shown(9), holding("a", 9), holding("b", 9).proven(), holding("c", 9).proven())
	justStarted.Uptime = 0
	// A long log from before all disks were lost, and one of the cluster that was founded afterwards, in a term from the date.
	beforeALoss := Replica{Name: "a", Log: Log{End: Position{Term: 99, Index: 9999}, Term: 99, Plan: plan.ID{Epoch: 1, Slot: 5}}}
	afterALoss := func(name string) Replica {
		r := holding(name, 9)
		r.Log.End.Term = 9000
		r.Log.Held = map[string]Position{"a": r.Log.End}
		return r
	}
	for _, c := range []struct {
		name string
		Survey
		want string // the start of it, or all of it if it ends in a full stop
	}{
		{"beside a leader", three(fresh, holding("a", 9), Replica{Name: "b", Led: true}, Replica{Name: "c", Led: true}), "follow [b c]."},
		{"an empty disk beside a follower", three(fresh, holding("a", 0), Replica{Name: "b", Led: true}), "follow [b]."},
		{"during an election", justStarted, "wait []: the other controllers are electing"},
		{"alone", three(shown(9), holding("a", 9)), "wait [b c]: no answer from b, c, and the rest are no majority"},

		{"the best of a majority", three(shown(9), kept("a", 9), kept("b", 8)), "resume [a]."},
		{"the other of a majority", three(shown(9), kept("b", 8), kept("a", 9)), "resume [a]."},
		{"equals", three(shown(9), kept("b", 9), kept("a", 9)), "resume [b]."},
		{"a disk that was only away", three(shown(9), kept("a", 3), kept("b", 9).knowing("a", 3)), "resume [b]."},
		{"a disk that only seems kept", three(shown(9), holding("a", 9), kept("b", 9)), "wait [c]: no answer from c, and only 1 of the 3"},
		{"beside a disk that only seems kept", three(shown(9), kept("b", 9), holding("a", 9)), "wait [c]: no answer from c, and only 1 of the 3"},
		{"an old disk", three(shown(9), holding("a", 3), kept("b", 9).knowing("a", 4)), "wait [c]: no answer from c, and only 1 of the 3"},
		{"beside an old disk", three(shown(9), kept("b", 9).knowing("a", 4), holding("a", 3)), "wait [c]: no answer from c, and only 1 of the 3"},
		{"a proof that a log overturns", three(shown(9), kept("a", 3), kept("b", 9).knowing("a", 4)), "wait [c]: no answer from c, and only 1 of the 3"},
		{"an empty disk", three(shown(9), holding("a", 0), kept("b", 9)), "wait [c]: no answer from c, and only 1 of the 3"},
		{"an empty disk beside a majority", survey("abcde", shown(9), holding("a", 0), kept("b", 9), kept("c", 9), kept("d", 9)),
			"wait [e]: no answer from e, and this disk may be old"},
		{"a majority that lacks a plan", three(shown(9), kept("a", 1), kept("b", 8)), "wait [c]: no answer from c, and a link has accepted plan 1.9"},
		{"links that have just started", three(fresh, holding("a", 9), holding("b", 9)), "wait [c]: no answer from c, and only 0 of the 3"},
		{"all the links", three(Links{Newest: shown(9).Newest}, holding("a", 9), holding("b", 9)), "wait [c]: no answer from c, and only 0 of the 3"},
		{"a majority that never restarted", three(fresh, holding("a", 8).proven(), holding("b", 9).proven()), "resume [b]."},
		{"an operator's word", three(shown(9), holding("a", 0), holding("b", 8).overruled()), "resume [b] an operator went on without c."},
		{"an operator's word to a minority", three(shown(9), holding("a", 9).overruled()), "wait [b c]"},

		{"all present, with no links", three(fresh, holding("a", 1), holding("b", 8), holding("c", 9)), "resume [c]."},
		{"all present, and one empty", three(shown(9), holding("a", 0), holding("b", 9), holding("c", 9)), "resume [b c]."},
		{"a disk of a lost cluster", three(shown(9), beforeALoss, afterALoss("b"), afterALoss("c")), "resume [b c]."},
		{"beside a disk of a lost cluster", three(shown(9), afterALoss("b"), beforeALoss, afterALoss("c")), "resume [b]."},
		{"a disk of a lost cluster makes no majority", three(shown(9), afterALoss("b").proven(), beforeALoss), "wait [c]: no answer from c, and only 1 of the 3"},
		{"all present, and two lost", three(fresh, holding("a", 0), holding("b", 1), holding("c", 9).knowing("a", 8).knowing("b", 8)), "resume [c] the disks of a, b were empty or old."},
		{"two that have been added", three(shown(9), holding("a", 9).knowing("a", 8), holding("b", 0), holding("c", 0)), "resume [a]."},
		{"all empty", three(shown(9), holding("a", 0), holding("b", 0), holding("c", 0)), "resume [] the disks of a, b, c were empty or old."},
		{"a new venue", three(fresh, isNew("a"), isNew("b"), isNew("c")), "resume []."},
		{"once one has begun", three(fresh, isNew("a"), isNew("b"), holding("c", 1)), "resume [c]."},
		{"a new venue that lacks one", three(fresh, isNew("a"), isNew("b")), "wait [c]"},
	} {
		d := Decide(c.Survey)
		got := []string{Wait: fmt.Sprint("wait ", d.Missing, ": ", d.Why), Follow: fmt.Sprint("follow ", d.From), Resume: fmt.Sprint("resume ", d.From, " ", d.Loss)}[d.Action]
		if got = strings.TrimSpace(got) + "."; !strings.HasPrefix(got, c.want) {
			t.Errorf("%s: got %q, want %q", c.name, got, c.want)
		}
	}
}

func TestAReplicaResumesAboveEveryTermAndTheDate(t *testing.T) {
	candidate := holding("c", 1)
	candidate.Log.Term = 7000
	s := survey("abc", Links{}, holding("a", 0), holding("b", 150), candidate)
	for date, want := range map[int64]uint64{-1: 7000, 5000: 7000, 9000: 9000} {
		if s.Date = time.UnixMilli(date); Decide(s).Term != want {
			t.Errorf("at %d ms it resumes in term %d, want %d", date, Decide(s).Term, want)
		}
	}
}

// Each replica may see any of the others, so they need not agree on who is present. Whatever their disks hold, none may
// start without the plan that a link accepted while a controller that may hold it is absent. With a majority that has proven
// disks and that plan, each of those must start.
func TestNoReplicaStartsWithoutThePlan(t *testing.T) {
	five, slots := strings.Split("abcde", ""), []uint64{0, 1, 150, 151}
	const accepted = 150
	for disks := range 4 * 4 * 4 * 4 * 4 {
		slotOf := func(name string) uint64 { return slots[disks>>(2*slices.Index(five, name))&3] }
		for seen := 1; seen < 1<<5; seen += 2 {
			var present []Replica
			kept, newest := 0, uint64(0)
			for i, name := range five {
				if seen>>i&1 == 1 {
					r := holding(name, slotOf(name))
					r.Proven = slotOf(name) > 0
					present = append(present, r)
					kept, newest = kept+int(min(slotOf(name), 1)), max(newest, slotOf(name))
				}
			}
			d := Decide(survey("abcde", shown(accepted), present...))
			want := len(present) == 5 || kept >= 3 && slotOf("a") > 0 && newest >= accepted
			worse := func(name string) bool { return slotOf(name) < newest }
			if (d.Action == Resume) != want || want && (slices.ContainsFunc(d.From, worse) || len(d.From) == 0 && newest > 0) {
				t.Fatalf("%+v decides %+v", present, d)
			}
			for i := range present {
				present[i].Proven = present[i].Proven && i < 2
			}
			if d := Decide(survey("abcde", shown(accepted), present...)); (d.Action == Resume) != (len(present) == 5) {
				t.Fatalf("with no majority proven, %+v decides %+v", present, d)
			}
		}
	}
}

// The venue was once founded again, after its clocks had been put back by an hour. Now one disk of three is put back to a copy from
// before that. Every controller answers, and the other two and the links all have the newest plan, so promise 3 covers it.
func TestOneOldDiskNeverOutranksTheNewestPlanWhateverTheClockSaid(t *testing.T) {
	const date, hour = 1_800_000_000_000, 3_600_000
	newest := plan.ID{Epoch: 4, Slot: 900}
	old := Replica{Name: "a", Log: Log{End: Position{Term: date + hour, Index: 30}, Term: date + hour, Plan: plan.ID{Epoch: 1, Slot: 5}}}
	kept := func(name string) Replica {
		held := Position{Term: date, Index: 6990}
		return Replica{Name: name, Log: Log{
			End: Position{Term: date, Index: 7000}, Term: date, Plan: newest, Held: map[string]Position{"a": held, "b": held, "c": held},
		}}
	}
	d := Decide(survey("abc", Links{Newest: newest}, kept("b"), old, kept("c")))
	if d.Action == Resume && slices.Contains(d.From, old.Name) {
		t.Errorf("a replica that holds plan %v gives its log up for one that ends at plan %v: %+v", newest, old.Log.Plan, d)
	}
	if d.Action != Resume || d.Loss != "" || d.Term < old.Log.Term {
		t.Errorf("it does not resume above the old disk's term, with nothing lost: %+v", d)
	}
	unheard := survey("abc", Links{}, kept("b"), old, kept("c"))
	if unheard.Uptime = 0; Decide(unheard).Action != Wait {
		t.Error("it chooses before the links can have called")
	}
}

// Each of the others is silent, running with a fault, or present with an empty, an unproven or a proven disk.
func TestNoAdviceEmptiesADiskOrCallsARunningControllerAbsent(t *testing.T) {
	const states = 5
	waits := 0
	for hall := range states * states * states * states {
		s := survey("abcde", Links{}, holding("a", 9))
		s.Faulty = map[string]string{}
		var silent []string
		for _, name := range s.Controllers[1:] {
			switch state := hall % states; state {
			case 0:
				silent = append(silent, name)
			case 1:
				s.Faulty[name] = "no space left on " + name
			default:
				s.Present = append(s.Present, []Replica{holding(name, 0), holding(name, 9), kept(name, 9)}[state-2])
			}
			hall /= states
		}
		d := Decide(s)
		if len(d.Missing) == 0 {
			continue
		}
		waits++
		_, absent, _ := strings.Cut(d.Why, "no answer from ")
		if absent, _, _ = strings.Cut(absent, ", and "); absent != list(silent) {
			t.Fatalf("only %v are silent: %s", silent, d.Why)
		}
		if strings.Contains(d.Why, "empty") || !strings.Contains(d.Why, "erase no disk") {
			t.Fatalf("an operator might empty a disk: %s", d.Why)
		}
		for _, fault := range s.Faulty {
			if !strings.Contains(d.Why, fault) {
				t.Fatalf("%q is left out: %s", fault, d.Why)
			}
		}
	}
	if waits == 0 {
		t.Error("no replica waited")
	}
}
