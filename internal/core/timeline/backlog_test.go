package timeline

import (
	"testing"
	"time"
)

// A busy machine, or a relay's store, makes all of a source's first pictures late. The one after a gap is then the promptest so far.
func TestAGapKeepsItsLengthThoughAllBeforeItCameLate(t *testing.T) {
	for _, lost := range []time.Duration{300 * ms, 1200 * ms, 3 * s} {
		gap := span{3400 * ms, 3400*ms + lost}
		for _, speed := range []float64{0.85, 0.97, 1.03, 1.1, 1.3, 2, 20} {
			for _, late := range []time.Duration{400 * ms, 900 * ms, 2 * s, 4 * s, 8 * s} {
				c := source{picture: track{lost: gap}, sound: track{lost: gap}, held: 2, backlog: late, speed: speed}
				t.Logf("%v lost, after a start that is %v late and goes at %v times the speed", lost, late, speed)
				c.play(t).want(t, ms, 250*ms)
			}
		}
	}
}

func TestAGapKeepsItsLengthThoughItEndsASteadyDelay(t *testing.T) {
	for from, most := range map[time.Duration]time.Duration{3400 * ms: 700 * ms, 20 * s: 450 * ms} {
		gap := span{from, from + 1200*ms}
		for _, late := range []time.Duration{66 * ms, 133 * ms, most} {
			t.Logf("%v late until %v", late, from)
			source{picture: track{lost: gap}, sound: track{lost: gap}, backlog: late, speed: 1}.play(t).want(t, ms, 250*ms)
		}
	}
}
