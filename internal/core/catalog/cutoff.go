package catalog

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// An operator who withdraws a camera means all that it has filmed. An origin that is apart from the others may not know every take, so
// it also makes a media.Cutoff. A take escapes that only if it was begun at an origin which knew of it, so no clock decides. One that began
// later but unaware of it loses its window too, and its encoder goes on with a new take.
//
// Cutoffs are numbered upwards, and from the wall clock for those that origins make while they are apart.

// cutoffLead is how far a cutoff is numbered ahead of the clock. A take whose encoder echoes only its stamp is judged by that, and a fast
// clock may have given it. One that is begun in knowledge of the cutoff is stamped above it in any case.
const cutoffLead = 30 * time.Second

func (c *Catalog) cutOff(now time.Time, feed string) {
	stamp := max(uint64(max(1, now.Add(cutoffLead).UnixMilli())), c.highestStamp(feed))
	c.learn(now, media.Description{Feed: feed, Take: min(media.Take(stamp), media.MaxTake), Kind: media.Cutoff, Removal: media.Withdrawn})
}

// highestStamp is that of any of a camera's takes and cutoffs.
func (c *Catalog) highestStamp(feed string) uint64 {
	stamp := c.successions[feed].Stamp
	for _, t := range c.feeds[feed] {
		if stamp = max(stamp, t.Stamps.High); isCutoff(t) {
			stamp = max(stamp, uint64(t.Take))
		}
	}
	return stamp
}

// NewestCutoff is the AfterCutoff of a take that begins now.
func (c *Catalog) NewestCutoff(feed string) uint64 {
	newest := media.Take(1)
	for _, t := range c.feeds[feed] {
		if isCutoff(t) {
			newest = max(newest, t.Take)
		}
	}
	return uint64(newest)
}

// Begin is Declare for a live take that no origin has stamped. place is the stamp of its encoder's last take, which it keeps, or 0.
// age is how old its first picture may be, and it is refused if that may be from before a withdrawal.
func (c *Catalog) Begin(now time.Time, d media.Description, place uint64, age time.Duration) error {
	if c.find(d.ID()) != nil {
		return c.Declare(now, d)
	}
	for _, t := range c.feeds[d.Feed] {
		// The wall clock that numbered a cutoff may have been fast, but it is no younger than this life's knowledge of it.
		ago := max(media.InstantOf(now.Add(cutoffLead)).Sub(media.Instant(t.Take)), min(now.Sub(t.active), now.Sub(c.started)))
		if isCutoff(t) && ago < age {
			return refuse(ErrRemoved, "%s was withdrawn %v ago, and %v may have older pictures", d.Feed, ago.Round(time.Second), d.ID())
		}
	}
	d.Stamps.High, d.AfterCutoff = place, c.NewestCutoff(d.Feed)
	return c.Declare(now, d)
}

func isCutoff(t *take) bool { return t.Kind == media.Cutoff }

func (c *Catalog) covered(d media.Description) bool {
	return slices.ContainsFunc(c.feeds[d.Feed], func(t *take) bool { return t.CutsOff(d) })
}

// applyCutoffs follows the addition of a take, or of a cutoff.
func (c *Catalog) applyCutoffs(feed string) {
	for _, t := range c.feeds[feed] {
		if isKept(t) && c.covered(t.Description) {
			c.raise(t, media.Description{Removal: media.Withdrawn})
		}
	}
}
