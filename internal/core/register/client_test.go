package register

import (
	"context"
	"errors"
	"iter"
	"maps"
	"slices"
	"strings"
	"testing"
)

const set = SetKeys + "x"

// venue is a store and its witnesses. Each letter of its machines is one witness's.
type venue struct {
	stored    map[string]Record
	machines  Machines
	witnesses []Copies
	down      string // machines
	// meanwhile runs before the witnesses take an offer.
	meanwhile func()
}

func newVenue(machines string) *venue {
	v := &venue{stored: map[string]Record{}, machines: strings.Split(machines, ""), meanwhile: func() {}}
	for range machines {
		v.witnesses = append(v.witnesses, Copies{})
	}
	return v
}

func (v *venue) Records(context.Context) (map[string]Record, error) { return maps.Clone(v.stored), nil }

func (v *venue) Change(_ context.Context, key string, next func(Record) Record) (Record, error) {
	v.stored[key] = next(v.stored[key])
	return v.stored[key], nil
}

func (v *venue) client() Client {
	ask := func(_ context.Context, offers Offers) iter.Seq2[int, map[string]Held] {
		if len(offers) > 0 {
			v.meanwhile()
		}
		answers := map[int]map[string]Held{}
		for i, copies := range v.witnesses {
			if !strings.Contains(v.down, v.machines[i]) {
				copies.Take(offers)
				answers[i] = map[string]Held{}
				for key, c := range copies {
					answers[i][key] = Held{c.Record, c.Digest(), c.Round != 0}
				}
			}
		}
		return maps.All(answers)
	}
	return Client{Store: v, Machines: func() Machines { return v.machines }, Ask: ask, Sign: func(string, Record) string { return "" }}
}

func TestAWriteWithoutAQuorumActsAndIsConfirmedOnceThatIsBack(t *testing.T) {
	for machines, down := range map[string]string{"abc": "c", "abcd": "cd", "aabc": "c", "aaa": "a"} {
		v := newVenue(machines)
		v.down = down
		if err := v.client().Add(t.Context(), set, "1"); !errors.Is(err, ErrUnconfirmed) {
			t.Errorf("%s: without %s a write ends with %v", machines, down, err)
		}
		if view, _ := v.client().Look(t.Context()); len(Items(view.Records[set])) != 1 || !errors.Is(view.Err(set), ErrUnconfirmed) {
			t.Errorf("%s: the view is %+v", machines, view)
		}
		v.down = ""
		if view, _ := v.client().Look(t.Context()); len(Items(view.Records[set])) != 1 || view.Err(set) != nil {
			t.Errorf("%s: once all are back, the view is %+v", machines, view)
		}
		v.down = down
		if view, _ := v.client().Look(t.Context()); view.Unconfirmed[set] {
			t.Errorf("%s: it is no longer confirmed when they leave again", machines)
		}
	}
}

// Machine a is put back with the store, and b is down.
func TestThreeMachinesLoseNoWriteToOneSnapshot(t *testing.T) {
	v := newVenue("abc")
	confirmed := v.client().Add(t.Context(), set, "confirmed")
	v.down = "c"
	unconfirmed := v.client().Add(t.Context(), set, "unconfirmed")
	v.stored, v.witnesses[0], v.down = map[string]Record{}, Copies{}, "b"
	_ = v.client().Add(t.Context(), set, "since")
	if got := Items(v.stored[set]); confirmed != nil || unconfirmed == nil || !slices.Equal(got, []string{"confirmed", "since"}) {
		t.Errorf("the store has %v, after %v and %v", got, confirmed, unconfirmed)
	}
	v.down = ""
	if err := v.client().Repair(t.Context()); err != nil || len(Items(v.stored[set])) != 3 {
		t.Errorf("once b is back the store has %v: %v", Items(v.stored[set]), err)
	}
}

