// Package audience counts the house: who watched what during one event, and how well it played. It is pure. Times are the wall clock's.
//
// Messages are lost when an edge dies, and any controller may miss any stretch of the night. So phones send running totals (plan.Tally),
// and a Count keeps, beside its sums, the totals that it has last seen of each viewing. This holds:
//
//	A Count's sums contain each viewing exactly as far as the totals that the same Count holds for it.
//
// A tally that is lost is then made up for by the next, and one that comes twice or late adds nothing. And a controller may at any time
// replace its whole Count with another's, even one that is some seconds old, and go on from there. Sums are never merged:
// the viewings of the Count that is given up are told again to the one that is kept (Absorb).
package audience

import (
	"iter"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

const (
	// MaxFans bounds a Count's memory, in a venue that has gone for many nights without a new event.
	MaxFans = 500_000
	// The time of an event is cut into periods of firstPeriod. They are joined in pairs whenever fans have watched in more than maxPeriods.
	firstPeriod, maxPeriods = 15 * time.Second, 1440
	// Other is the key under which feeds count that no origin has named.
	Other plan.FeedKey = 0
)

// Venue names what phones tell of by number.
type Venue struct {
	Ladder plan.Ladder
	Links  map[plan.LinkID]string
	Feeds  map[plan.FeedKey]Label
}

// Label says what a row of figures is about.
type Label struct {
	Name  string `json:"name,omitempty"`
	Title string `json:"title,omitempty"`
	// Kind is camera or replay, for a feed.
	Kind string `json:"kind,omitempty"`
}

// Count is one event's. Its exported fields are all of its state, and only for an encoder to touch. It is not safe for concurrent use.
type Count struct {
	Event media.Event
	// Taken and Before are as in Progress.
	Taken, Before int64
	// Overran says that it has some of the next event.
	Overran bool
	// Full says that some fans were left out, beyond MaxFans.
	Full bool

	All      sums
	PeakAt   time.Time
	MsByKbps map[plan.Kbps]int64
	Feeds    map[plan.FeedKey]*sums
	Links    map[plan.LinkID]*sums
	// Periods is by the Unix time at which each begins.
	Periods map[int64]*sums
	Period  time.Duration

	// Fans is empty once the event is over.
	Fans      map[plan.ViewerID]*fan
	sampledAt time.Time
	watching  []*fan // nil until it has been found anew
}

// New has counted nobody.
func New(event media.Event) *Count {
	return &Count{
		Event: event, Period: firstPeriod, MsByKbps: map[plan.Kbps]int64{}, Fans: map[plan.ViewerID]*fan{},
		Feeds: map[plan.FeedKey]*sums{}, Links: map[plan.LinkID]*sums{}, Periods: map[int64]*sums{},
	}
}

// Next ends the event, and returns the Count of the one that follows. What running viewings have played so far stays behind.
func (c *Count) Next(now time.Time, event media.Event) *Count {
	next := New(event)
	next.Before = c.Taken
	for id, f := range c.Fans {
		if now.Sub(time.UnixMilli(f.HeardMs)) < time.Hour {
			f.beginEvent()
			next.Fans[id] = f
		}
	}
	c.Fans, c.watching = map[plan.ViewerID]*fan{}, nil
	return next
}

// Take counts a tally that has arrived now.
func (c *Count) Take(now time.Time, t plan.Tally, v Venue) {
	if c.take(now, t, v) {
		c.Taken++
	}
}

// TakeLate counts one that was sent in an earlier event, and has come too late for that. It is not lost, but it adds no Progress.
func (c *Count) TakeLate(now time.Time, t plan.Tally, v Venue) { c.take(now, t, v) }

// take tells whether the tally added anything, and its feeds were all known.
func (c *Count) take(now time.Time, t plan.Tally, v Venue) bool {
	c.sample(now)
	f := c.Fans[t.Viewer]
	if f == nil && len(c.Fans) >= MaxFans {
		c.Full = true
		return false
	} else if f == nil {
		f = newFan(now)
		c.Fans[t.Viewer] = f
	}
	f.hear(now)
	f.Links = f.Links[:0]
	for _, id := range t.Links {
		if name, listed := v.Links[id]; listed && !slices.Contains(f.Links, id) {
			f.Links, row(c.Links, id).Name = append(f.Links, id), name
		}
	}
	s, named, gained := f.session(t.Session), true, false
	for i, told := range t.Viewings {
		if seen := s.find(t.First, t.First+i); seen != nil {
			f.handOver(seen, t.First+i, told)
			gained = c.count(now, f, seen, told, v) || gained
			named = named && seen.Feed != Other
		}
	}
	if !f.listed {
		f.listed, c.watching = true, append(c.watching, f)
	}
	return named && gained
}

// count adds what a viewing has gained since it was last seen, and tells whether that is anything.
func (c *Count) count(now time.Time, f *fan, seen *viewing, told plan.Viewing, v Venue) bool {
	var gain sums
	for rung, ms := range told.PlayedMs[:min(len(told.PlayedMs), len(v.Ladder))] {
		if ms := f.spend(advance(&seen.PlayedMs[rung], ms)); ms > 0 {
			gain.PlayedMs, gain.Bits = gain.PlayedMs+ms, gain.Bits+ms*int64(v.Ladder[rung])
			c.MsByKbps[v.Ladder[rung]] += ms
		}
	}
	gain.WaitedMs = f.spend(advance(&seen.WaitedMs, told.WaitedMs))
	gain.StartMs = min(advance(&seen.StartMs, told.StartMs), gain.WaitedMs)
	if seen.Ended && gain.PlayedMs+gain.WaitedMs == 0 { // it may have ended in an earlier event
		return false
	}
	seen.Ended, seen.Sought, seen.CountedMs = seen.Ended || told.Ended, told.Sought, seen.CountedMs+gain.PlayedMs+gain.WaitedMs
	if label, named := v.Feeds[told.Feed]; named && (!seen.Counted || seen.Feed == told.Feed) {
		seen.Feed, row(c.Feeds, told.Feed).Label = told.Feed, label
	}
	feed := row(c.Feeds, seen.Feed)

	was, hadWait := seen.CountedWaitMs, seen.hasWait()
	seen.CountedWaitMs += gain.WaitedMs
	if !seen.Counted && !seen.HandedOver && f.mayTap() {
		seen.Counted, seen.Began, seen.Links, gain.Viewings = true, now.Unix(), slices.Clone(f.Links), 1
	}
	if seen.hasWait() && gain.Viewings+gain.WaitedMs > 0 {
		for s := range c.rows(feed, time.Unix(seen.Began, 0), seen.Links) {
			if hadWait {
				s.Waits.add(was, -1)
			}
			s.Waits.add(seen.CountedWaitMs, 1)
		}
	}
	if gain.PlayedMs > 0 {
		firstOfAll, firstOfFeed := f.watch(seen.Feed)
		c.All.Fans, feed.Fans = c.All.Fans+firstOfAll, feed.Fans+firstOfFeed
		if seen.Counted && !seen.Viewed && (!told.Sought || firstOfFeed > 0) {
			gain.Views = 1
		}
		seen.Viewed = seen.Counted
	}
	for s := range c.rows(feed, now, f.Links) {
		s.add(&gain)
	}
	return gain.PlayedMs+gain.WaitedMs+gain.Viewings > 0
}

// advance raises a running total, and returns by how much.
func advance(seen *int32, told int) int64 {
	gain := max(0, min(int64(told), math.MaxInt32)-int64(*seen))
	*seen += int32(gain)
	return gain
}

// rows yields all the sums in which something counts.
func (c *Count) rows(feed *sums, at time.Time, links []plan.LinkID) iter.Seq[*sums] {
	return func(yield func(*sums) bool) {
		more := yield(&c.All) && yield(feed) && yield(c.period(at))
		for _, id := range links {
			more = more && yield(row(c.Links, id))
		}
	}
}

func row[K comparable](rows map[K]*sums, key K) *sums {
	s := rows[key]
	if s == nil {
		s = &sums{}
		rows[key] = s
	}
	return s
}

func (c *Count) period(at time.Time) *sums { return row(c.Periods, at.Truncate(c.Period).Unix()) }

func (c *Count) joinPeriods() {
	short := c.Periods
	c.Period, c.Periods = 2*c.Period, map[int64]*sums{}
	for began, s := range short {
		c.period(time.Unix(began, 0)).add(s)
	}
}

// sample finds the peaks, once a slot.
func (c *Count) sample(now time.Time) {
	if now.Sub(c.sampledAt).Abs() < plan.Slot {
		return
	}
	if c.sampledAt = now; c.watching == nil {
		c.watching = slices.AppendSeq([]*fan{}, maps.Values(c.Fans))
	}
	c.watching = slices.DeleteFunc(c.watching, func(f *fan) bool {
		feed, watching := f.watches(now)
		if f.listed = watching; !watching {
			return true
		}
		if slices.Contains(f.Feeds, feed) {
			c.Feeds[feed].see(now)
		}
		for _, id := range f.Links {
			row(c.Links, id).see(now)
		}
		return false
	})
	watching := int64(len(c.watching))
	if watching > c.All.Peak {
		c.All.Peak, c.PeakAt = watching, now.Truncate(time.Second)
	}
	c.period(now).add(&sums{Peak: watching})
	for len(c.Periods) > maxPeriods {
		c.joinPeriods()
	}
}
