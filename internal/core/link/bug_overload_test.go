package link_test

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
)

// An overloaded link's time goes on writes. One to a fan who waits takes as long as one to a fan who plays, so turning fans away frees
// next to nothing, and those who play stall too.
func TestBugAFanWhoWaitsCostsAnOverloadedLinkLittle(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "F-O") {
		return
	}
	const span = 12 * time.Second
	b := newBench(t)
	b.govern(8, 0)
	b.grants[0] = plan.Grant{Waiting: true}
	b.crawl(4*time.Second, func() {})
	e := b.open(0)
	e.subscribe()
	writes, last := 0, b.now
	b.crawl(span, func() {
		if e.heardAt > last {
			writes, last = writes+1, e.heardAt
		}
	})
	if !e.status().Granted.Grant.Waiting || !b.State(b.now).Overloaded {
		t.Skip("the fan is not waiting at an overloaded link") // which fails the mark
	}
	if most := int(span / plan.SegmentTime); writes > most {
		t.Errorf("a fan who waits was written to %d times in %v, and once a segment would be %d", writes, span, most)
	}
}
