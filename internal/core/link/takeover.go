package link

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// A sender that falls silent may be only cut off. It then serves its watchers until they have found the next sender, and those who waited find
// that one first. If it gave them the whole link, the two would overfill it, and the jam would hold up the other phones' dials. The invariant is:
//
//	For placeLife, the successor of a silent sender neither sends nor offers the places of the watchers who have yet to come.

// reviewTakeover follows a review of the other edges' claims. Whatever those say, the watchers who have come keep the lowest rung.
func (l *Link) reviewTakeover(now time.Duration) {
	c, lapsed := &l.control, l.guest.others.LapsedKbps
	if c.awaitedKbps = 0; lapsed == 0 || l.Guest() || l.overdue(now) || now >= c.sentFrom+placeLife {
		return
	}
	// The claim may have counted all of a fan's lowest rung on this link. A stock player does not play until a plan has admitted it here.
	var come plan.Kbps
	for _, v := range l.viewers {
		if (v.playing || v.phones() == 0) && v.watches(now) {
			come += l.Ladder[0]
		}
	}
	c.awaitedKbps = max(0, lapsed-come)
}

// elsewhereKbps is what an edge that this one does not hear may be sending on the link.
func (l *Link) elsewhereKbps() plan.Kbps { return l.passes.awayKbps + l.control.awaitedKbps }
