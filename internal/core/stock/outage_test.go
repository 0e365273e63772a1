package stock

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/link/linktest"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// stoppedCamera filmed one segment, until time 0.
type stoppedCamera struct{ linktest.OneCamera }

func (stoppedCamera) Feed(string) proto.Feed {
	return proto.Feed{Take: 1, Kind: media.Live, End: media.Parts}
}

func TestBugAPlayerKeepsItsPlaceWhileItsCameraIsOff(t *testing.T) {
	b := newStockBench(t)
	b.Store = stoppedCamera{}
	b.download(wholeSegment(0, 0, Hints{}))
	for len(b.Batch(b.now).Reports) > 0 && b.now < time.Hour {
		b.now += plan.Slot
	}
	if b.now < time.Minute || b.now > 70*time.Second {
		t.Errorf("the link reports for it for %v", b.now)
	}
}
