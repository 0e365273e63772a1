package sim

import (
	"math/rand/v2"
	"testing"
	"time"
)

// Every solve takes longer than a slot, or even than a grant lasts. The simulation holds all promises meanwhile.
func TestControllersOnTooFewCoresStillDeliverPlans(t *testing.T) {
	const fromS, settledS, toS = 3, 15, 55
	for _, slowBy := range []time.Duration{700 * ms, 1200 * ms, 3000 * ms} {
		for seed := range uint64(3) {
			s := tinyHall(rand.New(rand.NewPCG(seed, 1)))
			s.DurationS = toS + 1
			w := newWorld(s, seed, storm{}, "")
			var before, settled, after tally
			var oldest time.Duration
			w.at(fromS, func() {
				before = w.promises.tally
				for _, c := range w.controllers {
					c.slowBy = slowBy
				}
			})
			w.at(settledS, func() { settled = w.promises.tally })
			for at := float64(settledS); at < toS; at += 0.1 {
				w.at(at, func() { oldest, after = max(oldest, w.Now-w.promises.edges[0].acceptedAt), w.promises.tally })
			}
			w.play()
			takeovers, granted := after.takeovers-before.takeovers, after.granted-settled.granted
			t.Logf("slow by %v, seed %d: %d takeovers, no plan for %v, %d segments on a grant", slowBy, seed, takeovers, oldest, granted)
			if w.promises.broken != nil || takeovers > 1 || oldest > slowBy+100*ms || granted == 0 {
				t.Error("that fails; broken promise:", w.promises.broken)
			}
		}
	}
}
