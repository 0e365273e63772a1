package audience

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

const (
	// The time of an event is cut into periods of firstPeriod. They are joined in pairs whenever fans have watched in more than maxPeriods.
	firstPeriod, maxPeriods = 15 * time.Second, 1440
	// Other is the key under which feeds count that no origin has named.
	Other plan.FeedKey = 0
)

// Count has one event's sums. Its exported fields are what is stored, and only for an encoder to touch.
type Count struct {
	Event media.Event
	// BeganMs is when the event began, by the clock of the controller that first heard of it, at HeardMs.
	BeganMs, HeardMs int64
	// FoldedMs is the time before which its peaks are final.
	FoldedMs int64
	// Closed says that the event is over, and that it has every controller's facts.
	Closed bool
	// Full says that some fans were left out, beyond MaxFans. Late says that some were merged after their time had been folded.
	// Overran says that it has some of the next event.
	Full, Late, Overran bool

	All      sums
	PeakAt   time.Time
	MsByKbps map[plan.Kbps]int64
	Feeds    map[plan.FeedKey]*sums
	Links    map[plan.LinkID]*sums
	// Periods is by the Unix time at which each begins.
	Periods map[int64]*sums
	Period  time.Duration

	// Fans is empty once it has left its Ledger. Only those of a Ledger's newest Count have more than their Feeds.
	Fans map[plan.ViewerID]*fan

	// These are the rest of a Ledger that is stored as this Count.
	Earlier       []*Count
	Rounds, Taken int64 // the second is its Changes
	Venue         Venue
	Gaps          []gap
	Starts        []int64
}

func newCount(event media.Event) *Count {
	return &Count{
		Event: event, Period: firstPeriod, MsByKbps: map[plan.Kbps]int64{}, Fans: map[plan.ViewerID]*fan{},
		Feeds: map[plan.FeedKey]*sums{}, Links: map[plan.LinkID]*sums{}, Periods: map[int64]*sums{},
	}
}

// key names its event, and orders it. It is never 0.
func (c *Count) key() int64 { return c.Event.Started.UnixMilli() }

// Ms is all the time that it has counted.
func (c *Count) Ms() int64 { return c.All.PlayedMs + c.All.WaitedMs }

// Join gives one Count for two of an event, of which either may be nil. It adds them if they are of different times, as a backup and
// what was counted since the loss are. Otherwise it chooses.
func Join(a, b *Count) *Count {
	if a == nil || b == nil {
		return cmp.Or(a, b)
	} else if b.Ms() >= a.Ms() {
		a, b = b, a
	}
	fromMs, untilMs, _ := a.extent()
	if otherFromMs, otherUntilMs, some := b.extent(); some && (otherUntilMs <= fromMs || untilMs <= otherFromMs) {
		sum := newCount(a.Event.Newer(b.Event))
		sum.Closed = a.Closed || b.Closed
		sum.addSums(a)
		sum.addSums(b)
		return sum
	}
	if a.Overran && !b.Overran && b.Ms() > a.Ms()/2 {
		return b
	}
	return a
}

// Retitle brings the replays' titles up to date. A camera keeps the one under which it was watched.
func (c *Count) Retitle(feeds map[plan.FeedKey]Label) {
	for key, s := range c.Feeds {
		if label := feeds[key]; label.Kind == "replay" && s.Kind == label.Kind {
			s.Title = label.Title
		}
	}
}

// rows yields all the sums in which something counts.
func (c *Count) rows(feed plan.FeedKey, atMs int64, links []plan.LinkID) iter.Seq[*sums] {
	return func(yield func(*sums) bool) {
		more := yield(&c.All) && yield(row(c.Feeds, feed)) && yield(c.period(atMs))
		for _, id := range links {
			more = more && yield(row(c.Links, id))
		}
	}
}

func row[K comparable, V any](rows map[K]*V, key K) *V {
	v := rows[key]
	if v == nil {
		v = new(V)
		rows[key] = v
	}
	return v
}

func (c *Count) period(atMs int64) *sums {
	return row(c.Periods, time.UnixMilli(atMs).Truncate(c.Period).Unix())
}

func (c *Count) joinPeriods(least time.Duration) {
	for len(c.Periods) > maxPeriods || c.Period < least {
		short := c.Periods
		c.Period, c.Periods = 2*c.Period, map[int64]*sums{}
		for began, s := range short {
			c.period(1000 * began).add(s)
		}
	}
}

// extent is the time in which it has counted anything.
func (c *Count) extent() (fromMs, untilMs int64, some bool) {
	if len(c.Periods) == 0 {
		return 0, 0, false
	}
	began := slices.Collect(maps.Keys(c.Periods))
	return 1000 * slices.Min(began), 1000*slices.Max(began) + c.Period.Milliseconds(), true
}

// addSums adds those of another Count, which has none of the same time.
func (c *Count) addSums(more *Count) {
	if more.All.Peak > c.All.Peak {
		c.PeakAt = more.PeakAt
	}
	c.Full, c.Late, c.Overran = c.Full || more.Full, c.Late || more.Late, c.Overran || more.Overran
	c.All.add(&more.All)
	for kbps, ms := range more.MsByKbps {
		c.MsByKbps[kbps] += ms
	}
	addRows(c.Feeds, more.Feeds)
	addRows(c.Links, more.Links)
	c.joinPeriods(more.Period)
	for began, s := range more.Periods {
		c.period(1000 * began).add(s)
	}
}

func addRows[K comparable](rows, more map[K]*sums) {
	for key, s := range more {
		own := row(rows, key)
		own.Label = cmp.Or(own.Label, s.Label)
		own.add(s)
	}
}

// add is addSums, but counts a fan of both once.
func (c *Count) add(more *Count) {
	c.addSums(more)
	for id, theirs := range more.Fans {
		if len(theirs.Feeds) > 0 {
			c.All.Fans--
		}
		for _, feed := range theirs.Feeds {
			row(c.Feeds, feed).Fans--
			c.notePlayed(id, feed)
		}
	}
}

// notePlayed takes in that a fan has had a picture of a feed, and tells whether that is its first.
func (c *Count) notePlayed(id plan.ViewerID, feed plan.FeedKey) bool {
	f := row(c.Fans, id)
	if slices.Contains(f.Feeds, feed) {
		return false
	}
	if f.Feeds = append(f.Feeds, feed); len(f.Feeds) == 1 {
		c.All.Fans++
	}
	row(c.Feeds, feed).Fans++
	return true
}
