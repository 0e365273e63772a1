package cache

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/plan"
	"github.com/kestrel-fabric/kestrel/internal/segment"
	"github.com/kestrel-fabric/kestrel/internal/supply"
)

// liveEntries is how many of a live feed's newest seqs are listed.
const liveEntries = 5

// feed is what the origins have told of one feed, and what phones have asked of it.
type feed struct {
	segment.Description
	entries []supply.Announcement // sorted by seq
	origins map[string]bool       // that have described it
	asked   demand
}

func (f *feed) listing(now time.Time) segment.Listing {
	l := segment.Listing{Feed: f.Feed, Kind: f.Kind, Length: f.Length, Entries: make([]segment.Entry, len(f.entries))}
	for i, a := range f.entries {
		l.Entries[i] = segment.Entry{Seq: a.Seq, Age: now.Sub(a.Born), Sizes: a.Sizes}
	}
	return l
}

func (f *feed) search(seq int) (i int, found bool) {
	return slices.BinarySearchFunc(f.entries, seq, func(a supply.Announcement, seq int) int { return cmp.Compare(a.Seq, seq) })
}

// sorted lists the live feeds by name, and then the replays, the newest first.
func (s *store) sorted() []*feed {
	if s.order == nil {
		s.order = slices.SortedFunc(maps.Values(s.feeds), func(a, b *feed) int {
			if a.Kind == segment.Replay && b.Kind == segment.Replay && !a.Created.Equal(b.Created) {
				return b.Created.Compare(a.Created)
			}
			return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Feed, b.Feed))
		})
	}
	return s.order
}

// describe takes in an origin's description. It tells whether anything changed, and whether that origin's segments
// fit the description that now holds.
func (s *store) describe(d segment.Description, origin string) (changed, agreed bool) {
	f := s.feeds[d.Feed]
	if changed = f == nil && !d.Withdrawn || f != nil && d.Replaces(f.Description); changed {
		if f == nil || d.Withdrawn || !f.SameMedia(d) {
			s.forget(d.Feed)
			f = &feed{origins: map[string]bool{}}
		}
		if !d.Withdrawn {
			f.Description, s.feeds[d.Feed] = d, f
		}
	}
	if agreed = !d.Withdrawn && f.SameMedia(d); agreed {
		f.origins[origin] = true
	}
	return changed, agreed
}

// announce takes in a seq, and tells whether the listing gained it.
func (s *store) announce(a supply.Announcement) bool {
	f := s.feeds[a.Feed]
	if f == nil || len(a.Sizes) != len(s.ladder) {
		return false
	}
	i, found := f.search(a.Seq)
	if found {
		if a.Born.Before(f.entries[i].Born) { // the origin that told first may have come to it late
			f.entries[i].Born = a.Born
		}
		return false
	}
	f.entries = slices.Insert(f.entries, i, a)
	if f.Kind == segment.Live && len(f.entries) > liveEntries {
		f.entries = slices.Delete(f.entries, 0, 1)
		return i > 0
	}
	return true
}

// sweep follows an origin's whole list of feeds, and forgets those that no origin has any more. One origin that
// comes back empty takes nothing away.
func (s *store) sweep(origin string, has map[string]bool) (gone []string) {
	for name, f := range s.feeds {
		if !has[name] {
			if delete(f.origins, origin); len(f.origins) == 0 {
				s.forget(name)
				gone = append(gone, name)
			}
		}
	}
	return gone
}

func (s *store) forget(feed string) {
	delete(s.feeds, feed)
	s.order = nil
	for ref := range s.items {
		if ref.Feed == feed {
			s.drop(ref)
		}
	}
}

// size is a segment's announced size, or else its rung's nominal one, or 0 if there is no such rung.
func (s *store) size(ref segment.Ref) (bytes int, announced bool) {
	if ref.Rung < 0 || ref.Rung > s.ladder.Top() || ref.Seq < 0 {
		return 0, false
	}
	if f := s.feeds[ref.Feed]; f != nil {
		if i, found := f.search(ref.Seq); found {
			return f.entries[i].Sizes[ref.Rung], true
		}
	}
	return s.ladder[ref.Rung].Bytes(plan.SegmentTime), false
}
