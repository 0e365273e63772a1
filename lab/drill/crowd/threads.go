package crowd

import (
	"runtime"
	"sync"
	"time"
)

// threads lends the process more threads while many of its phones dial.
//
// A crowd process has one thread, since more would mostly spin. But when an edge fails, a third of its paths dial at once, at over 1 ms
// each. Real phones do that side by side. Here it would keep all of them from reading for half a second, which would count as their wait.
type threads struct {
	mu    sync.Mutex
	dials int // that began in the last dialTime
	usual int
}

const manyDials, dialTime, lentThreads = 8, 200 * time.Millisecond, 4

func (t *threads) dialling() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.dials++; t.dials == manyDials {
		t.usual = runtime.GOMAXPROCS(min(lentThreads, runtime.NumCPU()))
	}
	time.AfterFunc(dialTime, func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		if t.dials--; t.dials == manyDials-1 {
			runtime.GOMAXPROCS(t.usual)
		}
	})
}
