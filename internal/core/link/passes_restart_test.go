package link_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/edge/edgetest"
	"github.com/kestrel-fabric/kestrel/internal/core/link"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
)

func TestASenderThatRestartsWithNoPlansStillLeavesRoomForThoseWhoLeft(t *testing.T) {
	t.Parallel()
	restartBesidePartition(t, true)
}

func TestASenderThatLosesItsDiskWithNoPlansStillLeavesRoomForThoseWhoLeft(t *testing.T) {
	t.Parallel()
	if !knownbug.Fails(t, "N-link-18", "elsewhere, and it sends") {
		restartBesidePartition(t, false)
	}
}

// It has its passes from the disk before it has a list of cameras.
func TestAPhoneMayHangUpBeforeARestartedSenderHasHeardAnOrigin(t *testing.T) {
	t.Parallel()
	b := oneOfThree(t)
	b.RestorePasses(b.now, []plan.ViewerID{1, 2})
	b.now += ms
	if b.open(1).tap("main", 0).leave(); !slices.Equal(b.Passes(), []plan.ViewerID{2}) {
		t.Errorf("the passes are %v", b.Passes())
	}
}

func restartBesidePartition(t *testing.T, withDisk bool) {
	b, _, camera := partedBench(t, false)
	gone := goBeyond(camera)
	holders, shared := b.Passes(), settings(benchKbps)
	shared.Shared, shared.Edges = true, 3
	b.Link = edgetest.New(b.now, link.Config{Ladder: ladder, Store: b.origin.Relay}, shared)
	b.Set(shared)
	if withDisk {
		b.RestorePasses(b.now, holders)
	}
	var replay []*ear
	for id := range plan.ViewerID(30) {
		replay = append(replay, b.open(100+id))
	}
	b.tapFor(time.Minute, replay)
	if sent, away := plan.RateOf(videoOf(replay), time.Minute), ladder[0]*plan.Kbps(len(gone)); len(gone) < 10 || sent == 0 || sent+away > benchKbps {
		t.Errorf("%d fans take %v elsewhere, and it sends %v", len(gone), away, sent)
	}
}
