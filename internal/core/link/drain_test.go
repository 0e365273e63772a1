package link_test

import (
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

func (b *bench) drain(grants []plan.Grant) {
	_ = b.Control(b.now, &proto.Fence{Epoch: 1})
	_ = b.Control(b.now, &proto.Orders{ID: plan.ID{Epoch: 1, Slot: 1}, Born: b.now, Tables: []proto.Table{{Drain: true, Grants: grants}}})
}

func TestBugADrainedLinkOffersPlacesAndKeepsTheirPhonesUntilItStops(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	b.wait(ms)
	b.drain(grantsOf(1, 0))
	placed, other := b.open(0), b.open(1)
	b.wait(ms)
	if s := b.Batch(b.now).Status; !s.Draining || s.BookableKbps == 0 || placed.status().Draining || !other.status().Draining {
		t.Errorf("the plan is told %+v, a phone with a place %+v, and another %+v", s, placed.status(), other.status())
	}
	b.Stop()
	placed = b.open(0)
	if b.wait(ms); b.Batch(b.now).Status.BookableKbps > 0 || !placed.status().Draining {
		t.Errorf("once it stops, the plan is told %+v, and the phone %+v", b.Batch(b.now).Status, placed.status())
	}
}

func TestADrainedRadioThatIsFullKeepsItsTimeForThoseWithPlaces(t *testing.T) {
	t.Parallel()
	b := radioBench(t)
	b.drain(append(grantsOf(1, 0), plan.Grant{Viewer: 1, Waiting: true}))
	placed, waiting := b.open(0).ask(1, 0, 0), b.open(1).ask(1, 0, 0)
	if b.wait(2 * plan.Slot); placed.video != bytesOf(0) || waiting.video > 0 {
		t.Errorf("a phone with a place got %d bytes, and one that waits %d", placed.video, waiting.video)
	}
}
