package link_test

import (
	"slices"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

func (b *bench) drain(grants []plan.Grant) {
	_ = b.Control(b.now, &proto.Fence{Epoch: 1})
	_ = b.Control(b.now, &proto.Orders{ID: plan.ID{Epoch: 1, Slot: 1}, Born: b.now, Tables: []proto.Table{{Drain: true, Grants: grants}}})
}

func TestADrainedLinkOffersPlacesAndKeepsTheirPhonesUntilItStops(t *testing.T) {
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

func TestADrainedLinkKeepsToItsSpareAndHasItsPlayersCountedBeforeItTakesAnother(t *testing.T) {
	t.Parallel()
	b, id := newBench(t), plan.ID{Epoch: 1, Slot: 1}
	b.wait(ms)
	b.drain(nil)
	for i, step := range []struct {
		slots      int
		told, want []plan.LinkID
	}{{1, []plan.LinkID{2}, []plan.LinkID{2}}, {30, []plan.LinkID{1, 2}, []plan.LinkID{2}}, {12, []plan.LinkID{1}, nil}, {8, []plan.LinkID{1}, []plan.LinkID{1}}} {
		for range step.slots {
			id.Slot++
			_ = b.Control(b.now, &proto.Orders{ID: id, Born: b.now, Tables: []proto.Table{{Drain: true, Spares: step.told}}})
			b.wait(plan.Slot)
		}
		if got := b.Standing(b.now, 0).Spares; !slices.Equal(got, step.want) {
			t.Errorf("step %d: told of %v, it sends players to %v", i, step.told, got)
		}
	}
}
