package audience

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// Absorb counts what another Count of the same event has seen of each viewing beyond this one, as if the phones had told it again.
// It adds no more time than the other has counted, so allowances hold, and what was played in an earlier event stays there.
// It does nothing once the event is over, when the totals are gone.
func (c *Count) Absorb(other *Count, ladder plan.Ladder) {
	if len(c.Fans) == 0 && c.All.Viewings > 0 {
		return
	}
	v := Venue{Ladder: ladder, Feeds: make(map[plan.FeedKey]Label, len(other.Feeds))}
	for key, feed := range other.Feeds {
		if key != Other {
			v.Feeds[key] = feed.Label
		}
	}
	for id, theirs := range other.Fans {
		for _, s := range theirs.Sessions {
			if !c.lacks(id, s) {
				continue
			}
			for _, link := range theirs.Links {
				row(c.Links, link).Label = row(other.Links, link).Label
			}
			if c.retell(id, theirs, s, v) {
				c.Taken++
			}
			c.watching, c.sampledAt = nil, time.Time{}
		}
	}
}

// lacks tells whether another Count's session has more than this one's. A fan with maxSessions may have had it counted and forgotten.
func (c *Count) lacks(id plan.ViewerID, theirs session) bool {
	var own session
	if f := c.Fans[id]; f == nil && len(c.Fans) >= MaxFans {
		return false
	} else if f != nil {
		if i := slices.IndexFunc(f.Sessions, func(s session) bool { return s.ID == theirs.ID }); i >= 0 {
			own = f.Sessions[i]
		} else if len(f.Sessions) == maxSessions {
			return false
		}
	}
	for i := range theirs.Viewings {
		if at := theirs.First + i - own.First; at >= len(own.Viewings) && theirs.Viewings[i].CountedMs > 0 ||
			at >= 0 && at < len(own.Viewings) && theirs.Viewings[i].isAhead(&own.Viewings[at]) {
			return true
		}
	}
	return false
}

// retell counts a session of another Count's fan. Its answer is as take's.
func (c *Count) retell(id plan.ViewerID, theirs *fan, from session, v Venue) (gained bool) {
	heard, f := time.UnixMilli(theirs.HeardMs), c.Fans[id]
	if f == nil {
		f = newFan(heard)
		c.Fans[id] = f
	}
	if theirs.HeardMs >= f.HeardMs {
		f.hear(heard)
		f.Links = slices.Clone(theirs.Links)
	}
	s, allowance := f.session(from.ID), f.TimeMs
	for i, ahead := range from.Viewings {
		if seen := s.find(from.First, from.First+i); seen != nil && ahead.isAhead(seen) {
			told := ahead.told()
			f.handOver(seen, from.First+i, told)
			seen.RunsOn = seen.RunsOn || ahead.RunsOn && !seen.Counted
			f.TimeMs = ahead.CountedMs - seen.CountedMs
			gained = c.count(heard, f, seen, told, v) && seen.Feed != Other || gained
		}
	}
	f.TimeMs = allowance
	return gained
}

// isAhead compares two Counts' knowledge of one viewing.
func (v *viewing) isAhead(of *viewing) bool {
	more := v.WaitedMs > of.WaitedMs
	for rung, ms := range v.PlayedMs {
		more = more || ms > of.PlayedMs[rung]
	}
	return more && v.CountedMs > of.CountedMs
}

// told is the last that the phone has said of it.
func (v *viewing) told() plan.Viewing {
	told := plan.Viewing{Feed: v.Feed, Sought: v.Sought, Ended: v.Ended, WaitedMs: int(v.WaitedMs), StartMs: int(v.StartMs)}
	for _, ms := range v.PlayedMs {
		told.PlayedMs = append(told.PlayedMs, int(ms))
	}
	return told
}
