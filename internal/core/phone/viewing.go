package phone

import (
	"math"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// viewing runs from one tap to the next. Its content and next change only when a checked segment is handed over.
type viewing struct {
	number  int
	name    string               // as tapped, short or full; empty while not watching
	id      media.ID             // the name, parsed
	content                      // of the last segment
	changed time.Duration        // when the first segment of that take came
	next    map[media.Take]int   // the lowest seq of each take that may play
	dates   map[media.Take]int64 // see date
	catchUp time.Duration        // until when an old listing may be renewed; 0 if none has come
	played  int                  // segments handed over
	ended   bool                 // the replay has no more to play
	// due is when the next segment should play: the tap, and from then on the end of the last segment.
	due     time.Duration
	firstID int // requests before it belong to earlier viewings
	lead
}

// Watch starts a new viewing of a feed, by its short or full name, and returns its number. The empty name stops watching.
func (p *Phone) Watch(now time.Duration, name string) int {
	p.now = now
	p.waited += p.waiting()
	if p.fetch != nil {
		p.fetch.joiner.Abandon()
		p.fetch = nil // the Watch message cancels its requests
	}
	p.viewing = viewing{
		number: p.viewing.number + 1, name: name, id: media.ParseID(name), due: now, firstID: p.lastID + 1,
		next: map[media.Take]int{}, dates: map[media.Take]int64{},
	}
	p.weighGrants()
	p.dealOpenings()
	for _, a := range p.paths {
		a.listing = listing{}
		p.sendWatch(a)
	}
	p.Advance(now)
	return p.viewing.number
}

func (p *Phone) buffer() time.Duration { return max(0, p.viewing.due-p.now) }

// fits tells whether a listing is of the feed that was tapped.
func (v *viewing) fits(l media.Listing) bool {
	return v.name != "" && l.Feed == v.name && (l.Kind == 0 || v.id.Take == 0 || l.Take == v.id.Take)
}

func (v *viewing) kind() media.Kind {
	switch {
	case v.played == 0:
		return 0
	case v.live():
		return media.Live
	}
	return media.Replay
}

// date is the latest in any manifest of a take. A take with none yet counts as the newest, so that it is put to the test.
func (v *viewing) date(take media.Take) int64 {
	if date, ok := v.dates[take]; ok {
		return date
	}
	return math.MaxInt64
}

// noteDate takes in a manifest's date, and tells whether it is the take's first.
func (v *viewing) noteDate(take media.Take, date int64) (first bool) {
	old, known := v.dates[take]
	v.dates[take] = max(old, date)
	return !known
}

// pass moves on to the segments after one that has been handed over.
func (v *viewing) pass(now time.Duration, o offer) {
	if v.played == 0 || o.take != v.take {
		v.changed = now
	}
	v.content, v.next[o.take], v.played, v.ended = o.content, o.seq+1, v.played+1, o.seq+1 == o.length
}
