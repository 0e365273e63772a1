package audience

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// A viewing can run on from one event into the next. It is divided at the highest totals that any controller heard in the first.
// That event's Count rises to them as it absorbs the others, and the next one's gives back what it has counted below them.
// So each moment ends up in one event, in whatever order the Counts meet.

// Next ends the event, and returns the Count of the one that follows. What running viewings have played so far stays behind.
func (c *Count) Next(now time.Time, event media.Event) *Count {
	next := New(event)
	next.Before, next.Rounds = c.Taken, c.Rounds
	for id, f := range c.Fans {
		if now.Sub(time.UnixMilli(f.HeardMs)) < time.Hour || f.HeardMs > event.Started.UnixMilli() {
			next.Fans[id] = f.next()
		}
	}
	c.watching = nil
	return next
}

// Follow takes in what the Count of the event before has gained since it ended. That one learns for how long its fans have been known.
func (c *Count) Follow(now time.Time, last *Count, ladder plan.Ladder) {
	for id, f := range last.Fans {
		if later := c.Fans[id]; later != nil && later.SinceMs < f.SinceMs {
			f.SinceMs = later.SinceMs
			last.believe(f, Venue{Ladder: ladder})
		}
	}
	c.Absorb(last.Next(now, c.Event), ladder)
}

// Overrun directly follows Next, if so many tallies have come since the next event began. By the clock, it moves their part of each viewing
// there. Their fans, views and peaks stay here too, so any other Count is the better.
func (c *Count) Overrun(next *Count, since time.Time, tallies int64, ladder plan.Ladder) {
	c.Taken, c.Overran = max(0, c.Taken-2*tallies), true // each counts against it as much as one that was missed
	next.Before = c.Taken
	v := next.learnNames(c, ladder)
	lastMs := since.Add(-proto.TallyEvery).UnixMilli() // by when every phone had sent its last tally of the event
	for id, f := range next.Fans {
		old := c.Fans[id]
		f.SinceMs = min(f.SinceMs, lastMs)
		for i := range old.Sessions {
			for number, stray := range old.Sessions[i].all() {
				if stray.HeardMs <= since.UnixMilli() {
					continue
				}
				ahead, seen := *stray, f.Sessions[i].find(0, number)
				end, believed := stray.totals().earlier(stray.HeardMs-lastMs, stray.before()), stray.believed()
				c.uncount(old, stray, end, believed, time.UnixMilli(stray.HeardMs), ladder)
				stray.set(end, believed.min(end))
				seen.set(end, end)
				stray.HeardMs, seen.Before, seen.RunsOn = lastMs, &end, end.ms() > 0
				ahead.CountedMs, ahead.Opens = ahead.CountedMs-stray.CountedMs, true
				next.retell(f, old, seen, &ahead, v)
			}
		}
	}
	maps.DeleteFunc(c.Periods, func(began int64, _ *sums) bool { return began > since.Unix() })
}

// giveBack takes in that a viewing belongs to earlier events up to some totals.
func (c *Count) giveBack(f *fan, seen *viewing, before totals, ladder plan.Ladder) {
	if before = before.max(seen.before()); before == seen.before() {
		return
	}
	believed, raised := seen.believed(), before
	if seen.CountedMs > 0 { // its first tally here has brought too much
		c.uncount(f, seen, seen.before(), believed.min(before), time.UnixMilli(cmp.Or(1000*seen.Began, f.HeardMs)), ladder)
	}
	c.countWait(seen, -1)
	seen.Before, seen.RunsOn = &raised, true
	c.countWait(seen, 1)
	seen.set(seen.totals().max(before), believed.max(before))
}

// uncount takes a viewing's time between two totals out of the sums. It was counted at a given time.
func (c *Count) uncount(f *fan, seen *viewing, from, to totals, at time.Time, ladder plan.Ladder) {
	remove := func(i int) int64 {
		ms := min(int64(max(0, to[i]-from[i])), seen.CountedMs)
		seen.CountedMs, f.CountedMs = seen.CountedMs-ms, f.CountedMs-ms
		return ms
	}
	var loss sums
	for rung, kbps := range ladder {
		if ms := remove(rung); ms > 0 {
			loss.PlayedMs, loss.Bits = loss.PlayedMs+ms, loss.Bits+ms*int64(kbps)
			c.MsByKbps[kbps] = max(0, c.MsByKbps[kbps]-ms)
		}
	}
	loss.WaitedMs = remove(waited)
	loss.StartMs = min(int64(max(0, to[startUp]-from[startUp])), loss.WaitedMs)
	for s := range c.rows(row(c.Feeds, seen.Feed), at, seen.Links) {
		s.remove(&loss)
	}
	c.countWait(seen, -1)
	seen.CountedWaitMs = max(0, seen.CountedWaitMs-loss.WaitedMs)
	c.countWait(seen, 1)
}

// next is the fan as a new event takes it over.
func (f *fan) next() *fan {
	next := &fan{SinceMs: f.HeardMs, HeardMs: f.HeardMs, TimeMs: f.TimeMs, TapsMs: f.TapsMs, Sessions: slices.Clone(f.Sessions)}
	for i, s := range f.Sessions {
		next.Sessions[i] = s.next()
	}
	return next
}
