package revoked

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/marks"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// at is a controller with that clock. To it, viewers 1 and 1001 have one ticket.
func at(unix int64) Writer {
	return Writer{
		Now: time.Unix(unix, 0), NewID: func() int64 { return 1 + rand.Int64N(1<<60) }, Expired: time.Unix(unix-1000, 0),
		Same: func(a, b plan.ViewerID) bool { return a == b || min(a, b) == 1 && max(a, b) == 1001 },
	}
}

// after takes a negative number for an undo.
func (w Writer) after(t *testing.T, s marks.Set, calls ...int) marks.Set {
	for _, n := range calls {
		var err error
		if s, err = w.Apply(s, Call{plan.ViewerID(max(n, -n)), n > 0, s.Version, 0}); err != nil {
			t.Fatal(err)
		}
	}
	return s
}

func listed(s marks.Set) (viewers []plan.ViewerID) {
	for _, r := range List(s).List {
		viewers = append(viewers, r.Viewer)
	}
	return viewers
}

// Every call is confirmed, and some of its tries arrive again at any later time. Clocks step both ways, and some seeds have more
// undos than the set keeps.
func TestNoLateTryChangesTheList(t *testing.T) {
	for seed := range uint64(12) {
		random, viewers := rand.New(rand.NewPCG(seed, 0)), []uint64{3, 40, 1000}[seed%3]
		var s marks.Set
		var tries []Call
		model := map[plan.ViewerID]bool{}
		for step := range int64(1500) {
			now := 1_800_000_000 + step/10 + random.Int64N(5)
			call := Call{plan.ViewerID(random.Uint64N(viewers)), random.IntN(2) == 0, s.Version, 0}
			var err error
			if s, err = at(now).Apply(s, call); err != nil {
				t.Fatalf("seed %d: %+v is refused: %v", seed, call, err)
			}
			s = s.Trimmed(200)
			model[call.Viewer], tries = call.Revoked, append(tries, call)
			late, before := tries[random.IntN(len(tries))], listed(s)
			if s, _ = at(now+1).Apply(s, late); !slices.Equal(listed(s), before) {
				t.Fatalf("seed %d: the late try %+v has changed the list", seed, late)
			}
		}
		for viewer, want := range model {
			if slices.Contains(listed(s), viewer) != want {
				t.Fatalf("seed %d: viewer %d must have revoked=%v", seed, viewer, want)
			}
		}
	}
}

func TestCallsThatAgreeOrAreAboutOthersDoNotConflict(t *testing.T) {
	var s marks.Set
	for _, call := range []Call{{1, true, 0, 0}, {1, true, 0, 0}, {2, true, 0, 0}, {3, false, 0, 0}, {3, false, 0, 0}} {
		var err error
		if s, err = at(100).Apply(s, call); err != nil {
			t.Errorf("%+v: %v", call, err)
		}
	}
}

func TestARecordOfAnEarlierReleaseMayHideAnyChange(t *testing.T) {
	s, err := marks.ParseRevocations(`{"version":9000,"list":[{"viewer":"7","at":8}]}`)
	if s = at(10).after(t, s, 8); err != nil || !slices.Equal(List(s).List, []proto.Revocation{{Viewer: 7, At: 8}, {Viewer: 8, At: 10, UntilUndone: true}}) {
		t.Fatalf("%+v, %v", List(s), err)
	}
	if _, err := at(10).Apply(s, Call{7, false, 8999, 0}); !errors.Is(err, ErrLate) {
		t.Errorf("an undo from before that record ends with %v", err)
	}
	if got := List(at(11).after(t, s, 7)).List[0]; !got.UntilUndone {
		t.Errorf("once it is revoked again it is %+v", got)
	}
}

func TestAFullListTakesOnlyUndosAndMakesRoomFromExpiredTickets(t *testing.T) {
	var s marks.Set
	for viewer := range plan.ViewerID(proto.MaxRevocations - 1) {
		s.Marks = append(s.Marks, marks.Mark{Subject: 2000 + viewer, ID: 1})
	}
	s = at(10).after(t, s, int(proto.WalkIn(1, 1)))
	if _, err := at(1000).Apply(s, Call{Viewer: 5, Revoked: true}); !errors.Is(err, ErrFull) {
		t.Errorf("one too many ends with %v", err)
	}
	if left := listed(at(10).after(t, s, -2001)); len(left) != proto.MaxRevocations-1 {
		t.Errorf("an undo leaves %d", len(left))
	}
	if got := listed(at(1011).after(t, s, 5)); len(got) != proto.MaxRevocations || got[0] != 5 || slices.Contains(got, proto.WalkIn(1, 1)) {
		t.Errorf("once the ticket from open doors has expired, %d are revoked, from %d", len(got), got[0])
	}
}

