package fetch

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/phone/clock"
	"github.com/kestrel-fabric/kestrel/internal/core/phone/paths"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// A part that the origins have lost may still be in some link's cache, and a link that has it sends it its slack before it plays. So the
// phone need not run dry to find out. Once that time has passed it asks every path, and their silence is the answer.

// search is for the part at the playhead. Any piece that comes begins it again.
type search struct {
	cameAt  time.Duration
	askedAt time.Duration // 0 until every path has been asked
}

// NobodyHasNext tells whether the playhead's part is lost to the links too. It is in time to fetch a segment in its place, if they have room for that.
func (b *Buffer) NobodyHasNext(c *clock.Clock) bool {
	if len(b.Segments) == 0 || b.paths.Best() == paths.Down {
		return false
	}
	s, slack, roundTrip := b.Segments[0], plan.SegmentTime+rescueLead, time.Duration(0)
	for _, a := range b.paths.All {
		if a.Grade != paths.Down {
			slack, roundTrip = min(slack, a.Status.Slack), max(roundTrip, a.Status.RoundTrip)
		}
	}
	if b.search.askedAt == 0 && c.Reached(max(max(b.search.cameAt, s.Requested)+proto.MostQuiet, b.Due-slack)) {
		b.search.askedAt = c.Now
		p := &s.Parts[b.Index()]
		for _, a := range b.paths.All {
			if a.Grade != paths.Down && p.Doubted == nil {
				p.owed[a.Slot], a.Outdated = ^p.Have, true
			}
		}
	}
	return b.search.askedAt != 0 && c.Reached(b.search.askedAt+roundTrip+rescueLead)
}
