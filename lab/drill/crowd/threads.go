package crowd

import (
	"runtime"
	"sync"
	"time"
)

// threads lends the process more threads while it is behind.
//
// A crowd process has one thread, since more would mostly spin. But at a goal its phones have twice the work, when an edge fails they
// shake hands too, and a virtual machine's host may take that one core away. Real phones work side by side. Here each would wait
// for all the others, and that would count as its wait.
type threads struct {
	mu     sync.Mutex
	usual  int         // 0 while none are lent
	giving *time.Timer // them back
}

const lentThreads, lentFor = 2, 500 * time.Millisecond

// behind says that the sockets have been read late.
func (t *threads) behind() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.usual > 0 {
		t.giving.Reset(lentFor)
		return
	}
	t.usual = runtime.GOMAXPROCS(min(lentThreads, runtime.NumCPU()))
	t.giving = time.AfterFunc(lentFor, func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		runtime.GOMAXPROCS(t.usual)
		t.usual = 0
	})
}
