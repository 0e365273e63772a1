package link

import (
	"context"
	"runtime/debug"
	runtimemetrics "runtime/metrics"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
)

// A collection takes about 5 ms whatever the heap's size, since the heap is mostly video, which costs nothing to scan.
// So the heap may always grow to roomyBytes, and beyond that by only leastGrowthPercent.
const roomyBytes, leastGrowthPercent = 60 << 20, 12

// paceCollector keeps the garbage collector to those limits until ctx ends.
func paceCollector(ctx context.Context) {
	live := []runtimemetrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for percent := 0; ; {
		runtimemetrics.Read(live)
		if next := max(leastGrowthPercent, 100*roomyBytes/max(int(live[0].Value.Uint64()), roomyBytes/8)-100); next != percent {
			percent = next
			debug.SetGCPercent(percent)
		}
		if !sleep.For(ctx, plan.Slot/5) {
			return
		}
	}
}
