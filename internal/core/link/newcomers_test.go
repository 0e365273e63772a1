package link_test

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// Eight times as many come as the link has room for, and the plan takes three slots to turn them away.
func TestAFloodOfNewcomersDoesNotStallAViewerWithAGrant(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	b.govern(1, 1)
	watching, tapped := b.open(0), b.now
	var newcomers []*ear
	for id := range plan.ViewerID(8 * benchKbps / ladder[0]) {
		newcomers = append(newcomers, b.open(1+id).ask(0, 0, 0))
	}
	watching.ask(0, 1, plan.Slot)
	b.wait(3 * plan.Slot)
	for _, e := range newcomers {
		e.leave()
	}
	b.wait(2 * time.Second)
	if late := watching.wait(tapped) - plan.Slot; late > media.PartTime {
		t.Errorf("its video was %v late", late)
	}
}
