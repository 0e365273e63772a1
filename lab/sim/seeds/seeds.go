// Package seeds is for tests. It runs a simulation on many seeds, and reports those that fail as package mutant expects.
package seeds

import (
	"runtime"
	"sync"
	"testing"
)

// mostTold is how many failures are spelled out.
const mostTold = 20

// Story is told what happens in a run. It is nil unless there is only one seed.
type Story = func(format string, args ...any)

// Run plays count seeds from first on, on every core, and fails the test for each that returns an error. It returns the
// sum of their tallies, by which the caller can see that enough happened.
func Run[Tally any](t *testing.T, first uint64, count int, play func(seed uint64, story Story) (Tally, error), add func(a, b Tally) Tally) (sum Tally) {
	t.Helper()
	var story Story
	if count == 1 {
		story = t.Logf
	}
	tallies, broken := make([]Tally, count), make([]error, count)
	var workers sync.WaitGroup
	for worker, all := 0, runtime.GOMAXPROCS(0); worker < all; worker++ {
		workers.Go(func() {
			for i := worker; i < count; i += all {
				tallies[i], broken[i] = play(first+uint64(i), story)
			}
		})
	}
	workers.Wait()

	failed := 0
	for i, err := range broken {
		if sum = add(sum, tallies[i]); err != nil {
			if failed++; failed <= mostTold {
				t.Errorf("seed %d: %v", first+uint64(i), err)
			}
		}
	}
	t.Logf("%d of %d seeds failed; in all %+v", failed, count, sum)
	return sum
}
