package catalog

import (
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// An expiry is for ever, and spreads to every origin. But an origin's venue file may be old: it was down or cut off when the bounds
// were raised, or its folder is from a backup. Only another origin can tell it so. So a replay expires only if the newest bounds that
// are known leave no room for it, and one of these holds too:
//
//   - Every origin is in touch, and so has told its bounds.
//   - The operator has just given this origin newer and lower bounds, by a reload.
//   - The disk is nearly full. Then only the oldest go, as far as that makes room.

// spareCuts is how many usual cuts an origin keeps room for: a cut of the whole default window, which is two, and then the one
// without which it is not ready.
const spareCuts = 3

// Bounds are the limits on whole replays.
func (l Limits) Bounds() media.Bounds {
	return media.Bounds{SetAt: l.BoundsSetAt, Replays: l.Replays, Bytes: l.ReplayBytes}
}

// Bounded takes in a peer's bounds, which come before all its other news and whenever they change.
func (c *Catalog) Bounded(from int, b media.Bounds) { c.peers[from].bounds = b }

func (c *Catalog) newestBounds() media.Bounds {
	newest := c.config.Limits.Bounds()
	for _, p := range c.peers {
		newest = newest.Newer(p.bounds)
	}
	return newest
}

func (c *Catalog) expire() {
	plays := c.plays()
	certain, lackingBytes := c.inTouch() || c.newBounds, c.lackingBytes()
	c.newBounds = false
	for _, p := range surplus(plays, c.newestBounds()) {
		if !certain && lackingBytes <= 0 {
			return
		}
		lackingBytes -= int64(p.bytes)
		for _, t := range p.takes {
			c.raise(t, media.Description{Removal: media.Expired})
		}
	}
}

// lackingBytes is how far the disk is from having room for spareCuts. It is 0 until a probe has followed the last removal.
func (c *Catalog) lackingBytes() int64 {
	removing := slices.ContainsFunc(c.unwritten(), func(t *take) bool { return !isKept(t) })
	if !c.probe.done || c.probe.outdated || removing {
		return 0
	}
	return spareCuts*c.usualCutBytes() - c.probe.freeBytes
}
