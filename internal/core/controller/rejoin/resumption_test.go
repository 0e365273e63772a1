package rejoin

import (
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

func TestAReturningReplicaShowsOnlyPlansThatWereCommittedAndLeftBehind(t *testing.T) {
	id := func(epoch plan.Epoch, slot uint64) plan.ID { return plan.ID{Epoch: epoch, Slot: slot} }
	resumed := Log{Plan: id(1004, 90), Resumed: Resumption{Epoch: 1004, Found: id(2, 10)}}
	for name, c := range map[string]struct {
		own, taken Log
		lost       bool
	}{
		"a copy from before an old loss": {Log{Committed: id(2, 11)}, Log{Held: map[string]Position{"a": {Term: 9}}}, false},
		"a resumption that left no note": {Log{End: Position{3, 9}, Committed: id(4, 3), HeldCommitted: map[string]Position{"a": {3, 8}}}, Log{Plan: id(6, 9), Held: map[string]Position{"a": {2, 5}}}, true},
		"an entry that was replaced":     {Log{End: Position{3, 9}, Commit: Position{3, 8}}, Log{End: Position{4, 12}, Terms: []Position{{1, 1}, {2, 2}, {4, 6}}}, true},
		"one beyond a later term's end":  {Log{End: Position{3, 9}, Commit: Position{3, 8}}, Log{End: Position{4, 7}, Terms: []Position{{1, 1}, {4, 6}}}, true},
		"one that was never committed":   {Log{End: Position{3, 9}, Commit: Position{2, 5}}, Log{End: Position{4, 12}, Terms: []Position{{1, 1}, {2, 2}, {4, 6}}}, false},
		"one that was compacted":         {Log{End: Position{3, 9}, Commit: Position{3, 8}}, Log{End: Position{4, 120}, Terms: []Position{{4, 100}}}, false},
		"an empty disk":                  {Log{}, resumed, false},
		"one that was behind":            {Log{Committed: id(2, 7)}, resumed, false},
		"one that had the same plans":    {Log{Committed: id(2, 10)}, resumed, false},
		"and had proposed another":       {Log{Committed: id(2, 10), Plan: id(2, 11)}, resumed, false},
		"one from after the resumption":  {Log{Committed: id(1004, 50)}, resumed, false},
		"one that had committed another": {Log{Committed: id(2, 11)}, resumed, true},
		"and in a later epoch":           {Log{Committed: id(5, 11)}, resumed, true},
		"before anyone has led again":    {Log{Committed: id(2, 11)}, Log{Plan: id(2, 10)}, true},
	} {
		if why := LeftBehind(Replica{Name: "a", Log: c.own}, c.taken); (why != "") != c.lost {
			t.Errorf("%s: %q", name, why)
		}
	}
}
