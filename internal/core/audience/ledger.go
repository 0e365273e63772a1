// Package audience counts the house: who watched what during each event, and how well it played. It is pure. Times are the wall clock's.
//
// Messages are lost when an edge dies, and any controller may miss any stretch of the night. So phones send running totals (plan.Tally),
// and a Ledger keeps only facts: the totals that a viewing had reached by some time (mark.go), and when each event began. This holds:
//
//	Every figure is a function of those facts, computed when the report is read.
//
// So a tally that is lost is made up for by the next, and one that comes twice or late adds nothing. Controllers merge their facts
// (merge.go), and it makes no difference which heard what, or when one learns of an event.
//
// A stadium's night has too many facts to keep. Those that the other controllers have had are folded into sums (fold.go).
// Reading a report is folding all the rest, in a copy.
package audience

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// MaxFans bounds a Ledger's memory, in a venue that has gone for many nights without a new event.
const MaxFans = 500_000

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

// Ledger has the events whose figures can still change. It is not safe for concurrent use.
type Ledger struct {
	counts  []*Count // in order, and never none
	rounds  int64    // see settle.go
	venue   Venue    // has only the links and feeds that phones have told of
	changes int64
	// See gaps.go. starts has when each Ledger that it has merged started empty, in order. It is 0 where that is not known.
	gaps   []gap
	starts []int64
}

// New has counted nobody, and knows only the time before the first event.
func New() *Ledger { return Open(newCount(media.Event{})) }

// Open undoes Stored.
func Open(stored *Count) *Ledger {
	l := &Ledger{
		counts: append(stored.Earlier, stored), rounds: stored.Rounds, changes: stored.Taken, gaps: stored.Gaps, starts: stored.Starts,
		venue: Venue{stored.Venue.Ladder, map[plan.LinkID]string{}, map[plan.FeedKey]Label{}},
	}
	if len(l.starts) == 0 {
		l.starts = []int64{0}
	}
	for _, c := range l.counts {
		if c.BeganMs = cmp.Or(c.BeganMs, c.key()); c.Fans == nil {
			c.Fans = map[plan.ViewerID]*fan{}
		}
	}
	for key, s := range stored.Feeds {
		l.venue.Feeds[key] = s.Label
	}
	for id, s := range stored.Links {
		l.venue.Links[id] = s.Name
	}
	maps.Copy(l.venue.Feeds, stored.Venue.Feeds)
	maps.Copy(l.venue.Links, stored.Venue.Links)
	for _, f := range stored.Fans {
		for v := range f.viewings {
			v.Told, v.Event = cmp.Or(v.Told, v.Feed), cmp.Or(v.Event, stored.key())
		}
	}
	stored.Earlier, stored.Rounds, stored.Venue, stored.Gaps, stored.Starts = nil, 0, Venue{}, nil, nil
	return l
}

// Stored is all of it, for an encoder. That is good until the next change.
func (l *Ledger) Stored() *Count {
	stored := *l.newest()
	stored.Earlier, stored.Rounds, stored.Taken, stored.Venue = l.counts[:len(l.counts)-1], l.rounds, l.changes, l.venue
	stored.Gaps, stored.Starts = l.gaps, l.starts
	return &stored
}

func (l *Ledger) newest() *Count { return l.counts[len(l.counts)-1] }

// Event is the newest.
func (l *Ledger) Event() media.Event { return l.newest().Event }

// Covers tells whether an event is no earlier than all of its own.
func (l *Ledger) Covers(event media.Event) bool {
	return !event.Started.Before(l.counts[0].Event.Started)
}

// Fans counts those of whom it has anything.
func (l *Ledger) Fans() int { return len(l.newest().Fans) }

// Changes rises whenever it gains a fact.
func (l *Ledger) Changes() int64 { return l.changes }

// Name takes in the venue's ladder, and its newest names.
func (l *Ledger) Name(v Venue) {
	l.useLadder(v.Ladder)
	for key, was := range l.venue.Feeds {
		if label, named := v.Feeds[key]; named && label != was && was.Kind != "camera" {
			l.venue.Feeds[key] = label
			l.changes++
		}
	}
}

func (l *Ledger) useLadder(ladder plan.Ladder) {
	if len(l.venue.Ladder) > 0 && !slices.Equal(l.venue.Ladder, ladder) {
		l.fold(forever) // rungs are told by their numbers
	}
	l.venue.Ladder = ladder
}

