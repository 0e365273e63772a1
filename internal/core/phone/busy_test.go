package phone_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

// The Wi-Fi restarts, so that paths drop one after another, while the phone is too busy to act between its inputs.
func TestAPhonePlaysOnAfterPathsDropTogether(t *testing.T) {
	for seed := range uint64(120) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := rand.New(rand.NewPCG(seed, 1))
			v := watchingVenue(t, 2+r.IntN(4), time.Duration(3000+r.IntN(2000))*ms)
			for range 1 + r.IntN(3) {
				v.busyUntil = v.now + time.Duration(1+r.IntN(300))*ms
				for _, i := range r.Perm(len(v.links)) {
					if v.disconnect(v.links[i]); r.IntN(3) == 0 {
						v.run(time.Duration(r.IntN(20)) * ms)
					}
					if r.IntN(20) == 0 {
						v.tap("main")
					}
				}
				v.run(time.Duration(r.IntN(600)) * ms)
			}
			if v.run(3 * time.Second); len(v.played) == 0 || v.endOf(v.last()) < v.now {
				t.Errorf("it does not play: %v", v.story())
			}
		})
	}
}
