package crowd

import (
	"runtime"
	"testing"
	"testing/synctest"
	"time"
)

func TestThreadsAreLentOnlyWhileManyPhonesDial(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		var lender threads
		for _, c := range []struct{ dials, want int }{{manyDials - 1, 1}, {3 * manyDials, min(lentThreads, runtime.NumCPU())}, {0, 1}} {
			for range c.dials {
				lender.dialling()
			}
			if got := runtime.GOMAXPROCS(0); got != c.want {
				t.Errorf("%d threads for %d dials, want %d", got, c.dials, c.want)
			}
			time.Sleep(2 * dialTime)
		}
	})
}
