package controller_test

import (
	"sync"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

func TestBugRevocationsThatAreMadeAtOnceAllSucceed(t *testing.T) {
	const callers = 96
	h := ownMachines.hall(t, 2, 10).open()
	confirmDrain(h, "L0", true) // the witnesses answer
	client := newOperator(h)
	var calls sync.WaitGroup
	for viewer := range plan.ViewerID(callers) {
		calls.Go(func() {
			if err := client.Revoke(t.Context(), viewer, true); err != nil {
				t.Error(err)
			}
		})
	}
	calls.Wait()
	if all, err := client.Revocations(t.Context()); len(all.List) != callers {
		t.Errorf("%d of %d stand: %v", len(all.List), callers, err)
	}
}
