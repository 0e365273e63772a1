package proto

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestAClockNeverRunsAheadOfThePeers(t *testing.T) {
	const ms = time.Millisecond
	random := rand.New(rand.NewPCG(3, 4))
	for _, speed := range []float64{0.9995, 1, 1.0005} {
		onPeer := func(t time.Duration) time.Duration { return 17*time.Minute + time.Duration(float64(t)*speed) }
		var c Clock
		for now := time.Minute; now < time.Hour; now += 500 * ms {
			delay := ms
			if now > time.Minute && random.IntN(2) == 0 {
				delay = time.Duration(random.IntN(5000)) * ms
			}
			sent := c.Observe(now, onPeer(now-delay))
			if behind := onPeer(now) - c.OnPeer(now); behind < 0 || behind > 25*ms || (sent-(now-delay)).Abs() > 25*ms {
				t.Fatalf("speed %v, at %v: %v behind, and a delay of %v was taken for %v", speed, now, behind, delay, now-sent)
			}
		}
	}
}
