package edge

import (
	"context"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
)

// A write touches a dozen objects that nothing has touched for a tenth of a second, and in small pages each misses the TLB too. That is
// a twelfth of an edge's time. But a virtual machine takes 8 ms or more to provide a huge page, which no tick should wait for.

const (
	// hugePagesFrom is the load at which they are worth the memory that they waste.
	hugePagesFrom plan.Kbps = 1_000_000
	// hugeHeapBytes is more than the heap of an edge with 10,000 viewers. It takes addresses, and no memory.
	hugeHeapBytes, hugePageBytes = 1 << 30, 2 << 20
	// readyBytes is what the heap may grow by in half a second, as a crowd arrives.
	readyBytes = 32 << 20
)

// hasAddressesToSpare tells whether the process may map that heap, and as much again for the rest. Go ends one whose own mapping is refused,
// as it is under ulimit -v or -d, with strict overcommit, or on a machine that has less memory.
func hasAddressesToSpare() bool {
	room, err := unix.Mmap(-1, 0, 2*hugeHeapBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	return err == nil && unix.Munmap(room) == nil
}

// useHugePages has the heap grow into them, if they are worth it for some load.
func useHugePages(ctx context.Context, load plan.Kbps) {
	if load >= hugePagesFrom && hasAddressesToSpare() {
		go provideHugePages(ctx, adviseHugePages())
	}
}

// adviseHugePages returns the addresses that the heap will grow into, from the lowest. Go maps its heap piece by piece, and advice holds
// only for what is mapped. So this makes one large object that it never touches, advises that, and frees it for all that follow.
func adviseHugePages() (start uintptr) {
	var room strings.Builder // which, unlike make, does not clear it
	room.Grow(hugeHeapBytes)
	room.WriteByte(0)
	start = uintptr(unsafe.Pointer(unsafe.StringData(room.String())))
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, hugeHeapBytes, unix.MADV_HUGEPAGE) // a kernel may have none
	room.Reset()
	debug.FreeOSMemory()
	return start
}

// provideHugePages has the kernel provide those ahead of the heap, until ctx ends. That changes no byte. Kernels before 5.14 refuse.
func provideHugePages(ctx context.Context, start uintptr) {
	heap := []runtimemetrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/unused:bytes"}, {Name: "/memory/classes/heap/free:bytes"}}
	for provided := uint64(0); provided < hugeHeapBytes; {
		runtimemetrics.Read(heap)
		if provided < heap[0].Value.Uint64()+heap[1].Value.Uint64()+heap[2].Value.Uint64()+readyBytes {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, start+uintptr(provided), hugePageBytes, unix.MADV_POPULATE_WRITE)
			provided += hugePageBytes
		} else if !sleep.For(ctx, plan.Slot/5) {
			return
		}
	}
}
