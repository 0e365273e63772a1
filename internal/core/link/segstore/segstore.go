// Package segstore is a link's cache with no I/O: the segments that it holds, and its rules for what to fetch ahead and
// what to drop. News of the origins and the phones' demand go in, and Fetches come out. Times are on a monotonic clock.
package segstore

import (
	"cmp"
	"crypto/ed25519"
	"maps"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/link/directory"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

const (
	// TidyEvery is how often to call Tidy.
	TidyEvery = 250 * time.Millisecond
	// maxGuesses bounds the fetches of segments that no origin has announced. A phone may hear of one from another
	// link first, and may also make one up.
	maxGuesses = 64

	// A segment that is not held ready is dropped when nobody has asked for it for this long. Phones ask for a live
	// segment in its first seconds, while fans go on tapping a replay for a minute.
	liveIdle   = 5 * time.Second
	replayIdle = 15 * time.Second
	// relayIdle is for a segment that only other links have asked for. They ask within moments of each other.
	relayIdle = 2500 * time.Millisecond
)

// Store is one link's. It is not safe for concurrent use.
type Store struct {
	*directory.Directory
	MaxBytes int

	ladder plan.Ladder
	asked  map[string]*demand // by feed, so that it outlasts a change of take
	items  map[media.Ref]*item
	bytes  int // of all items; at most MaxBytes
	// ready is the segments that are held whether or not anyone asks.
	ready map[media.Ref]bool
	// fetching has the fetches under way, and tells of each whether it is a guess.
	fetching map[media.Ref]bool
	guesses  int
	begun    []media.Want // since the last call of Fetches
}

type item struct {
	whole   *media.Whole
	expires time.Time
}

// New returns an empty store.
func New(ladder plan.Ladder, maxBytes int) *Store {
	return &Store{
		Directory: directory.New(len(ladder)), MaxBytes: maxBytes, ladder: ladder,
		asked: map[string]*demand{}, items: map[media.Ref]*item{}, fetching: map[media.Ref]bool{},
	}
}

// Bytes is the length of all that is held.
func (s *Store) Bytes() int { return s.bytes }

// Holds looks for a segment without noting a demand.
func (s *Store) Holds(ref media.Ref) bool { return s.items[ref] != nil }

// Listing is what is published under a short or a full name: a live take's newest seqs, or all of a replay's so far.
// Its Kind is 0 if the name stands for nothing. The entries' Sizes must not be changed.
func (s *Store) Listing(now time.Time, name string) media.Listing {
	if t := s.Find(name); t != nil {
		return t.Listing(now, name)
	}
	return media.Listing{Feed: name}
}

// Fetch begins to fetch a segment that is not held, unless that has begun. It is false if there can be no such fetch.
func (s *Store) Fetch(ref media.Ref) bool {
	if _, ok := s.fetching[ref]; ok {
		return true
	}
	want, announced := s.want(ref)
	if s.Holds(ref) || want.Bytes == 0 || !announced && s.guesses >= maxGuesses {
		return false
	}
	if s.fetching[ref], s.begun = !announced, append(s.begun, want); !announced {
		s.guesses++
	}
	return true
}

func (s *Store) prefetch(refs ...media.Ref) {
	for _, ref := range refs {
		s.Fetch(ref)
	}
}

// Fetches lists those that have begun since the last call. The caller carries each out, and ends it with Fetched.
func (s *Store) Fetches() (begun []media.Want) {
	begun, s.begun = s.begun, nil
	return begun
}

// Fetched ends a fetch, with nil if it failed. It is false unless the segment may be served: news that came meanwhile
// may rule it out.
func (s *Store) Fetched(now time.Time, ref media.Ref, whole *media.Whole) bool {
	if s.fetching[ref] {
		s.guesses--
	}
	delete(s.fetching, ref)
	if whole == nil || !s.fits(whole) {
		return false
	}
	s.add(now, whole)
	return true
}

// Describe is the directory's, and drops the segments of a take that has been removed.
func (s *Store) Describe(now time.Time, origin string, d media.Description) (changed, fits bool) {
	if changed, fits = s.Directory.Describe(now, origin, d); changed && d.Removal != media.Kept {
		s.dropTakes(d.ID())
	}
	return changed, fits
}

// Sweep is the directory's, and drops the segments of the takes that are gone.
func (s *Store) Sweep(origin string, has map[media.ID]bool) (gone []media.ID) {
	gone = s.Directory.Sweep(origin, has)
	s.dropTakes(gone...)
	return gone
}

// want says what to expect of a segment: what was announced, or else its rung's nominal size. Its Bytes is 0 if there
// can be no such segment.
func (s *Store) want(ref media.Ref) (_ media.Want, announced bool) {
	if ref.Rung < 0 || ref.Rung > s.ladder.Top() || ref.Seq < 0 || s.Removed(ref.ID()) {
		return media.Want{}, false
	}
	if t := s.Take(ref.ID()); t != nil {
		if a, found := t.Entry(ref.Seq); found {
			return a.Want(ref.Rung), true
		}
	}
	return media.Want{Ref: ref, Bytes: s.ladder[ref.Rung].Bytes(plan.SegmentTime)}, false
}

// fits tells whether a segment agrees with all that the origins have said.
func (s *Store) fits(whole *media.Whole) bool {
	want, _ := s.want(whole.Manifest.Ref)
	return want.Fits(&whole.Manifest)
}

// dropTakes drops every segment of some takes.
func (s *Store) dropTakes(ids ...media.ID) {
	for ref := range s.items {
		if slices.Contains(ids, ref.ID()) {
			s.drop(ref)
		}
	}
}

// Announce takes in a seq, and tells whether the listing gained it. A segment of it may have been fetched already, for
// a phone that heard of it from another link. That stays only if it is the one announced.
func (s *Store) Announce(now time.Time, a media.Announcement) bool {
	gained := s.Directory.Announce(now, a)
	for rung := range plan.Rung(len(s.ladder)) {
		if it := s.items[a.Ref(a.Seq, rung)]; it != nil && !s.fits(it.whole) {
			s.drop(it.whole.Manifest.Ref)
		}
	}
	if gained {
		s.prefetch(s.wantedNow(a, now)...)
	}
	return gained
}

func (s *Store) idle(ref media.Ref, forPhone bool) time.Duration {
	switch t := s.Take(ref.ID()); {
	case !forPhone:
		return relayIdle
	case t != nil && t.Kind == media.Replay:
		return replayIdle
	}
	return liveIdle
}

// Use returns a segment if it is here, and keeps it a while longer. A phone's use is a sign of what else will be wanted.
// Any other is for another link, or for a phone that may only be out to fill the store.
func (s *Store) Use(now time.Time, ref media.Ref, forPhone bool) *media.Whole {
	if forPhone {
		s.noteDemand(ref, now)
	}
	it := s.items[ref]
	if it == nil {
		return nil
	}
	if until := now.Add(s.idle(ref, forPhone)); until.After(it.expires) {
		it.expires = until
	}
	return it.whole
}

// add holds a segment. To stay in bounds it drops those that would expire first, the ready ones last.
func (s *Store) add(now time.Time, whole *media.Whole) {
	ref := whole.Manifest.Ref
	s.items[ref] = &item{whole, now.Add(s.idle(ref, s.asked[ref.Feed].has(ref.Rung, now)))}
	s.bytes += len(whole.Bytes)
	for s.bytes > s.MaxBytes {
		s.drop(slices.MinFunc(slices.Collect(maps.Keys(s.items)), func(a, b media.Ref) int {
			return cmp.Or(s.worth(a, ref)-s.worth(b, ref), s.items[a].expires.Compare(s.items[b].expires),
				cmp.Compare(a.Feed, b.Feed), cmp.Compare(a.Take, b.Take), a.Seq-b.Seq, int(a.Rung-b.Rung))
		}))
	}
}

// worth ranks segments for keeping. The newcomer outranks the rest, since those who want it are on their way.
func (s *Store) worth(ref, newcomer media.Ref) int {
	switch {
	case s.ready[ref]:
		return 2
	case ref == newcomer:
		return 1
	}
	return 0
}

func (s *Store) drop(ref media.Ref) {
	s.bytes -= len(s.items[ref].whole.Bytes)
	delete(s.items, ref)
}

// DropUnsigned drops what a key that has been retired signed. A replay's start would otherwise be held ready for hours.
func (s *Store) DropUnsigned(keys []ed25519.PublicKey) {
	for ref, it := range s.items {
		if _, err := media.Open(it.whole.Signed, keys); err != nil {
			s.drop(ref)
		}
	}
}

// Tidy drops what has expired, and fetches what is to be held ready.
func (s *Store) Tidy(now time.Time) {
	s.dropTakes(s.Directory.Tidy(now)...)
	maps.DeleteFunc(s.asked, func(_ string, d *demand) bool { return now.Sub(slices.MaxFunc(d[:], time.Time.Compare)) > demandLife })
	ready := s.chooseReady(now)
	for ref, it := range s.items {
		if now.After(it.expires) && !s.ready[ref] {
			s.drop(ref)
		}
	}
	s.prefetch(ready...)
}
