package crowd

import (
	"runtime"
	"testing"
	"testing/synctest"
	"time"
)

func TestThreadsAreLentForAsLongAsTheProcessIsBehind(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		var lender threads
		for range 2 {
			for range 3 {
				lender.behind()
				if time.Sleep(lentFor * 3 / 4); runtime.GOMAXPROCS(0) != min(lentThreads, runtime.NumCPU()) {
					t.Errorf("it is behind, and has %d threads", runtime.GOMAXPROCS(0))
				}
			}
			if time.Sleep(lentFor); runtime.GOMAXPROCS(0) != 1 {
				t.Errorf("it has caught up, and has %d threads", runtime.GOMAXPROCS(0))
			}
		}
	})
}
