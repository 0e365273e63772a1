package phone_test

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
)

// The hall fills just after a segment has been chosen. The link then has no room for it, and brings it at the new share.
func TestBugASegmentThatAFallenGrantCannotBringBeginsAgain(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "N-lab-1") {
		return
	}
	h := newHall(t, 1, live(1, 0, 0))
	h.grant = plan.Grant{Rung: 3, Base: 3, Split: []plan.Share{{Kbps: ladder[3]}}}
	h.tap("main")
	h.run(12 * time.Second)
	for h.last().Index != media.Parts-1 {
		h.run(ms)
	}
	h.grant = plan.Grant{Rung: 1, Base: 1, Split: []plan.Share{{Kbps: ladder[1]}}}
	h.links[0].kbps, h.links[0].lie = ladder[1]*3/2, says(func(m *proto.Status) { m.Ceiling = proto.CeilingAt(1) })
	if h.run(10 * time.Second); h.longestStall() > 0 {
		t.Error(h.story())
	}
}
