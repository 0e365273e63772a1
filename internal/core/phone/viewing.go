package phone

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// viewing runs from one tap to the next. Its content and places change only when a checked segment is handed over.
type viewing struct {
	number  int
	name    string        // as tapped, short or full; empty while not watching
	id      media.ID      // the name, parsed
	content               // of the last segment
	changed time.Duration // when the first segment of that take came
	places  []place       // in the order in which their takes first played
	catchUp time.Duration // until when an old listing may be renewed; 0 if none has come
	played  int           // segments handed over
	ended   bool          // the links say that this was a replay's last segment
	// due is when the next segment should play: the tap, and from then on the end of the last segment.
	due     time.Duration
	firstID int // requests before it belong to earlier viewings
}

// place is how far a viewing has come in one take.
type place struct {
	take media.Take
	next int
}

// Watch starts a new viewing of a feed, by its short or full name, and returns its number. The empty name stops watching.
func (p *Phone) Watch(now time.Duration, name string) int {
	p.now = now
	p.waited += p.waiting()
	if p.fetch != nil {
		p.fetch.joiner.Abandon()
		p.fetch = nil // the Watch message cancels its requests
	}
	p.viewing = viewing{number: p.viewing.number + 1, name: name, id: media.ParseID(name), due: now, firstID: p.lastID + 1}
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
	return l.Kind != 0 && v.name != "" && l.Feed == v.name && (v.id.Take == 0 || l.Take == v.id.Take)
}

// order is a take's index in places, and their number if it has not played.
func (v *viewing) order(take media.Take) int {
	if i := slices.IndexFunc(v.places, func(p place) bool { return p.take == take }); i >= 0 {
		return i
	}
	return len(v.places)
}

// next is the lowest seq of a take that may play.
func (v *viewing) next(take media.Take) int {
	if i := v.order(take); i < len(v.places) {
		return v.places[i].next
	}
	return 0
}

// pass moves on to the segments after one that has been handed over.
func (v *viewing) pass(now time.Duration, o offer) {
	i := v.order(o.take)
	if i == len(v.places) {
		v.places = append(v.places, place{take: o.take})
	}
	if v.played == 0 || o.take != v.take {
		v.changed = now
	}
	v.content, v.places[i].next, v.played, v.ended = o.content, o.seq+1, v.played+1, false
}
