package stock

import (
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/link"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// Its sender leaves unused all that a guest asks for.
func TestAGuestBorrowsNothingForAConnectionThatNoLongerDownloads(t *testing.T) {
	b := newStockBench(t)
	b.Set(link.Settings{Kbps: settings.Kbps, BookPercent: 98, Shared: true, Edges: 2})
	b.download(wholeSegment(0, 0, Hints{}))
	if b.Batch(b.now).Status.NeedKbps == 0 {
		t.Error("it asks for nothing for a player that it serves")
	}
	if need := b.Batch(b.now + 2*plan.SegmentTime).Status.NeedKbps; need > 0 {
		t.Errorf("it still asks for %d kbit/s", need)
	}
}
