package edge_test

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/edge"
	"github.com/kestrel-fabric/kestrel/internal/core/link/linktest"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// narrowBackhaul brings its news late while anything is being fetched, until it is mended.
type narrowBackhaul struct {
	linktest.OneCamera
	now, fetchedAt, mendedAt time.Duration
}

func (*narrowBackhaul) Cameras() []proto.Camera {
	return []proto.Camera{{ID: media.ID{Feed: "main", Take: take}}}
}

func (b *narrowBackhaul) Fetch(now time.Duration, _ media.Ref) bool { b.fetchedAt = now; return true }

func (b *narrowBackhaul) Feed(string) proto.Feed {
	if b.now < min(b.fetchedAt+plan.SegmentTime, b.mendedAt) {
		return proto.Feed{EndAt: b.now - plan.SegmentTime}
	}
	return proto.Feed{EndAt: b.now}
}

func TestAnEmptiedEdgeLagsUntilItsBackhaulIsMended(t *testing.T) {
	store := &narrowBackhaul{mendedAt: time.Minute}
	w := edge.NewWorker(0, edge.Config{Edge: here, Ladder: ladder, Store: store}, edge.Settings{Topology: shared(100_000)})
	w.Obey(0, &proto.Orders{})
	for ; store.now < 2*time.Minute; store.now += plan.Slot {
		var b proto.Batch
		w.Report(store.now, &b, edge.Rosters{})
		if lags := b.Status.Lagging; store.now < store.mendedAt && !lags || store.now > store.mendedAt+10*time.Second && (lags || store.fetchedAt == store.now) {
			t.Fatalf("at %v it says %+v, and last fetched at %v", store.now, b.Status, store.fetchedAt)
		}
	}
}

// halfTime has a camera that is off the air, and a backhaul that shows itself slow only while the edge has links.
type halfTime struct {
	narrowBackhaul
	slow, onAir bool
}

func (h *halfTime) Trouble() (deaf, slow bool) { return false, h.slow }

func (h *halfTime) Feed(string) proto.Feed {
	if h.onAir {
		return proto.Feed{EndAt: h.now}
	}
	return proto.Feed{EndAt: -time.Minute}
}

func TestAnEmptiedEdgeStaysSlowUntilACameraCanShowOtherwise(t *testing.T) {
	store := &halfTime{}
	w := edge.NewWorker(0, edge.Config{Edge: here, Ladder: ladder, Store: store}, edge.Settings{Topology: shared(100_000)})
	w.Obey(0, &proto.Orders{})
	for ; store.now < 2*time.Minute; store.now += plan.Slot {
		var b proto.Batch
		store.slow, store.onAir = store.now < time.Second, store.now >= time.Minute
		if w.Report(store.now, &b, edge.Rosters{}); !store.onAir && !b.Status.Slow || store.now > 70*time.Second && b.Status.Slow {
			t.Fatalf("at %v it says %+v", store.now, b.Status)
		}
	}
}
