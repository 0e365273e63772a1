package camera

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

func TestACameraThatStaysLateForOverAMinuteIsStillDoubted(t *testing.T) {
	s := newShoot()
	s.film(t, 60, 0)
	s.film(t, 400, time.Second)
	if _, silently, _ := judgeDates(s.feed, s.truth); silently > 0 {
		t.Errorf("%v are misdated silently", silently)
	}
}

// Each camera has jitter and drift, and one part that is early. It is late from its second hour to its fourth.
func TestABaselineFollowsDriftAndNoStep(t *testing.T) {
	const hour = int(time.Hour / media.PartTime)
	random := rand.New(rand.NewPCG(1, 1))
	for _, drift := range []time.Duration{-partDrift, 0, partDrift} {
		for _, step := range []time.Duration{0, 200 * time.Millisecond, 3 * time.Second} {
			var b baseline
			for part := range 4 * hour {
				zero, late := time.Hour+time.Duration(part)*drift+time.Duration(random.IntN(60))*time.Millisecond, hour <= part && part < 3*hour
				if late {
					zero += step
				} else if part == hour/2 {
					zero -= transitTime
				}
				if b.see(zero); exceeds(zero, b.zero) != (late && step > 0) {
					t.Fatalf("with a drift of %v and a step of %v, part %d is %v behind its baseline", drift, step, part, zero-b.zero)
				}
			}
		}
	}
}

func TestALastingDoubtEndsWhenTheCameraCatchesUpOrConnectsAnew(t *testing.T) {
	for _, late := range []time.Duration{0, time.Second} {
		s := newShoot()
		s.film(t, 60, 0)
		if s.film(t, 2*catchUpParts, time.Second); late > 0 {
			s.endShort()
		}
		from := s.next
		s.film(t, 2*datingParts, late)
		_, silently, _ := judgeDates(s.feed, s.truth)
		if d := s.feed.Doubts.Stretches; len(d) > 0 && d[len(d)-1].To > from || late == 0 && silently > 0 {
			t.Errorf("%v late from %d on, it has the doubts %v, and %v are misdated silently", late, from, d, silently)
		}
	}
}
