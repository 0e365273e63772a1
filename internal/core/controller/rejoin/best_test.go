package rejoin

import (
	"slices"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// The store was founded again after the clocks had gone back, so a disk from before that has the highest term. No link is heard.
func TestAnOldDiskDoesNotOutrankAPlanThatAMajorityHasApplied(t *testing.T) {
	old := holding("a", 5)
	old.Log.End.Term, old.Log.Term = 9000, 9000
	current := func(name string, slot uint64) Replica {
		r := holding(name, slot)
		r.Log.Committed = plan.ID{Epoch: 1, Slot: slot - 1}
		return r
	}
	if d := Decide(survey("abc", Links{}, old, current("b", 80), current("c", 90))); d.Action != Resume || !slices.Equal(d.From, []string{"c"}) || d.Loss != "" {
		t.Errorf("%+v", d)
	}
}

// The same, but only c and a witness know of the newest plan.
func TestAnOldDiskDoesNotOutrankAPlanThatAWitnessKnows(t *testing.T) {
	old := holding("a", 5)
	old.Log.End.Term, old.Log.Term = 9000, 9000
	s := survey("abc", Links{}, old, holding("b", 4), holding("c", 90))
	if s.NeedsTestimony() {
		s.Testimony = Testimony{4, map[string]plan.ID{"e": {Epoch: 1, Slot: 90}}}
	}
	if d := Decide(s); d.Action != Resume || !slices.Equal(d.From, []string{"c"}) {
		t.Errorf("%+v", d)
	}
}
