package edge

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/link"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// An edge that gets video too slowly loses its links. It then fetches nothing and would seem well, and fans would pay with a stall
// each time that it was tried again. So it fetches every camera by itself, and counts as slow until it has kept up with that.

// provenAfter is twice the time that a store may take to find that video comes slowly.
const provenAfter = 3 * plan.SegmentTime

// supply is what a worker knows of its edge's way to the origins.
type supply struct {
	slow   bool
	slowAt time.Duration
}

// reviewSupply is called every slot, and tells whether the edge counts as slow.
func (w *Worker) reviewSupply(now time.Duration) bool {
	s, store := &w.supply, w.config.Store
	_, slow := store.Trouble()
	if slow = slow || slices.ContainsFunc(w.links, func(l *link.Link) bool { return l.State(now).ShortOfSupply }); slow {
		s.slowAt = now
	}
	probes := s.slow && now < s.slowAt+provenAfter && w.orders != nil && len(w.orders.Tables) == 0
	if s.slow = slow || probes; probes {
		for _, camera := range store.Cameras() {
			for rung := range plan.Rung(len(w.config.Ladder)) {
				store.Fetch(now, camera.Ref(store.Feed(camera.Feed).End.Seq(), rung))
			}
		}
	}
	return s.slow
}
