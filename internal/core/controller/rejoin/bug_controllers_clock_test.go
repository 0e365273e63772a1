package rejoin

import (
	"slices"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
)

// The venue was once founded again, after its clocks had been put back by an hour. Now one disk of three is put back to a copy from
// before that. Every controller answers, and the other two and the links all have the newest plan, so promise 3 covers it.
func TestBugOneOldDiskNeverOutranksTheNewestPlanWhateverTheClockSaid(t *testing.T) {
	if knownbug.Fails(t, "D12") {
		return
	}
	const date, hour = 1_800_000_000_000, 3_600_000
	newest := plan.ID{Epoch: 4, Slot: 900}
	old := Replica{Name: "a", Log: Log{End: Position{Term: date + hour, Index: 30}, Term: date + hour, Plan: plan.ID{Epoch: 1, Slot: 5}}}
	kept := func(name string) Replica {
		held := Position{Term: date, Index: 6990}
		return Replica{Name: name, Log: Log{
			End: Position{Term: date, Index: 7000}, Term: date, Plan: newest, Held: map[string]Position{"a": held, "b": held, "c": held},
		}}
	}
	d := Decide(survey("abc", Links{Newest: newest, Vouching: 60, Listed: 60}, kept("b"), old, kept("c")))
	if d.Action == Resume && slices.Contains(d.From, old.Name) {
		t.Errorf("a replica that holds plan %v gives its log up for one that ends at plan %v: %+v", newest, old.Log.Plan, d)
	}
}
