package proto

import (
	"math"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

func init() { register[Tally]() }

// TallyEvery is the longest that a phone which is watching waits before its next Tally.
const TallyEvery = plan.SegmentTime

// RetoldFor is how long after its end a phone may tell a viewing again. It is well under the hour for which controllers remember a fan of the last event.
const RetoldFor = 15 * time.Minute

// Tally goes in the frame of a Report while the phone sends any, and so costs a radio no turn of its own. The link passes it on.
type Tally struct{ Tally plan.Tally }

func (*Tally) kind() byte      { return 11 }
func (m *Tally) code(c *coder) { tally(c, &m.Tally) }

// tally leaves out the viewer, whom the link knows from the ticket.
func tally(c *coder, t *plan.Tally) {
	upTo(c, &t.Session, math.MaxUint32)
	count(c, &t.First)
	list(c, &t.Links, plan.MaxPaths, linkID)
	list(c, &t.Viewings, plan.MaxTallied, func(c *coder, v *plan.Viewing) {
		upTo(c, &v.Feed, math.MaxUint32)
		flag(c, &v.Sought)
		flag(c, &v.Ended)
		count(c, &v.WaitedMs)
		count(c, &v.StartMs)
		list(c, &v.PlayedMs, plan.MaxRungs, count)
	})
}

// MaxLost is the most stretches of lost tallies in a Batch.
const MaxLost = 8

// Stretch is a time in which an edge got some tallies, by how long before its Batch that began and ended. The zero value is none.
type Stretch struct{ FromAgo, UntilAgo time.Duration }

// StretchOf is the one between two times, at a third. It is never none.
func StretchOf(now, from, until time.Duration) Stretch {
	return Stretch{max(now-from, time.Millisecond), max(now-until, 0)}
}

func stretch(c *coder, s *Stretch) {
	millis(c, &s.FromAgo)
	millis(c, &s.UntilAgo)
}
