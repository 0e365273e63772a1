package catalog

import "github.com/kestrel-fabric/kestrel/internal/core/media"

// An expiry is for ever, and spreads to every origin. But an origin's venue file may be old: it was down or cut off when the bounds
// were raised, or its folder is from a backup. Only another origin can tell it so. So a replay expires only if the newest bounds that
// are known leave no room for it, and one of these holds too:
//
//   - Every origin is in touch, and so has told its bounds.
//   - The operator has just given this origin newer and lower bounds, by a reload.
//
// A disk that fills meanwhile confirms no more cuts, and makes its origin unready.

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
	plays, certain := c.plays(), c.inTouch() || c.newBounds
	if c.newBounds = false; !certain {
		return
	}
	for _, p := range surplus(plays, c.newestBounds()) {
		for _, t := range p.takes {
			c.raise(t, media.Description{Removal: media.Expired})
		}
	}
}
