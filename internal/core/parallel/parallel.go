// Package parallel spreads pure work over the cores. Its callers give each part its own memory to write, so results do not depend on how many there are.
package parallel

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// Do does work(0) to work(count-1) side by side, and waits for them. It leaves a core to the rest of the process.
func Do(count int, work func(i int)) {
	var taken atomic.Int64
	take := func() {
		for i := int(taken.Add(1)); i <= count; i = int(taken.Add(1)) {
			work(i - 1)
		}
	}
	var others sync.WaitGroup
	for range min(count, runtime.GOMAXPROCS(0)-1) - 1 {
		others.Go(take)
	}
	take()
	others.Wait()
}

// Both does two things side by side.
func Both(a, b func()) { Do(2, func(i int) { []func(){a, b}[i]() }) }

// runLength is enough viewers that a pass over them takes far longer than waking a core.
const runLength = 4096

// Count is into how many runs so many items are cut.
func Count(items int) int { return (items + runLength - 1) / runLength }

// Runs cuts the items from 0 on into runs that are not empty, and works on them side by side.
func Runs(items int, work func(run, first, end int)) {
	runs := Count(items)
	Do(runs, func(i int) { work(i, i*items/runs, (i+1)*items/runs) })
}
