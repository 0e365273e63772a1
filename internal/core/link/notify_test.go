package link

import (
	"fmt"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// publish makes a take the current one of the live feed "main", with one seq.
func (b *bench) publish(take media.Take, seq int) {
	listing := media.Listing{Take: take, Kind: media.Live, Entries: []media.Entry{{Seq: seq, Sizes: []int{1}}}}
	b.cache.listings["main"], b.cache.listings[media.ID{Feed: "main", Take: take}.String()] = listing, listing
	b.Published(b.now, "main")
}

func listed(e *ear) (all []string) {
	for _, m := range heard[*proto.Listed](e) {
		for _, entry := range m.Listing.Entries {
			all = append(all, fmt.Sprintf("%d:%d", m.Listing.Take, entry.Seq))
		}
	}
	return all
}

func TestAShortNameFollowsTheTakeAndAFullNameKeepsIt(t *testing.T) {
	b := newBench(t)
	b.cache.empty = true
	b.publish(1, 100)
	short, full := b.join(1, "main"), b.join(2, "main~000000000001")
	b.publish(1, 101)
	b.wait(troubledTick + tickEvery)
	b.publish(2, 0)
	b.wait(spreadOver + tickEvery) // far less than to the next tick
	if got := fmt.Sprint(listed(short), listed(full)); got != "[1:100 1:101 2:0] [1:100 1:101]" {
		t.Errorf("by short and by full name, phones heard of %s", got)
	}
}

func TestThePastIsThatOfTheTakeAskedFor(t *testing.T) {
	b := newBench(t)
	b.cache.empty = true
	b.publish(1, 100)
	b.publish(2, 0)
	_ = b.join(1, "main").say(&proto.Request{ID: 1, Take: 1, Seq: 50, Pieces: 1})
	if len(b.fetches) != 1 || !b.fetches[0].Stray {
		t.Error("an old take's past was fetched as if it were on air")
	}
}

func TestAViewerWhomThePlanDropsIsToldAtOnce(t *testing.T) {
	b := newBench(t)
	omitted := func(e *ear) bool { ticks := heard[*proto.Tick](e); return ticks[len(ticks)-1].Omitted }
	kept, dropped, idle := b.join(0, "main"), b.join(1, "main"), b.join(2, "")
	if omitted(dropped) {
		t.Error("a link with no plan says that its plan omits a viewer")
	}
	b.govern(3, 0)
	b.wait(troubledTick + tickEvery) // their next ticks are now a calmTick away
	told := len(idle.messages)
	b.govern(1, 0)
	if b.wait(spreadOver); omitted(kept) || !omitted(dropped) || len(idle.messages) > told {
		t.Errorf("omitted are the kept: %v, and the dropped: %v; the idle heard %v", omitted(kept), omitted(dropped), idle.messages[told:])
	}
}
