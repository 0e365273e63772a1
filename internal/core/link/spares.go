package link

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// The controller names a drained link's spares by the places that the link still holds. Most stock players come back to be sent on for each
// segment, so once they have moved it names some that have no room for them. The link therefore keeps to the spares that it has. If it loses
// them all, it serves its players itself until they have been counted again.

// recountTime is ample for a player to ask for a segment here, for the spare to stop reporting it, and for a plan to follow.
const recountTime = 4 * plan.SegmentTime

func (l *Link) followSpares(now time.Duration, table proto.Table) {
	c := &l.control
	switch {
	case !l.draining || !table.Drain || l.outOfService(now) || l.supply.unsupplied():
		c.spares, c.recountedAt = table.Spares, 0
	case len(c.spares) > 0:
		c.spares = slices.DeleteFunc(slices.Clone(c.spares), func(id plan.LinkID) bool { return !slices.Contains(table.Spares, id) })
		c.recountedAt = now + recountTime
	case now >= c.recountedAt:
		c.spares = table.Spares
	}
}
