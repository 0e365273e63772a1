package controller

import (
	"runtime"
	runtimemetrics "runtime/metrics"
	"time"
)

// This is the work that can wait until a plan has left. Beside a solve, it would make that take up to three times as long.

// partsLeaveIn is how long a stadium's parts take to leave.
const partsLeaveIn = 80 * time.Millisecond

// collectEarly collects garbage now if the runtime might otherwise choose the next solve for it.
func collectEarly() {
	heap := []runtimemetrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"}, {Name: "/memory/classes/heap/objects:bytes"},
	}
	runtimemetrics.Read(heap)
	if live, goal, used := heap[0].Value.Uint64(), heap[1].Value.Uint64(), heap[2].Value.Uint64(); used > live/2+goal/2 {
		runtime.GC()
	}
}
