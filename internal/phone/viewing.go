package phone

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/segment"
)

// liveEntries is how many of a live feed's newest segments a phone keeps in mind.
const liveEntries = 5

// viewing runs from one tap to the next.
type viewing struct {
	number  int
	feed    string // empty while not watching
	take    segment.Take
	kind    segment.Kind
	length  int
	entries []entry       // sorted by seq
	listed  time.Duration // when the newest of them came
	next    int           // the lowest seq that may play next
	played  int           // segments handed over
	// due is when the next segment should play: the tap, and from then on the end of the last segment.
	due     time.Duration
	firstID int // requests before it belong to earlier viewings
}

type entry struct {
	id        segment.ID
	seq       int
	published time.Duration
	sizes     []int
}

// Watch starts a new viewing, and returns its number. The empty name stops watching.
func (p *Phone) Watch(now time.Duration, feed string) int {
	p.now = now
	p.waited += p.waiting()
	if p.fetch != nil {
		p.config.Free(p.fetch.joiner.Room())
		p.fetch = nil // the Watch message cancels its requests
	}
	p.viewing = viewing{number: p.viewing.number + 1, feed: feed, due: now, firstID: p.lastID + 1}
	for _, a := range p.paths {
		p.sendWatch(a)
	}
	p.Advance(now)
	return p.viewing.number
}

func (p *Phone) buffer() time.Duration { return max(0, p.viewing.due-p.now) }

func (v *viewing) ended() bool { return v.kind == segment.Replay && v.next >= v.length }

// list merges what one link knows of the feed into what the others have said.
func (v *viewing) list(now time.Duration, l segment.Listing, rungs int) {
	if l.Kind == 0 || l.Feed != v.feed || v.feed == "" {
		return
	}
	if l.Take != v.take {
		if v.kind == segment.Replay && v.played > 0 {
			return
		}
		v.take, v.entries, v.next = l.Take, nil, 0
	}
	v.kind, v.length = l.Kind, l.Length
	id := segment.ID{Feed: segment.ParseID(v.feed).Feed, Take: l.Take}
	for _, e := range l.Entries {
		i, known := slices.BinarySearchFunc(v.entries, e.Seq, func(e entry, seq int) int { return e.seq - seq })
		if !known && e.Seq >= v.next && len(e.Sizes) == rungs && slices.Min(e.Sizes) > 0 {
			if i == len(v.entries) {
				v.listed = now
			}
			v.entries = slices.Insert(v.entries, i, entry{id, e.Seq, now - e.Age, e.Sizes})
		}
	}
	if v.kind == segment.Live {
		v.entries = v.entries[max(0, len(v.entries)-liveEntries):]
	}
}

// upcoming returns the segment to fetch next, if it has been published. A live viewing starts, and goes on after a
// stall, at the second newest segment, which leaves 2 to 4 s to fetch each later one.
func (v *viewing) upcoming(now time.Duration) (entry, bool) {
	switch {
	case len(v.entries) == 0:
		return entry{}, false
	case v.kind == segment.Replay:
		return v.entries[0], v.entries[0].seq == v.next
	case now >= v.due:
		return v.entries[max(0, len(v.entries)-2)], true
	}
	return v.entries[0], true
}

// pass moves on to the segments after seq.
func (v *viewing) pass(seq int) {
	v.next = seq + 1
	v.entries = slices.DeleteFunc(v.entries, func(e entry) bool { return e.seq <= seq })
}
