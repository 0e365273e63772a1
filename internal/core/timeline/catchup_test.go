package timeline

import (
	"fmt"
	"testing"
	"time"
)

// shedding is a track that lags by some time, until it drops as much.
func shedding(lag time.Duration) track {
	gap := span{16*s - lag, 16 * s}
	return track{delay: lag, lost: gap, promptFrom: gap.to}
}

func TestATrackThatDropsFramesToCatchUpStaysInStep(t *testing.T) {
	for _, lag := range []time.Duration{300 * ms, 500 * ms, 900 * ms, 1500 * ms} {
		for name, c := range map[string]source{
			"pictures": {picture: shedding(lag)},
			"sound":    {sound: shedding(lag)},
			"pictures, as the sound comes in a burst": {picture: shedding(lag), sound: track{delay: lag, promptFrom: 16*s - ms}},
		} {
			t.Run(fmt.Sprint(name, " ", lag), func(t *testing.T) {
				t.Parallel()
				for _, c.held = range []int{0, 2, 4} {
					c.play(t).want(t, ms, 70*ms)
				}
			})
		}
	}
}

// The first step passes for catching up, and the second shows that it was not.
func TestAJumpThatReachesTheLaggingTrackFirstEndsInStep(t *testing.T) {
	const lag, by = 500 * ms, 400 * ms
	for _, later := range []time.Duration{lag - 100*ms, lag + 100*ms, 5 * s} {
		first, second := track{delay: lag, jumps: []jump{{10 * s, by}}}, track{jumps: []jump{{10*s + later, by}}}
		for _, c := range []source{{picture: first, sound: second}, {picture: second, sound: first}} {
			c.play(t).wantInStepFrom(t, 12*s+later)
		}
	}
}

// That looks just like a track that has dropped frames to catch up.
func TestALaggingTrackWhoseStampsAloneJumpByItsLagIsFlaggedUntilTheOtherFollows(t *testing.T) {
	c := source{picture: track{delay: 500 * ms, jumps: []jump{{16 * s, 500 * ms}}}}
	alone := c.play(t)
	if silently, _ := alone.outOfStep(); silently > 200*ms || !alone.apart[len(alone.apart)-1] {
		t.Errorf("it is out of step silently for %v, and flagged at the end: %v", silently, alone.apart[len(alone.apart)-1])
	}
	c.sound.jumps = []jump{{20 * s, 500 * ms}}
	followed := c.play(t)
	if followed.wantInStepFrom(t, 22*s); followed.apart[len(followed.apart)-1] {
		t.Error("it is still flagged after the sound has followed")
	}
}

func (f feed) wantInStepFrom(t testing.TB, from time.Duration) {
	t.Helper()
	for i := int(from * 30 / s); i < len(f.pictures); i++ {
		if late := f.pictures[i] - f.madeAt(f.heard(i*SampleRate/30)); late.Abs() > inStep {
			t.Fatalf("%+v: the sound of %v is %v late", f.source, f.pictures[i], late)
		}
	}
}
