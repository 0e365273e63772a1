package vtime

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// The wheel's slow twin is a stable sort.
func TestEventsFireByTickAndThenInTheOrderAdded(t *testing.T) {
	type firing struct {
		at     time.Duration
		number int
	}
	var c Clock
	var want, got []firing
	random := rand.New(rand.NewPCG(1, 1))
	var add func()
	add = func() {
		d := time.Duration(random.Int64N(int64(time.Duration(1) << random.IntN(34))))
		number := len(want)
		want = append(want, firing{(c.Now + d + Tick - 1).Truncate(Tick), number})
		c.After(d, func() {
			if got = append(got, firing{c.Now, number}); len(want) < 20_000 {
				add()
			}
		})
	}
	for range 1000 {
		add()
	}
	c.RunUntil(5 * time.Minute)
	if slices.SortStableFunc(want, func(a, b firing) int { return cmp.Compare(a.at, b.at) }); !slices.Equal(got, want) {
		t.Errorf("%d events fired, of %d, or in another order", len(got), len(want))
	}
}

func TestATimerFiresOnceAtTheTimeThatWasSetLast(t *testing.T) {
	var c Clock
	var got []time.Duration
	timer := Timer{Clock: &c, Do: func() { got = append(got, c.Now/time.Second) }}
	for _, round := range [][]time.Duration{{5, 3}, {12, 18, 11, 15}, {22, -1}, {32, -1, 34}} {
		for _, due := range round {
			if due < 0 {
				timer.Stop()
			} else {
				timer.Set(due * time.Second)
			}
		}
		c.RunUntil(c.Now + 10*time.Second)
	}
	if !slices.Equal(got, []time.Duration{3, 15, 34}) {
		t.Errorf("it fired at %v", got)
	}
}
