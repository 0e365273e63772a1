package link_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// tapEachSlot has a viewer end one viewing in each slot, and returns the numbers of those whose ends the batches tell.
func (b *bench) tapEachSlot(first, taps, slots int) (ended []int) {
	for i := range slots {
		if i < taps {
			b.Tally(b.now, plan.Tally{Viewer: 7, Session: 1, First: first + i, Viewings: []plan.Viewing{{Ended: true, PlayedMs: []int{500}}, {}}})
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

	b.tapEachSlot(0, 0, 50) // by when the controllers have saved those
	b.tapEachSlot(3, 2, 4)
	b.grants = nil
	b.tapEachSlot(5, 10, 40) // the first of these end while the last plan is fresh
	b.govern(1, 0)
	if got, want := b.tapEachSlot(0, 0, 8), []int{3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14}; !slices.Equal(got, want) {
		t.Errorf("after the outage, the ends told are %v, want %v", got, want)
	}
}

func TestARepeatedTallyHasItsAgeAndAPhoneThatVanishesKeepsItsLast(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	b.wait(plan.GrantLife)
	began := b.now
	for i := range 10 {
		b.Tally(b.now, plan.Tally{Viewer: 7, Viewings: []plan.Viewing{{PlayedMs: []int{2000 * i}}}})
		b.wait(proto.TallyEvery)
		b.Link.Link.Batch(b.now)
	}
	b.now += 2 * proto.RetoldFor
	if kept := b.Link.Link.Batch(b.now).Kept; kept != proto.StretchOf(b.now, began, began+18*time.Second) {
		t.Errorf("it says that it keeps %+v", kept)
	}
	b.govern(1, 0)
	b.wait(plan.Slot)
	batch := b.Link.Link.Batch(b.now)
	if len(batch.Tallies) != 2 || batch.Kept != (proto.Stretch{}) {
		t.Fatalf("it repeats %+v, and keeps %+v", batch.Tallies, batch.Kept)
	}
	for i, playedMs := range []int{0, 18_000} {
		if got := batch.Tallies[i]; got.Viewings[0].PlayedMs[0] != playedMs || b.now-got.Age != began+time.Duration(playedMs)*time.Millisecond {
			t.Errorf("tally %d is %+v", i, got)
		}
	}
}

func TestALinkSaysWhenItHasHadNoRoomForTallies(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	b.wait(plan.GrantLife)
	if b.tapEachSlot(0, 50, 50); b.Link.Link.Batch(b.now).Dropped != (proto.Stretch{}) {
		t.Error("it has dropped some of 50 viewings")
	}
	if b.tapEachSlot(50, 50, 50); b.Link.Link.Batch(b.now).Dropped.FromAgo < 15*time.Second {
		t.Errorf("of 100 viewings, it says that it has dropped those of %+v", b.Link.Link.Batch(b.now).Dropped)
	}
}
