package edge

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// A crowd behind one router asks for a little more than its lasting share. Those who are turned away have taken nothing.
func TestAnAddressThatAsksForMoreThanItsShareStillGetsThatShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const wire, cost, perSecond, seconds, last = 100_000, 8 << 10, 30, 300, 60
		a, c := newPageAllowance(wire), &caller{pageTurn: newTurn()}
		a.set(wire, wire)
		var served atomic.Int64
		var fans sync.WaitGroup
		for i := range perSecond * seconds {
			fans.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), longestAnswerWait)
				defer cancel()
				if _, err := a.await(ctx, c, cost); err == nil && i >= perSecond*(seconds-last) {
					served.Add(cost)
				}
			})
			time.Sleep(time.Second / perSecond)
		}
		fans.Wait()
		if got := served.Load() / last; got < commonBytesPerSecond*9/10 {
			t.Errorf("in the last minute it got %d bytes a second, want %d; it owes %v", got, commonBytesPerSecond, time.Until(time.Unix(0, c.pagesPaidAt.Load())))
		}
	})
}