func TestAnUndoByOneNumberOfATicketUndoesTheOther(t *testing.T) {
	for _, calls := range [][]int{{1, 2, -1001}, {1001, 2, -1}, {1, 1001, 2, -1}} {
		if got := listed(at(10).after(t, marks.Set{}, calls...)); !slices.Equal(got, []plan.ViewerID{2}) {
			t.Errorf("after %v the revoked are %v", calls, got)
		}
	}
}

// The restored store has never had 6, so its undo names nothing. It has revoked 4 again.
func TestABackupOverrulesAWitnessThatIsBehindIt(t *testing.T) {
	witnessed := at(10).after(t, marks.Set{}, 1, -1, 2, 3, 4)
	backup := at(20).after(t, witnessed, 1, -2, -4, 5, 6)
	restored := at(30).after(t, witnessed, 4, -6, 7)
	for range 2 {
		if restored = marks.Union(restored, backup); !slices.Equal(listed(restored), []plan.ViewerID{1, 3, 4, 5, 6, 7}) {
			t.Errorf("the revoked are %v", listed(restored))
		}
	}
}

// An absent controller has the only copy of one revocation. The store has begun again, and has had an undo and many calls since.
func TestNoUndoOrLaterCallHidesARevocationOfAnotherFork(t *testing.T) {
	absent, stored := at(100).after(t, marks.Set{}, 66), at(200).after(t, marks.Set{}, -66, 1000, -1000)
	for viewer := range 1024 {
		stored = at(300).after(t, stored, 2000+viewer)
	}
	for _, stored := range []marks.Set{stored, stored.Trimmed(0)} {
		if joined := marks.Union(stored, absent); len(listed(joined)) != 1025 || joined.Version <= stored.Version || !marks.Union(joined, absent).Equal(joined) {
			t.Errorf("1024 and one more make %d", len(listed(joined)))
		}
	}
}

func TestAnEarlierUndoOnAFastClockEndsNoLaterRevocation(t *testing.T) {
	common := at(100).after(t, marks.Set{}, 7)
	undone, again := at(9000).after(t, common, -7), at(101).after(t, common, 7)
	if got := listed(marks.Union(undone, again)); len(got) != 1 {
		t.Errorf("the revoked are %v", got)
	}
	if got := listed(marks.Union(common, at(1).after(t, common, -7))); len(got) != 0 {
		t.Errorf("after an undo on a slow clock, an old copy brings back %v", got)
	}
}

// etcd takes 1.5 MiB.
func TestTheLargestSetFitsTheStore(t *testing.T) {
	var s marks.Set
	for i := range int64(proto.MaxRevocations + mostUndos) {
		s.Marks = append(s.Marks, marks.Mark{Subject: 1<<64 - 1, ID: 1<<60 - i, Version: 1 << 42, At: 1 << 32})
	}
	if size := len(s.String()) + 2*len(s.Marks); size > 1<<20 {
		t.Errorf("it takes %d bytes", size)
	}
}

// One try is stored and undone. Another reaches a controller that has no majority, whose copy is of any age.
func TestALateTryOnACopyNeitherRevokesAgainNorUndoes(t *testing.T) {
	call := Call{Viewer: 7, Revoked: true, ID: 42}
	stored, _ := at(100).Apply(marks.Set{}, call)
	undone := at(101).after(t, stored, -7)
	again := at(102).after(t, undone, 7)
	history := []marks.Set{{}, stored, undone, again}
	for i, store := range history[1:] {
		for _, old := range history[:i+2] {
			own, err := Add(old, call, time.Unix(103, 0))
			call.After = store.Version
			retried, _ := at(103).Apply(store, call)
			if want := listed(store); err != nil || !slices.Equal(listed(marks.Union(store, own)), want) || !slices.Equal(listed(retried), want) {
				t.Errorf("after step %d it changes the list: %v", i, err)
			}
		}
	}
}
