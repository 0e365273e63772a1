package origin

import (
	"context"
	"runtime/debug"
	"runtime/metrics"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
)

// spareBytes is what an origin may take beyond its windows and its replays: seqs that are being filmed, uploaded or copied, or that
// have just left a window, garbage, and the program.
const spareBytes = 448 << 20

// garbageBytes may gather between two collections, or a twentieth of the heap if that is more. The heap is nearly all video, which costs nothing to scan.
const garbageBytes = 48 << 20

// boundHeap has garbage collected, and pages given back, soon enough to keep the process within what the venue file allows. If the video
// alone is over that, collecting without end would not help.
func boundHeap(ctx context.Context, n *node.Node) {
	sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for was := [2]int{}; sleep.For(ctx, plan.Slot); {
		metrics.Read(sample)
		live := int(sample[0].Value.Uint64())
		percent := min(max(garbageBytes/max(live/100, 1), 5), 100)
		limit := max(n.Venue().WindowMB<<20+memoryBytes+spareBytes, live*11/10+spareBytes/2)
		if now := [2]int{percent, limit}; now != was { // setting either stops the world
			debug.SetGCPercent(percent)
			debug.SetMemoryLimit(int64(limit))
			was = now
		}
	}
}
