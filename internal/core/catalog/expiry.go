package catalog

import (
	"cmp"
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
	replays, angleBytes := c.plays()
	certain, lackingBytes := c.inTouch() || c.newBounds, c.lackingBytes()
	c.newBounds = false
	over := surplus(replays, angleBytes, c.newestBounds())
	unordered := c.unordered(over, replays, angleBytes)
	for _, t := range over {
		if (!certain || unordered[t]) && lackingBytes <= 0 {
			continue
		}
		lackingBytes -= int64(t.bytes() + angleBytes[t])
		c.raise(t, media.Description{Removal: media.Expired})
	}
}

// unordered picks those of the surplus that only replays from ahead of the origins' time push out. Such replays show that the clocks have gone
// back, and if the disks were lost too, lower stamps may have been given after them. No node can tell, so both stay unless the disk is nearly full.
func (c *Catalog) unordered(over, replays []*take, angleBytes map[*take]int) map[*take]bool {
	ahead := func(t *take) bool { return t.predates && media.InstantOf(t.Created) > c.time.at(c.time.now) }
	if !slices.ContainsFunc(replays, ahead) {
		return nil
	}
	unordered := map[*take]bool{}
	for _, t := range over {
		unordered[t] = !ahead(t)
	}
	for _, t := range surplus(slices.DeleteFunc(slices.Clone(replays), ahead), angleBytes, c.newestBounds()) {
		delete(unordered, t)
	}
	return unordered
}

// lackingBytes is how far the disk is from having room for spareCuts. It is 0 until a probe has followed the last removal.
func (c *Catalog) lackingBytes() int64 {
	removing := slices.ContainsFunc(c.unwritten(), func(t *take) bool { return !isKept(t) })
	if !c.probe.done || c.probe.outdated || removing {
		return 0
	}
	return spareCuts*c.usualCutBytes() - c.probe.freeBytes
}

// surplus lists the replays for which some bounds leave no room after the newer ones, the oldest first. The newest always stays.
//
// A replay is newer than another only if all its stamps are higher. The stamps of replays that origins made while apart
// overlap, so those do not push each other out, and the bounds are exceeded until later ones do. A pending replay may
// have a higher stamp to come, so it gives way only to other pending ones, which were made beside it. And only replays
// that are whole on this disk count, so nothing saved gives way to what may never be. A replay and its angles count
// as one, and go together. Angles whose lead is not known, as when its file is damaged, push nothing out.
func surplus(replays []*take, angleBytes map[*take]int, bounds media.Bounds) (over []*take) {
	uncounted := slices.DeleteFunc(slices.Clone(replays), func(t *take) bool { return !t.whole() || t.IsAngle() })
	slices.SortFunc(replays, byOrder)
	slices.SortFunc(uncounted, func(a, b *take) int { return cmp.Compare(b.Stamps.Low, a.Stamps.Low) })
	type tally struct{ replays, bytes int }
	var all, pending tally
	for _, t := range slices.Backward(replays) {
		for ; len(uncounted) > 0 && uncounted[0].Stamps.Low > t.Stamps.High; uncounted = uncounted[1:] {
			bytes := uncounted[0].bytes() + angleBytes[uncounted[0]]
			if all = (tally{all.replays + 1, all.bytes + bytes}); uncounted[0].Claim == media.Pending {
				pending = tally{pending.replays + 1, pending.bytes + bytes}
			}
		}
		newer := all
		if t.Claim == media.Pending {
			newer = pending
		}
		if newer.replays >= bounds.Replays || newer.replays > 0 && newer.bytes+t.bytes()+angleBytes[t] > bounds.Bytes {
			over = append(over, t)
		}
	}
	slices.Reverse(over)
	return over
}
