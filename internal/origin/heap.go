package origin

import (
	"context"
	"runtime/debug"
	"runtime/metrics"

	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
)

// spareBytes is what an origin may take beyond its windows and its replays: seqs that are being filmed, uploaded or copied, or that
// have just left a window, garbage, and the program.
const spareBytes = 448 << 20

// boundHeap has garbage collected, and pages given back, soon enough to keep the process within what the venue file allows. If the video
// alone is over that, collecting without end would not help.
func boundHeap(ctx context.Context, n *node.Node) {
	debug.SetGCPercent(25) // or the window, which is nearly all of the heap and costs nothing to scan, would count twice
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for was := 0; sleep.For(ctx, tickEvery); {
		metrics.Read(live)
		if limit := max(n.Venue().WindowMB<<20+memoryBytes+spareBytes, int(live[0].Value.Uint64())*11/10); limit != was { // setting it stops the world
			debug.SetMemoryLimit(int64(limit))
			was = limit
		}
	}
}
