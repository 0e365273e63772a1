package link_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// tapEachSlot has a viewer end one viewing in each slot, and returns the numbers of those whose ends the batches tell.
func (b *bench) tapEachSlot(first, taps, slots int) (ended []int) {
	for i := range slots {
		if i < taps {
			b.Tally(plan.Tally{Viewer: 7, Session: 1, First: first + i, Viewings: []plan.Viewing{{Ended: true, PlayedMs: []int{500}}, {}}})
		}
		b.wait(plan.Slot)
		for _, t := range b.Link.Link.Batch(b.now).Tallies {
			if t.Viewings[0].Ended {
				ended = append(ended, t.First)
			}
		}
	}
	return ended
}

func TestViewingsThatEndUnheardAreToldWhenPlansReturn(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	b.govern(1, 0)
	if got := b.tapEachSlot(0, 3, 8); !slices.Equal(got, []int{0, 1, 2}) {
		t.Errorf("while plans come, the ends told are %v, want each once", got)
	}

	b.grants = nil
	b.tapEachSlot(3, 12, 40) // the first of these end while the last plan is fresh
	b.govern(1, 0)
	if got, want := b.tapEachSlot(0, 0, 8), []int{3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14}; !slices.Equal(got, want) {
		t.Errorf("after the outage, the ends told are %v, want %v", got, want)
	}

	b.grants = nil
	b.tapEachSlot(15, 1, 8)
	b.now += proto.RetoldFor
	b.tapEachSlot(0, 0, 1)
	b.govern(1, 0)
	if got := b.tapEachSlot(0, 0, 8); got != nil {
		t.Errorf("the ends %v are told when the controllers may have forgotten them", got)
	}
}

func TestAViewingOfTheLastEventIsNotRepeatedInTheNext(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	b.tapEachSlot(0, 3, 8)
	b.govern(1, 0)
	got := b.tapEachSlot(0, 0, 2) // the controllers are back a second before the origins' news
	b.origin.Relay.StartEvent(media.Event{Number: 2, Started: time.Unix(2, 0)})
	if got = append(got, b.tapEachSlot(0, 0, 8)...); got != nil {
		t.Errorf("the ends %v are told", got)
	}
}