// Begin takes in when an event began, as a controller has heard at some time. A known one may have got a higher number.
func (l *Ledger) Begin(event media.Event, began, heard time.Time) {
	i, known := l.find(event.Started.UnixMilli())
	if !l.Covers(event) {
		return
	} else if !known {
		l.insert(i, newCount(event))
	}
	c := l.counts[i]
	if newer := c.Event.Newer(event); newer.Number != c.Event.Number {
		c.Event = newer
		l.changes++
	}
	if i == 0 || known && c.HeardMs <= heard.UnixMilli() {
		return
	}
	c.BeganMs, c.HeardMs = began.UnixMilli(), heard.UnixMilli()
	l.changes++
	last := l.counts[i-1]
	fromMs, untilMs, some := last.extent()
	if some && last.Event.Started.IsZero() && fromMs > c.BeganMs {
		l.restore(c)
	} else if some && untilMs-last.Period.Milliseconds() > c.BeganMs {
		last.Overran = true
	}
}

func (l *Ledger) find(key int64) (int, bool) {
	return slices.BinarySearchFunc(l.counts, key, func(c *Count, key int64) int { return cmp.Compare(c.key(), key) })
}

// insert hands the fans on if the Count is the newest.
func (l *Ledger) insert(i int, c *Count) {
	if last := l.newest(); i == len(l.counts) {
		c.Fans, last.Fans = last.Fans, c.Fans
		for id, f := range c.Fans {
			if len(f.Feeds) > 0 {
				last.Fans[id], f.Feeds = &fan{Feeds: f.Feeds}, nil
			}
		}
	}
	l.counts = slices.Insert(l.counts, i, c)
}

// restore gives an event what was folded in none. Origins with empty disks are in no event until a backup brings the last one back.
func (l *Ledger) restore(c *Count) {
	c.add(l.counts[0])
	l.counts[0] = New().newest()
	for _, f := range l.newest().Fans {
		for v := range f.viewings {
			v.Event = max(v.Event, c.key())
		}
	}
}

// Take notes a tally that a phone sent at some time.
func (l *Ledger) Take(at time.Time, t plan.Tally, v Venue) {
	f := l.fan(t.Viewer)
	if f == nil {
		return
	}
	l.useLadder(v.Ladder)
	links := make([]plan.LinkID, 0, len(t.Links))
	for _, id := range t.Links {
		if name, listed := v.Links[id]; listed && !slices.Contains(links, id) {
			links, l.venue.Links[id] = append(links, id), name
		}
	}
	slices.Sort(links)
	s := f.session(t.Session)
	s.Nameless = t.Nameless
	for i, told := range t.Viewings {
		seen := s.find(t.First, t.First+i)
		if seen == nil {
			continue
		}
		seen.Told, seen.Sought = cmp.Or(seen.Told, told.Feed), seen.Sought || told.Sought
		if label, named := v.Feeds[seen.Told]; named {
			l.venue.Feeds[seen.Told] = label
		}
		m := mark{AtMs: at.UnixMilli(), Totals: totalsOf(told), Ended: told.Ended, Links: links, Round: l.rounds}
		if t.Age > time.Minute { // nothing younger has been folded
			l.noteLate(seen, m)
		} else if seen.note(m) {
			l.changes++
		}
	}
	l.bound(t.Viewer, f)
}

// noteLate takes in a mark that its edge has kept for long.
func (l *Ledger) noteLate(v *viewing, m mark) {
	if m.AtMs < l.counts[0].BeganMs { // its event has left, and the next must not gain by it
		if folded := v.folded(); m.Totals.max(folded.Totals) != folded.Totals {
			l.noteGap(gap{m.AtMs, m.AtMs + 1, "an edge passed them on only after the report had been closed"})
		}
		v.RunsOn = v.RunsOn || v.HeardMs == 0
		v.pass(m)
	} else if v.note(m) {
		l.changes++
		if c := l.counts[l.eventAt(m.AtMs)]; m.AtMs < c.FoldedMs {
			c.Late = true
		}
	}
}

// fan finds or adds one. It is nil beyond MaxFans.
func (l *Ledger) fan(id plan.ViewerID) *fan {
	c := l.newest()
	if c.Fans[id] == nil && len(c.Fans) >= MaxFans {
		c.Full = true
		return nil
	}
	return row(c.Fans, id)
}
