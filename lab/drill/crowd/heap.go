package crowd

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-fabric/kestrel/internal/sleep"
)

// heap is memory that the process was given before the evening.
//
// Left to itself, the crowd's heap would grow by gigabytes in the first seconds, just when everybody taps. The first touch
// of a page costs more than all that is then done with its bytes, and in a virtual machine far more. A process that
// falls behind holds more segments and grows faster still. So the pages are touched beforehand, and never given back.
type heap struct{ reservedBytes int }

func reserveHeap(bytes int) heap {
	debug.SetGCPercent(-1) // which also keeps the runtime from giving pages back while it is under its limit
	slab := make([]byte, bytes)
	_ = unix.Madvise(slab, unix.MADV_HUGEPAGE) // in small pages, hundreds of phones miss the TLB at nearly every step
	for i := 0; i < len(slab); i += os.Getpagesize() {
		slab[i] = 1
	}
	runtime.GC()
	return heap{bytes}
}

// keep has garbage collected when the reserve is used up, or at 1.5 times the live heap if that is more, until ctx ends.
func (h heap) keep(ctx context.Context) {
	const runtimeBytes = 48 << 20 // its own needs count against its limit
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for limit := 0; ; {
		metrics.Read(live)
		if next := max(h.reservedBytes, int(live[0].Value.Uint64())*3/2) + runtimeBytes; next != limit {
			limit = next
			debug.SetMemoryLimit(int64(limit))
		}
		if !sleep.For(ctx, 100*time.Millisecond) {
			return
		}
	}
}
