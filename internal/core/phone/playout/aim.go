package playout

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// Stalls put a viewer back by up to mostRaise. It is calm once it has had none for calmAfter.
const mostRaise, calmAfter = plan.SegmentTime / 2, 20 * time.Second

// Aim is how far behind the camera this viewer should be: the feed's Delay, and more while its paths are poor.
type Aim struct{ Delay, raised, calmAt time.Duration }

// Extra is what stalls have added.
func (a *Aim) Extra(now time.Duration) time.Duration {
	if now >= a.calmAt {
		return 0
	}
	return a.raised
}

// At is the aim at some time.
func (a *Aim) At(now time.Duration) time.Duration { return min(a.Delay+a.Extra(now), proto.MostBuffer) }

// furthest is the most that the aim can be.
func (a *Aim) furthest() time.Duration { return a.Delay + mostRaise }

// Raise follows a stall. That has put the viewing further back, where it stays until it is calm.
func (a *Aim) Raise(now, by time.Duration) {
	if by > 0 {
		a.raised, a.calmAt = min(a.Extra(now)+by, mostRaise), now+calmAfter
	}
}
