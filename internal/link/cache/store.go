package cache

import (
	"cmp"
	"crypto/ed25519"
	"maps"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/link/directory"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/relay"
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
	*directory.Directory
	ladder   plan.Ladder
	maxBytes int
	asked    map[string]*demand // by feed, so that it outlasts a change of take
	items    map[media.Ref]*item
	bytes    int // of all items; at most maxBytes
	// ready is the segments that are held whether or not anyone asks.
	ready map[media.Ref]bool
}

type item struct {
	whole   *media.Whole
	expires time.Time
}

func newStore(ladder plan.Ladder) *store {
	return &store{Directory: directory.New(len(ladder)), ladder: ladder, asked: map[string]*demand{}, items: map[media.Ref]*item{}}
}

// want says what to expect of a segment: what was announced, or else its rung's nominal size. Its Bytes is 0 if there
// can be no such segment.
func (s *store) want(ref media.Ref) (_ relay.Want, announced bool) {
	if ref.Rung < 0 || ref.Rung > s.ladder.Top() || ref.Seq < 0 || s.Removed(ref.ID()) {
		return relay.Want{}, false
	}
	if t := s.Take(ref.ID()); t != nil {
		if a, found := t.Entry(ref.Seq); found {
			return relay.WantOf(a, ref.Rung), true
		}
	}
	return relay.Want{Ref: ref, Bytes: s.ladder[ref.Rung].Bytes(plan.SegmentTime)}, false
}

// fits tells whether a segment agrees with all that the origins have said.
func (s *store) fits(whole *media.Whole) bool {
	want, _ := s.want(whole.Manifest.Ref)
	return want.Fits(&whole.Manifest)
}

// dropTakes drops every segment of some takes.
func (s *store) dropTakes(ids ...media.ID) {
	for ref := range s.items {
		if slices.Contains(ids, ref.ID()) {
			s.drop(ref)
		}
	}
}

// announce takes in a seq, and tells whether the listing gained it. A segment of it may have been fetched already, for
// a phone that heard of it from another link. That stays only if it is the one announced.
func (s *store) announce(now time.Time, a media.Announcement) bool {
	gained := s.Announce(now, a)
	for rung := range plan.Rung(len(s.ladder)) {
		if it := s.items[a.Ref(a.Seq, rung)]; it != nil && !s.fits(it.whole) {
			s.drop(it.whole.Manifest.Ref)
		}
	}
	return gained
}

func (s *store) idle(ref media.Ref, forPhone bool) time.Duration {
	switch t := s.Take(ref.ID()); {
	case !forPhone:
		return relayIdle
	case t != nil && t.Kind == media.Replay:
		return replayIdle
	}
	return liveIdle
}

// use returns a segment if it is here, and keeps it a while longer.
func (s *store) use(ref media.Ref, forPhone bool, now time.Time) *media.Whole {
	it := s.items[ref]
	if it == nil {
		return nil
	}
	if until := now.Add(s.idle(ref, forPhone)); until.After(it.expires) {
		it.expires = until
	}
	return it.whole
}

// add holds a fetched segment, unless news that came during the fetch rules it out. To stay in bounds it drops those
// that would expire first, the ready ones last.
func (s *store) add(whole *media.Whole, now time.Time) bool {
	if !s.fits(whole) {
		return false
	}
	ref := whole.Manifest.Ref
	s.items[ref] = &item{whole, now.Add(s.idle(ref, s.asked[ref.Feed].has(ref.Rung, now)))}
	s.bytes += len(whole.Bytes)
	for s.bytes > s.maxBytes {
		s.drop(slices.MinFunc(slices.Collect(maps.Keys(s.items)), func(a, b media.Ref) int {
			return cmp.Or(s.worth(a, ref)-s.worth(b, ref), s.items[a].expires.Compare(s.items[b].expires))
		}))
	}
	return true
}

// worth ranks segments for keeping. The newcomer outranks the rest, since those who want it are on their way.
func (s *store) worth(ref, newcomer media.Ref) int {
	switch {
	case s.ready[ref]:
		return 2
	case ref == newcomer:
		return 1
	}
	return 0
}

func (s *store) drop(ref media.Ref) {
	s.bytes -= len(s.items[ref].whole.Bytes)
	delete(s.items, ref)
}

// dropUnsigned drops what a key that has been retired signed. A replay's start would otherwise be held ready for hours.
func (s *store) dropUnsigned(keys []ed25519.PublicKey) {
	for ref, it := range s.items {
		if _, err := media.Open(it.whole.Signed, keys); err != nil {
			s.drop(ref)
		}
	}
}

// tidy drops what has expired, and returns the segments to hold ready.
func (s *store) tidy(now time.Time) []media.Ref {
	s.dropTakes(s.Tidy(now)...)
	maps.DeleteFunc(s.asked, func(_ string, d *demand) bool { return now.Sub(slices.MaxFunc(d[:], time.Time.Compare)) > demandLife })
	ready := s.chooseReady(now)
	for ref, it := range s.items {
		if now.After(it.expires) && !s.ready[ref] {
			s.drop(ref)
		}
	}
	return ready
}
