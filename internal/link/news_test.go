package link

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// takes is a shelf whose feed "main" is live, and has had more than one take.
type takes struct {
	emptyShelf
	newest sync.Map // each name's listing, of one seq
}

func (s *takes) Listing(name string) media.Listing {
	found, _ := s.newest.Load(name)
	l, _ := found.(media.Listing)
	l.Feed = name
	return l
}

func (s *takes) publish(l *link, take media.Take, seq int) {
	listing := media.Listing{Take: take, Kind: media.Live, Entries: []media.Entry{{Seq: seq, Sizes: []int{1}}}}
	s.newest.Store("main", listing)
	s.newest.Store(media.ID{Feed: "main", Take: take}.String(), listing)
	l.published("main")
}

func withTakes(l *link) *takes {
	l.lock()
	defer l.mu.Unlock()
	s := &takes{emptyShelf: emptyShelf{fetches: new(atomic.Int32)}}
	l.supply = s
	return s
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
	onBench(t, benchNode(t), func(t *testing.T, l *link) {
		s := withTakes(l)
		s.publish(l, 1, 100)
		short, full := join(t, l, 1, "main"), join(t, l, 2, "main~000000000001")
		s.publish(l, 1, 101)
		time.Sleep(troubledTick + choresEvery)
		s.publish(l, 2, 0)
		time.Sleep(spreadOver + choresEvery) // far less than to the next tick
		if got := fmt.Sprint(listed(short), listed(full)); got != "[1:100 1:101 2:0] [1:100 1:101]" {
			t.Errorf("by short and by full name, phones heard of %s", got)
		}
	})
}

func TestThePastIsThatOfTheTakeAskedFor(t *testing.T) {
	onBench(t, benchNode(t), func(t *testing.T, l *link) {
		s := withTakes(l)
		s.publish(l, 1, 100)
		s.publish(l, 2, 0)
		_ = join(t, l, 1, "main").say(&proto.Request{ID: 1, Take: 1, Seq: 50, Pieces: 1})
		if time.Sleep(time.Millisecond); s.fetches.Load() != 0 {
			t.Error("an old take's past was fetched as if it were on air")
		}
	})
}
