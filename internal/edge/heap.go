package edge

import (
	"context"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
)

// A collection takes about 5 ms whatever the heap's size, since the heap is mostly video, which costs nothing to scan.
// So the heap may always grow to roomyBytes, and beyond that by only leastGrowthPercent.
const roomyBytes, leastGrowthPercent = 60 << 20, 12

// Where fans watch many feeds, a link fetches about as much as it sends, and would collect several times a second. So for each byte a
// second that it allocates over usualRate, as a mean over rateMemory, it may have garbageTime of it more, up to mostGarbageBytes.
const (
	usualRate, mostGarbageBytes = 12 << 20, 32 << 20
	rateMemory, garbageTime     = 10 * time.Second, 4 * time.Second
)

// What a collection does cost is to scan the paths' state. So an edge may have garbagePerPath more for each, and collects no more often for having thousands.
const garbagePerPath = 12 << 10

// paceCollector keeps the garbage collector to those limits until ctx ends.
func paceCollector(ctx context.Context, paths func() int, thrifty func() bool) {
	const every = plan.Slot / 5
	heap := []runtimemetrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
	for percent, allocated, rate := 0, 0, 0; ; {
		runtimemetrics.Read(heap)
		live, before := max(int(heap[0].Value.Uint64()), roomyBytes/8), allocated
		allocated = int(heap[1].Value.Uint64())
		rate += ((allocated-before)*int(time.Second/every) - rate) / int(rateMemory/every)
		garbage := min((rate-usualRate)*int(garbageTime/time.Second), mostGarbageBytes)
		if thrifty() { // memory is then cheaper than time
			garbage = mostGarbageBytes
		}
		garbage = max(garbage, 0) + garbagePerPath*paths()
		if next := max(leastGrowthPercent, 100*max(roomyBytes-live, garbage)/live); next != percent {
			percent = next
			debug.SetGCPercent(percent)
		}
		if !sleep.For(ctx, every) {
			return
		}
	}
}
