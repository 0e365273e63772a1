package admission

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// A sender that falls silent may be only cut off. It then serves its watchers until they have found the next sender, and those who waited find
// that one first. If it gave them the whole link, the two would overfill it, and the jam would hold up the other phones' dials. The invariant is:
//
//	For placeLife, the successor of a silent sender neither sends nor offers the places of the watchers who have yet to come.

// reviewTakeover follows a review of the other edges' claims. Whatever those say, the watchers who have come keep the lowest rung.
func (a *Admission) reviewTakeover(now time.Duration) {
	lapsed := a.guest.others.LapsedKbps
	if a.awaitedKbps = 0; lapsed == 0 || a.Guest() || a.Overdue(now) || now >= a.sentFrom+placeLife {
		return
	}
	// The claim may have counted all of a fan's lowest rung on this link. A stock player does not play until a plan has admitted it here.
	var come plan.Kbps
	for v := range a.Link.Viewers() {
		if s := v.Seated(); (s.playing || s.Phones == 0) && v.Watches(now) {
			come += a.Ladder[0]
		}
	}
	a.awaitedKbps = max(0, lapsed-come)
}

// elsewhereKbps is what an edge that this one does not hear may be sending on the link.
func (a *Admission) elsewhereKbps() plan.Kbps { return a.passes.awayKbps + a.awaitedKbps }
