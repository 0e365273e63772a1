package revoked

import (
	"encoding/json"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// Every call is confirmed, and some of its tries arrive again at any later time. Clocks step both ways, and some seeds have more
// viewers than the record remembers.
func TestNoLateTryChangesTheList(t *testing.T) {
	for seed := range uint64(12) {
		random, viewers := rand.New(rand.NewPCG(seed, 0)), []uint64{3, 40, 3 * mostChanges}[seed%3]
		var r Record
		var tries []Call
		model := map[plan.ViewerID]bool{}
		for step := range int64(1500) {
			now := time.Unix(1_800_000_000+step/10+random.Int64N(5), 0)
			call := Call{plan.ViewerID(random.Uint64N(viewers)), random.IntN(2) == 0, r.Version}
			var err error
			if r, err = r.With(call, now); err != nil {
				t.Fatalf("seed %d: %+v is refused: %v", seed, call, err)
			}
			model[call.Viewer], tries = call.Revoked, append(tries, call)
			late, before := tries[random.IntN(len(tries))], r.List
			if r, _ = r.With(late, now.Add(time.Second)); !slices.Equal(r.List, before) {
				t.Fatalf("seed %d: the late try %+v has changed the list", seed, late)
			}
		}
		for viewer, want := range model {
			if slices.ContainsFunc(r.List, func(r proto.Revocation) bool { return r.Viewer == viewer }) != want {
				t.Fatalf("seed %d: viewer %d must have revoked=%v", seed, viewer, want)
			}
		}
	}
}

func TestCallsThatAgreeOrAreAboutOthersDoNotConflict(t *testing.T) {
	var r Record
	for _, call := range []Call{{1, true, 0}, {1, true, 0}, {2, true, 0}, {3, false, 0}, {3, false, 0}} {
		var err error
		if r, err = r.With(call, time.Unix(100, 0)); err != nil {
			t.Errorf("%+v: %v", call, err)
		}
	}
}

func TestARecordOfAnEarlierReleaseMayHideAnyChange(t *testing.T) {
	var r Record
	if err := json.Unmarshal([]byte(`{"version":9000,"list":[{"viewer":"7","at":8}]}`), &r); err != nil {
		t.Fatal(err)
	}
	r, err := r.With(Call{8, true, 9000}, time.Unix(10, 0))
	if err != nil || len(r.List) != 2 {
		t.Fatalf("%+v, %v", r, err)
	}
	if _, err := r.With(Call{7, false, 8999}, time.Unix(10, 0)); !errors.Is(err, ErrLate) {
		t.Errorf("an undo from before that record ends with %v", err)
	}
}

func TestAFullListTakesOnlyUndos(t *testing.T) {
	var r Record
	for viewer := range plan.ViewerID(proto.MaxRevocations) {
		r.List = append(r.List, proto.Revocation{Viewer: viewer})
	}
	if _, err := r.With(Call{Viewer: proto.MaxRevocations, Revoked: true}, time.Unix(10, 0)); !errors.Is(err, ErrFull) {
		t.Errorf("one too many ends with %v", err)
	}
	if next, err := r.With(Call{Viewer: 1}, time.Unix(10, 0)); err != nil || len(next.List) != proto.MaxRevocations-1 {
		t.Errorf("an undo leaves %d: %v", len(next.List), err)
	}
}

func TestABackupOverrulesAWitnessThatIsBehindIt(t *testing.T) {
	now := time.Unix(10, 0)
	after := func(r Record, calls ...int) Record { // a negative number is an undo
		for _, n := range calls {
			now = now.Add(time.Second)
			r, _ = r.With(Call{plan.ViewerID(max(n, -n)), n > 0, r.Version}, now)
		}
		return r
	}
	witnessed := after(Record{}, 1, -1, 2, 3, 4)
	backup := after(witnessed, 1, -2, -4, 5, 6)
	restored := after(witnessed, 4, -6, 7)
	for range 2 {
		restored = restored.Join(backup, true, now)
		var listed []plan.ViewerID
		for _, r := range restored.List {
			listed = append(listed, r.Viewer)
		}
		if slices.Sort(listed); !slices.Equal(listed, []plan.ViewerID{1, 3, 4, 5, 7}) {
			t.Errorf("the revoked are %v", listed)
		}
	}
}
