package decode

import (
	"math/rand/v2"
	"testing"
	"time"
)

// After its first 10 s, no picture of a camera is squeezed or stretched, and 50 s last as long as they did.
func TestCountedPicturesKeepToTheClock(t *testing.T) {
	const counted, ms = time.Second / 25, time.Millisecond
	random := rand.New(rand.NewPCG(1, 1))
	for route, arrives := range map[string]func(time.Duration) time.Duration{
		"jitter":  func(at time.Duration) time.Duration { return at + time.Duration(random.Int64N(int64(30*ms))) },
		"bunches": func(at time.Duration) time.Duration { return at.Truncate(300*ms) + 300*ms },
		"a stall": func(at time.Duration) time.Duration { return max(at, min(at/(20*time.Second), 1)*23*time.Second) },
		"a store": func(at time.Duration) time.Duration { return max(at, 3*time.Second) },
	} {
		for _, rate := range []time.Duration{1, 10, 25, 30, 60} {
			var r restamper
			var last, length time.Duration
			for i := range 60 * rate {
				stamp, each := r.next(i*counted, time.Unix(0, 0).Add(arrives(i*time.Second/rate))), time.Second/rate
				if step := stamp - last; i >= 10*rate {
					if length += step; (step - each).Abs() > each/10 {
						t.Fatalf("%s at %d a second: picture %d lasts %v", route, rate, i, step)
					}
				}
				last = stamp
			}
			if within := 130*ms + map[string]time.Duration{"bunches": 300 * ms}[route]; (length - 50*time.Second).Abs() > within {
				t.Errorf("%s at %d a second: 50 s last %v", route, rate, length)
			}
		}
	}
}
