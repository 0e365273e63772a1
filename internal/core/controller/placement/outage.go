package placement

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// Edges do not all recover at once from a fault of the origins or the cameras. The last to do so would seem to have a fault of its own,
// and its links would go to the first, just when that has to catch up.

// recoveryTime is ample for an edge to dial the origins again, and to find that video keeps up.
const recoveryTime = 3 * plan.SegmentTime

// outages has until when an edge is excused for hearing no origin, for lagging, and for getting video slowly. All lag while no
// camera is on the air, but one may still be slow alone.
type outages struct{ deafUntil, laggingUntil, slowUntil time.Duration }

// excuses is what is not an edge's own fault at one moment.
type excuses struct{ deaf, lagging, slow bool }

// lags tells whether an edge gets video late by a fault of its own.
func (x excuses) lags(e Edge) bool { return e.Lagging && !x.lagging || e.Slow && !x.slow }

// review takes it for a common fault if no edge hears an origin, or most lag.
func (o *outages) review(now time.Duration, edges map[plan.EdgeID]Edge) excuses {
	var alive, deaf, lagging, slow int
	for _, e := range edges {
		count(&alive, e.Alive)
		count(&deaf, e.Alive && e.Deaf)
		count(&lagging, e.Alive && e.Lagging)
		count(&slow, e.Alive && e.Slow)
	}
	if alive > 0 && deaf == alive {
		o.deafUntil = now + recoveryTime
	}
	if 2*lagging > alive {
		o.laggingUntil = now + recoveryTime
	}
	if 2*slow > alive {
		o.slowUntil = now + recoveryTime
	}
	return excuses{now < o.deafUntil, now < max(o.deafUntil, o.laggingUntil), now < max(o.deafUntil, o.slowUntil)}
}

func count(of *int, is bool) {
	if is {
		*of++
	}
}
