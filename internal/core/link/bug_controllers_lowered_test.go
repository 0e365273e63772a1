package link_test

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
)

// Promise 1: "no link is granted more than its declared capacity in any slot, even across failover". A link lowers what it declares
// just as the leader fails. This adds up the grants that it goes on telling its phones, as the witness does.
func TestBugALinkThatLowersItsDeclarationTellsNoGrantsAboveIt(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "D13") {
		return
	}
	b := newBench(t)
	var phones []*ear
	for id := range plan.ViewerID(4) {
		phones = append(phones, b.open(id))
		phones[id].subscribe()
	}
	b.govern(len(phones), 3)
	b.grants = nil
	b.Set(settings(benchKbps / 4))
	lowered := b.now
	b.wait(plan.Slot) // the slot in which it was lowered has both figures

	var overUntil time.Duration
	var told, declared plan.Kbps
	for b.now < lowered+2*plan.GrantLife {
		b.wait(10 * ms)
		var sum plan.Kbps
		for _, e := range phones {
			if g := e.status().Granted; g.Plan.Epoch != 0 && b.now < g.Born+plan.GrantLife {
				sum += g.Grant.On(0)
			}
		}
		if state := b.State(b.now); sum > state.DeclaredKbps {
			overUntil, told, declared = b.now, sum, state.DeclaredKbps
		}
	}
	if overUntil > 0 {
		t.Errorf("the link declares %d kbit/s, and its phones hold grants of %d on it until %v after it lowered that", declared, told, overUntil-lowered)
	}
}
