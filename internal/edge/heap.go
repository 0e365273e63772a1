package edge

import (
	"context"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"time"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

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
func paceCollector(ctx context.Context, paths func() int) {
	const every = plan.Slot / 5
	heap := []runtimemetrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
	for percent, allocated, rate := 0, 0, 0; ; {
		runtimemetrics.Read(heap)
		live, before := max(int(heap[0].Value.Uint64()), roomyBytes/8), allocated
		allocated = int(heap[1].Value.Uint64())
		rate += ((allocated-before)*int(time.Second/every) - rate) / int(rateMemory/every)
		garbage := min((rate-usualRate)*int(garbageTime/time.Second), mostGarbageBytes)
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

// keepHugePages has the kernel put the heap in huge pages, again and again until ctx ends. A write touches a dozen objects that
// nothing has touched for a tenth of a second, and in small pages each misses the TLB too. It is done here and not at a page fault, where
// a tick would wait for it. Kernels before 6.1 refuse.
func keepHugePages(ctx context.Context, onHeap *edge) {
	const arenaBits = 36 // Go's heap grows upwards from one address, far from any other mapping
	for sleep.For(ctx, 2*plan.SegmentTime) {
		self, _ := procfs.Self()
		mappings, _ := self.ProcMaps()
		for _, m := range mappings {
			if m.Perms.Write && m.Inode == 0 && m.StartAddr>>arenaBits == uintptr(unsafe.Pointer(onHeap))>>arenaBits {
				_, _, _ = unix.Syscall(unix.SYS_MADVISE, m.StartAddr, m.EndAddr-m.StartAddr, unix.MADV_COLLAPSE)
			}
		}
	}
}
