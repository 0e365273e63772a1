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

func TestAPlayerKeepsItsPlaceWhileItsCameraIsOff(t *testing.T) {
	for _, closesAt := range []time.Duration{0, 2 * time.Minute} {
		b := newStockBench(t)
		b.Store = stoppedCamera{}
		b.download(wholeSegment(0, 0, Hints{}))
		for len(b.Batch(b.now).Reports) > 0 && b.now < time.Hour {
			if b.now += plan.Slot; b.now < closesAt {
				b.players.Standing(b.now, b.Link, 0) // as for a playlist
			}
		}
		if b.now < closesAt || b.now > closesAt+11*time.Second {
			t.Errorf("it closes at %v, and the link reports for it until %v", closesAt, b.now)
		}
	}
}
