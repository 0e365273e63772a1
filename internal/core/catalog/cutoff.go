package catalog

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// An operator who withdraws a camera means all that it has filmed. An origin that is apart from the others may not know every take, so
// it also makes a media.Cutoff. A take's stamp is the time at which it began, so the cutoff is the time of the withdrawal.

func (c *Catalog) cutOff(now time.Time, feed string) {
	stamp := max(uint64(max(1, now.UnixMilli())), c.highestStamp(feed))
	c.learn(now, media.Description{Feed: feed, Take: min(media.Take(stamp), media.MaxTake), Kind: media.Cutoff, Removal: media.Withdrawn})
}

// highestStamp is that of any of a camera's takes and cutoffs.
func (c *Catalog) highestStamp(feed string) (stamp uint64) {
	for _, t := range c.feeds[feed] {
		if stamp = max(stamp, t.Stamps.High); isCutoff(t) {
			stamp = max(stamp, uint64(t.Take))
		}
	}
	return stamp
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
