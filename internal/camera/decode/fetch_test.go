package decode

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestCountedPicturesKeepToTheClock(t *testing.T) {
	const counted, jitter = time.Second / 25, 30 * time.Millisecond
	for _, rate := range []time.Duration{1, 10, 25, 30, 60} {
		var r restamper
		last, random := time.Duration(-1), rand.New(rand.NewPCG(1, 1))
		for i := range 60 * rate {
			filmed := i * time.Second / rate
			stamp := r.next(i*counted, time.Unix(0, 0).Add(filmed+time.Duration(random.Int64N(int64(jitter)))))
			if stamp <= last || (stamp-filmed).Abs() > countSlack+jitter {
				t.Fatalf("at %d a second, the picture of %v has the stamp %v, after %v", rate, filmed, stamp, last)
			}
			last = stamp
		}
	}
}
