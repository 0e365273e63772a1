package link_test

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/edge/edgetest"
	"github.com/kestrel-fabric/kestrel/internal/core/link"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

func TestASenderThatRestartsWithNoPlansStillLeavesRoomForThoseWhoLeft(t *testing.T) {
	t.Parallel()
	b, _, camera := partedBench(t, false)
	gone := goBeyond(camera)
	holders, shared := b.Passes(), settings(benchKbps)
	shared.Shared, shared.Edges = true, 3
	b.Link = edgetest.New(b.now, link.Config{Ladder: ladder, Store: b.origin.Relay}, shared)
	b.Set(shared)
	b.RestorePasses(b.now, holders)
	var replay []*ear
	for id := range plan.ViewerID(30) {
		replay = append(replay, b.open(100+id))
	}
	b.tapFor(time.Minute, replay)
	if sent, away := plan.RateOf(videoOf(replay), time.Minute), ladder[0]*plan.Kbps(len(gone)); len(gone) < 10 || sent == 0 || sent+away > benchKbps {
		t.Errorf("%d fans take %v elsewhere, and it sends %v", len(gone), away, sent)
	}
}
