package edge

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/link"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// An edge that gets video too slowly loses its links. It then fetches nothing and would seem well, and fans would pay with a stall
// each time that it was tried again. So it fetches every camera by itself, and counts as lagging until it has kept up with that.

const (
	// staleAfter is the age of the newest part at which an edge lags. On a slow backhaul the origins' news waits behind video. That shows
	// seconds before the store finds itself slow, since it does not know what it lacks.
	staleAfter = 2 * plan.Slot
	// provenAfter is twice the time that a store may take to find that video comes slowly.
	provenAfter = 3 * plan.SegmentTime
)

// supply is what a worker knows of its edge's way to the origins.
type supply struct {
	lagging bool
	// slow says that video has come slowly, and that no probe has kept up since. With no camera on the air, none can.
	slow     bool
	laggedAt time.Duration
}

// reviewSupply is called every slot.
func (w *Worker) reviewSupply(now time.Duration, status *plan.EdgeStatus) {
	s, store := &w.supply, w.config.Store
	cameras := store.Cameras()
	fresh := len(cameras) == 0 || slices.ContainsFunc(cameras, func(c proto.Camera) bool { return now < store.Feed(c.Feed).EndAt+staleAfter })
	_, slow := store.Trouble()
	if slow = slow || slices.ContainsFunc(w.links, func(l *link.Link) bool { return l.State(now).ShortOfSupply }); slow || !fresh {
		s.laggedAt = now
	}
	probes := s.lagging && now < s.laggedAt+provenAfter && w.orders != nil && len(w.orders.Tables) == 0
	s.lagging, s.slow = slow || !fresh || probes, slow || s.slow && probes
	if status.Slow, status.Lagging = status.Slow || s.slow, status.Lagging || s.lagging; probes {
		for _, camera := range cameras {
			for rung := range plan.Rung(len(w.config.Ladder)) {
				store.Fetch(now, camera.Ref(store.Feed(camera.Feed).Front(), rung))
			}
		}
	}
}
