package cache

import (
	"cmp"
	"crypto/ed25519"
	"maps"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/plan"
	"github.com/kestrel-fabric/kestrel/internal/segment"
)

const (
	// A segment that is not held ready is dropped when nobody has asked for it for this long. Phones ask for a live
	// segment in its first seconds, while fans go on tapping a replay for a minute.
	liveIdle   = 5 * time.Second
	replayIdle = 15 * time.Second
	// relayIdle is for a segment that only other links have asked for. They ask within moments of each other.
	relayIdle = 2500 * time.Millisecond
)

// store is the cache's memory and its rules for what to hold. It does no I/O, and takes the time as an argument.
type store struct {
	ladder   plan.Ladder
	maxBytes int
	feeds    map[string]*feed
	order    []*feed // what sorted last returned; nil after a change
	items    map[segment.Ref]*item
	bytes    int // of all items; at most maxBytes
	// ready is the segments that are held whether or not anyone asks.
	ready map[segment.Ref]bool
}

type item struct {
	whole   *segment.Whole
	expires time.Time
}

func newStore(ladder plan.Ladder) *store {
	return &store{ladder: ladder, feeds: map[string]*feed{}, items: map[segment.Ref]*item{}}
}

func (s *store) idle(ref segment.Ref, forPhone bool) time.Duration {
	switch f := s.feeds[ref.Feed]; {
	case !forPhone:
		return relayIdle
	case f != nil && f.Kind == segment.Replay:
		return replayIdle
	}
	return liveIdle
}

// use returns a segment if it is here, and keeps it a while longer.
func (s *store) use(ref segment.Ref, forPhone bool, now time.Time) *segment.Whole {
	it := s.items[ref]
	if it == nil {
		return nil
	}
	if until := now.Add(s.idle(ref, forPhone)); until.After(it.expires) {
		it.expires = until
	}
	return it.whole
}

// add holds a fetched segment. To stay in bounds it drops those that would expire first, the ready ones last.
func (s *store) add(whole *segment.Whole, now time.Time) {
	ref := whole.Manifest.Ref
	f := s.feeds[ref.Feed]
	s.items[ref] = &item{whole, now.Add(s.idle(ref, f != nil && f.asked.has(ref.Rung, now)))}
	s.bytes += len(whole.Bytes)
	for s.bytes > s.maxBytes {
		s.drop(slices.MinFunc(slices.Collect(maps.Keys(s.items)), func(a, b segment.Ref) int {
			return cmp.Or(s.worth(a, ref)-s.worth(b, ref), s.items[a].expires.Compare(s.items[b].expires))
		}))
	}
}

// worth ranks segments for keeping. The newcomer outranks the rest, since those who want it are on their way.
func (s *store) worth(ref, newcomer segment.Ref) int {
	switch {
	case s.ready[ref]:
		return 2
	case ref == newcomer:
		return 1
	}
	return 0
}

func (s *store) drop(ref segment.Ref) {
	s.bytes -= len(s.items[ref].whole.Bytes)
	delete(s.items, ref)
}

// dropUnsigned drops what a key that has been retired signed. A replay's start would otherwise be held ready for hours.
func (s *store) dropUnsigned(keys []ed25519.PublicKey) {
	for ref, it := range s.items {
		if _, err := segment.Open(it.whole.Signed, keys); err != nil {
			s.drop(ref)
		}
	}
}

// tidy drops what has expired, and returns the segments to hold ready.
func (s *store) tidy(now time.Time) []segment.Ref {
	ready := s.chooseReady(now)
	for ref, it := range s.items {
		if now.After(it.expires) && !s.ready[ref] {
			s.drop(ref)
		}
	}
	return ready
}
