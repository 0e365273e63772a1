// Package audience counts the house: who watched what during one event, and how well it played. It is pure. Times are the wall clock's.
//
// Messages are lost when an edge dies, and any controller may miss any stretch of the night. So phones send running totals (plan.Tally),
// and a Count keeps, beside its sums, the totals that it has last seen of each viewing. This holds:
//
//	A Count's sums contain each viewing exactly as far as the totals that the same Count holds for it.
//
// A tally that is lost is then made up for by the next, and one that comes twice or late adds nothing. And a controller may at any time
// replace its whole Count with another's, even one that is some seconds old, and go on from there. Sums are never merged:
// the viewings of the Count that is given up are told again to the one that is kept (Absorb). For that a Count also keeps the viewings
// that phones no longer tell, until a majority of the controllers has had them (progress.go).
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
	// These are as in Progress.
	Taken, Before, Rounds int64
	Overran, Closed       bool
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

	// Fans is empty once it is Closed.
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

// Take counts a tally that has arrived now.
func (c *Count) Take(now time.Time, t plan.Tally, v Venue) {
	if c.take(now, t, v) {
		c.Taken++
	}
}

// TakeLate counts one that was sent in an earlier event, and has come too late for that. It is not lost, but it adds no Progress.
func (c *Count) TakeLate(now time.Time, t plan.Tally, v Venue) { c.take(now, t, v) }

// Retitle brings the replays' titles up to date, whether or not anybody still watches. A camera keeps the one under which it was watched.
func (c *Count) Retitle(feeds map[plan.FeedKey]Label) {
	for key, s := range c.Feeds {
		if label := feeds[key]; label.Kind == "replay" && s.Kind == label.Kind {
			s.Title = label.Title
		}
	}
}

// take tells whether the tally added anything, and its feeds were all known.
func (c *Count) take(now time.Time, t plan.Tally, v Venue) bool {
	c.sample(now)
	f := c.fan(t.Viewer, now)
	if f == nil {
		return false
	}
	f.hear(now)
	f.Links = f.Links[:0]
	for _, id := range t.Links {
		if name, listed := v.Links[id]; listed && !slices.Contains(f.Links, id) {
			f.Links, row(c.Links, id).Name = append(f.Links, id), name
		}
	}
	s, named, gained := f.session(t.Session), true, false
	s.Nameless = t.Nameless
	for i, told := range t.Viewings {
		if seen := s.find(t.First, t.First+i); seen != nil {
			if t.Nameless && f.goesOn(now, seen, told.Feed, v.Feeds[told.Feed].Kind == "camera") { // as the edge would have told it, had it known
				told.Sought, told.WaitedMs, told.StartMs = true, told.WaitedMs-told.StartMs, 0
			}
			f.handOver(seen, t.First+i, told)
			gained = c.count(now, f, seen, told, v) || gained
			named, seen.Opens = named && seen.Feed != Other, seen.Opens || !s.Heard
		}
	}
	s.Heard = true
	f.boundPast()
	if !f.listed {
		f.listed, c.watching = true, append(c.watching, f)
	}
	return named && gained
}

// fan finds or adds one. It is nil beyond MaxFans, and once the Count is Closed.
func (c *Count) fan(id plan.ViewerID, now time.Time) *fan {
	f := c.Fans[id]
	if f == nil && len(c.Fans) >= MaxFans {
		c.Full = true
	} else if f == nil && !c.Closed {
		f = newFan(now)
		c.Fans[id] = f
	}
	return f
}

// count adds what a viewing has gained since it was last seen, and tells whether that is anything.
func (c *Count) count(now time.Time, f *fan, seen *viewing, told plan.Viewing, v Venue) bool {
	if label, named := v.Feeds[told.Feed]; named && seen.Feed == Other && seen.Counted {
		row(c.Feeds, told.Feed).Label = label
		c.name(f, seen, told.Feed, v.Ladder)
	}
	var gain sums
	spend := func(i int, ms int64) int64 {
		allowed := f.spend(ms)
		seen.refuse(i, ms-allowed)
		return allowed
	}
	for rung, ms := range told.PlayedMs[:min(len(told.PlayedMs), len(v.Ladder))] {
		if ms := spend(rung, advance(&seen.PlayedMs[rung], ms)); ms > 0 {
			gain.PlayedMs, gain.Bits = gain.PlayedMs+ms, gain.Bits+ms*int64(v.Ladder[rung])
			c.MsByKbps[v.Ladder[rung]] += ms
		}
	}
	gain.WaitedMs = spend(waited, advance(&seen.WaitedMs, told.WaitedMs))
	startMs := advance(&seen.StartMs, told.StartMs)
	gain.StartMs = min(startMs, gain.WaitedMs)
	if seen.Refused != nil {
		seen.refuse(startUp, startMs-gain.StartMs)
	}
	if seen.Ended && gain.PlayedMs+gain.WaitedMs == 0 { // it may have ended in an earlier event
		return false
	}
	seen.Ended, seen.Sought, seen.CountedMs = seen.Ended || told.Ended, told.Sought, seen.CountedMs+gain.PlayedMs+gain.WaitedMs
	seen.HeardMs = max(seen.HeardMs, now.UnixMilli())
	if label, named := v.Feeds[told.Feed]; named && (!seen.Counted || seen.Feed == told.Feed) {
		seen.Feed, row(c.Feeds, told.Feed).Label = told.Feed, label
	}
	feed := row(c.Feeds, seen.Feed)

	if gain.WaitedMs > 0 {
		c.countWait(seen, -1)
		seen.CountedWaitMs += gain.WaitedMs
		c.countWait(seen, 1)
	}
	if !seen.Counted && !seen.HandedOver && f.mayTap() {
		seen.Counted, seen.Began, seen.Links, gain.Viewings = true, now.Unix(), slices.Clone(f.Links), 1
		c.countWait(seen, 1)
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

// countWait puts a viewing among the waits, or with -1 takes it out.
func (c *Count) countWait(seen *viewing, sign int64) {
	if seen.hasWait() {
		for s := range c.rows(row(c.Feeds, seen.Feed), time.Unix(seen.Began, 0), seen.Links) {
			s.Waits.add(seen.CountedWaitMs, sign)
		}
	}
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
