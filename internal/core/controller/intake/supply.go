package intake

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// A link that gets no video is better left out of the plan, unless most links get none. Then the origins are at fault, the rest have
// no room for everybody, and fans would lose the replays that play from the links' caches.
const (
	// unsuppliedFor lets the word of the other links come in, if the fault is common.
	unsuppliedFor = 2 * plan.Slot
	// commonFor lets all links recover from a common fault, which takes some longer than others.
	commonFor = 3 * plan.SegmentTime
)

// noteSupply is for a link's new word, before that replaces the last.
func (in *Intake) noteSupply(now time.Duration, link, last *Link) {
	link.suppliedAt = last.suppliedAt
	if !link.Unsupplied || !last.Unsupplied {
		link.suppliedAt = link.Sent
		return
	}
	lead := 0 // of the unsupplied links over those that could take their fans
	for _, l := range in.links {
		if l.Alive(now) && l.Unsupplied {
			lead++
		} else if l.Alive(now) && !l.Draining {
			lead--
		}
	}
	if lead > 0 {
		in.commonUntil = now + commonFor
	}
}

// SetAside tells whether to drain a link for want of supply.
func (in *Intake) SetAside(now time.Duration, id plan.LinkID) bool {
	l := in.link(id)
	return l != nil && l.Unsupplied && l.Sent >= l.suppliedAt+unsuppliedFor && now >= in.commonUntil
}