func TestOnlyARecordThatJoinsByUnionIsWrittenWhileTooFewWitnessesAnswer(t *testing.T) {
	v := newVenue("abcd")
	v.down = "cd"
	if err := v.client().Write(t.Context(), "plain", 0, "value"); !errors.Is(err, ErrUnheard) || errors.Is(err, ErrUnconfirmed) || len(v.stored) > 0 {
		t.Errorf("it ends with %v, and the store has %v", err, v.stored)
	}
}

func TestAWriteThatAnotherHasFollowedIsNotRefused(t *testing.T) {
	v := newVenue("abcd")
	v.meanwhile = func() {
		v.meanwhile = func() {}
		if err := v.client().Write(t.Context(), "plain", 1, "second"); err != nil {
			t.Error(err)
		}
	}
	if err := v.client().Write(t.Context(), "plain", 0, "first"); err != nil {
		t.Error(err)
	}
}

func TestAWriteThatTheStoreHasPassedOverIsNotConfirmed(t *testing.T) {
	v := newVenue("abcd")
	v.meanwhile = func() {
		v.meanwhile, v.stored = func() {}, map[string]Record{}
		_ = v.client().Write(t.Context(), "plain", 0, "another")
	}
	if err := v.client().Write(t.Context(), "plain", 0, "first"); !errors.Is(err, ErrUnsure) || v.stored["plain"].Value != "another" {
		t.Errorf("beside %+v it ends with %v", v.stored, err)
	}
}

// The store has lost a write, and its witnesses answer only after the next has been stored.
func TestAWriteThatMissedARecordSaysSo(t *testing.T) {
	v := newVenue("abcd")
	_ = v.client().Add(t.Context(), set, "lost")
	v.stored, v.witnesses[0], v.down, v.meanwhile = map[string]Record{}, Copies{}, "bcd", func() { v.down = "" }
	if err := v.client().Add(t.Context(), set, "next"); !errors.Is(err, ErrUnsure) || len(Items(v.stored[set])) != 2 {
		t.Errorf("it ends with %v, and the store has %v", err, v.stored)
	}
}

// Releases before v0.6.0 asked the witnesses first, so one may have a drain that lost to an undo.
func TestAProposalOfAnEarlierReleaseCountsOnlyIfItIsNewerThanTheStore(t *testing.T) {
	for version, want := range map[int64]string{2: "", 3: "drained"} {
		v := newVenue("abcd")
		v.stored["drain/1"] = Record{Version: 2}
		v.witnesses[0]["drain/1"] = Copy{Record: Record{Version: version, Value: "drained"}, Round: 1}
		if err := v.client().Repair(t.Context()); err != nil || v.stored["drain/1"].Value != want || v.witnesses[0]["drain/1"].Value != want {
			t.Errorf("beside version %d the store has %v, and the witness %v: %v", version, v.stored, v.witnesses[0], err)
		}
	}
}

// Some witness of a machine that was not restored must be in both, and any one machine may be down.
func TestAnyReadMeetsAnyWriteOnTwoMachines(t *testing.T) {
	for _, hosts := range []string{"abc", "aabc", "abcd", "aabcd", "aabbcd", "aabcde", "aaabcde"} {
		m := Machines(strings.Split(hosts, ""))
		in := func(group int) func(int) bool { return func(witness int) bool { return group>>witness&1 == 1 } }
		for written := range 1 << len(m) {
			for read := range 1 << len(m) {
				common := map[string]bool{}
				for witness, machine := range m {
					if in(written & read)(witness) {
						common[machine] = true
					}
				}
				if m.Write(in(written)) && m.Read(in(read)) && len(common) < 2 {
					t.Fatalf("of %s, a read of %b meets a write to %b in %v", hosts, read, written, common)
				}
			}
		}
		for _, down := range m {
			up := func(witness int) bool { return m[witness] != down }
			if !m.Read(up) || m.Write(up) != strings.Contains(hosts, "d") {
				t.Errorf("of %s without %s, read is %v and write %v", hosts, down, m.Read(up), m.Write(up))
			}
		}
	}
}
