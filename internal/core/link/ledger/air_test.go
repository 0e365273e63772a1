package ledger

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

func TestARadiosSharesShrinkToItsTime(t *testing.T) {
	l := New(0, 0, 1_000_000)
	l.Solo = func(viewer plan.ViewerID) plan.Kbps { return []plan.Kbps{5000, 20_000}[viewer] }
	l.DeclareAir(0, 500_000)
	l.Fence(1)
	split := []plan.Share{{Kbps: 4000}}
	grants := []plan.Grant{{Viewer: 0, Split: split}, {Viewer: 1, Split: split}}
	if err := l.Accept(0, 0, plan.Plan{ID: plan.ID{Epoch: 1, Slot: 1}, Grants: grants}); err != nil || l.Share(grants[0]) != 2000 || l.Granted(0) != 4000 {
		t.Errorf("a plan for all of the time leaves a share of %d: %v", l.Share(grants[0]), err)
	}
	if l.SpendAir(200 * time.Millisecond); l.AirBudget() != 50*time.Millisecond {
		t.Errorf("%v is left", l.AirBudget())
	}
	if slot, _ := l.Turn(plan.Slot); slot.GrantedAir != 500_000 || slot.DeclaredAir != 500_000 || l.AirBudget() != 250*time.Millisecond {
		t.Errorf("the slot was %+v, and the next has %v", slot, l.AirBudget())
	}
}
