package audience

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// Absorb counts what another Count of the same event has seen of each viewing beyond this one, as if the phones had told it again.
// It adds only time that the other has counted or that one screen could have shown, so allowances hold.
// What either has left to an earlier event belongs there.
// It does nothing once the totals are gone.
func (c *Count) Absorb(other *Count, ladder plan.Ladder) {
	if c.Closed || len(c.Fans) == 0 && c.All.Viewings > 0 {
		return
	}
	v := c.learnNames(other, ladder)
	for id, theirs := range other.Fans {
		f := c.fan(id, time.UnixMilli(theirs.HeardMs))
		if f == nil {
			continue
		}
		if f.SinceMs = min(f.SinceMs, theirs.SinceMs); theirs.HeardMs >= f.HeardMs {
			f.hear(time.UnixMilli(theirs.HeardMs))
			f.Links = append(f.Links[:0], theirs.Links...)
		}
		for i := range theirs.Sessions {
			if c.absorbSession(f, theirs, &theirs.Sessions[i], v) {
				c.Taken++
			}
		}
		c.believe(f, v)
		f.boundPast()
	}
	c.watching, c.sampledAt = nil, time.Time{}
	if !other.Overran {
		c.raisePeaks(other)
	}
}

// learnNames names the links as another Count does, and returns a Venue with that one's feeds.
func (c *Count) learnNames(other *Count, ladder plan.Ladder) Venue {
	for id, link := range other.Links {
		row(c.Links, id).Label = cmp.Or(row(c.Links, id).Label, link.Label)
	}
	v := Venue{Ladder: ladder, Feeds: make(map[plan.FeedKey]Label, len(other.Feeds))}
	for key, feed := range other.Feeds {
		if key != Other {
			v.Feeds[key] = feed.Label
		}
	}
	return v
}

// absorbSession answers as take does.
func (c *Count) absorbSession(f, theirs *fan, from *session, v Venue) (gained bool) {
	i := slices.IndexFunc(f.Sessions, func(s session) bool { return s.ID == from.ID })
	if i < 0 && len(f.Sessions) >= maxSessions { // it may have been counted and forgotten
		return false
	} else if i < 0 {
		i, f.Sessions = len(f.Sessions), append(f.Sessions, session{ID: from.ID, Heard: from.Heard, Nameless: from.Nameless})
	}
	for number, ahead := range from.all() {
		seen := f.Sessions[i].find(from.First, number)
		if seen == nil {
			continue
		}
		if c.giveBack(f, seen, ahead.before(), v.Ladder); ahead.isAhead(seen) {
			f.handOver(seen, number, ahead.told(totals{}))
			gained = c.retell(f, theirs, seen, ahead, v) && seen.Feed != Other || gained
		}
		seen.Ended = seen.Ended || ahead.Ended
	}
	return gained
}

// isAhead compares two Counts' knowledge of one viewing.
func (v *viewing) isAhead(of *viewing) bool {
	return v.CountedMs > of.CountedMs || v.totals().max(of.totals()) != of.totals() || v.Feed != Other && of.Feed == Other && of.Counted
}

// retell counts what another Count's viewing has beyond this one's.
func (c *Count) retell(f, theirs *fan, seen, ahead *viewing, v Venue) (gained bool) {
	seen.RunsOn, seen.Opens = seen.RunsOn || ahead.RunsOn && !seen.Counted, seen.Opens || ahead.Opens
	f.TimeMs, f.TapsMs = min(f.TimeMs, theirs.TimeMs), min(f.TapsMs, theirs.TapsMs)
	return c.recount(f, theirs, seen, *ahead, max(0, ahead.CountedMs-seen.CountedMs), v)
}

// believe counts as much of a fan's refused time as its credit covers.
func (c *Count) believe(f *fan, v Venue) {
	for i := range f.Sessions {
		for _, seen := range f.Sessions[i].all() {
			if seen.Refused != nil && f.creditMs() > 0 {
				c.recount(f, f, seen, *seen, f.creditMs(), v)
			}
		}
	}
}

// recount raises a viewing to another's totals, a period at a time up to when those were heard. It counts so much time at most.
func (c *Count) recount(f, theirs *fan, seen *viewing, to viewing, mostMs int64, v Venue) (gained bool) {
	teller := fan{TimeMs: mostMs, Links: theirs.Links, Feeds: f.Feeds}
	if to.Counted || to.HandedOver {
		teller.TapsMs = tapEvery.Milliseconds()
	}
	from, last := seen.believed(), seen.totals().max(to.totals())
	heardMs, stepMs := cmp.Or(to.HeardMs, theirs.HeardMs), c.Period.Milliseconds()
	seen.set(from, from)
	for steps := (min(mostMs, last.ms()-from.ms()) - 1) / stepMs; steps >= 0; steps-- {
		gained = c.count(time.UnixMilli(heardMs-steps*stepMs), &teller, seen, to.told(last.earlier(steps*stepMs, from)), v) || gained
	}
	f.Feeds, f.CountedMs = teller.Feeds, f.CountedMs+teller.CountedMs
	return gained
}

// raisePeaks takes the higher of each. Fans whom the two saw at the same time are not added up.
func (c *Count) raisePeaks(other *Count) {
	if other.All.Peak > c.All.Peak {
		c.All.Peak, c.PeakAt = other.All.Peak, other.PeakAt
	}
	for key, feed := range other.Feeds {
		if own := c.Feeds[key]; own != nil {
			own.raise(feed)
		}
	}
	for id, link := range other.Links {
		row(c.Links, id).raise(link)
	}
	for began, period := range other.Periods {
		c.period(time.Unix(began, 0)).raise(period)
	}
}
