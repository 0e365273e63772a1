package timeline

import (
	"testing"
	"time"
)

// Until an RTSP camera's first reports, after 4 s, one track's stamps are off.
func TestTracksThatAreRelatedLateComeIntoStep(t *testing.T) {
	for _, by := range []time.Duration{-3 * s, -600 * ms, 80 * ms, 600 * ms, 3 * s} {
		wrong := track{jumps: []jump{{0, by}, {4 * s, -by}}}
		source{sound: wrong, related: 4 * s}.play(t).wantInStepFrom(t, 11*s)
		source{picture: wrong, related: 4 * s}.play(t).wantInStepFrom(t, 11*s)
	}
}

// Such a step looks just like one that puts an earlier error right.
func TestAShortStepInOnlyTheSoundsStampsIsBelievedAndFlaggedWheneverItComes(t *testing.T) {
	for _, at := range []time.Duration{300 * ms, s, 1900 * ms, 4 * s, 10 * s} {
		for _, by := range []time.Duration{-80 * ms, 80 * ms} {
			for _, backlog := range []time.Duration{0, 3 * s} {
				f := source{sound: track{jumps: []jump{{at, by}}}, backlog: backlog, speed: 1.5}.play(t)
				late := f.pictures[900] - f.madeAt(f.heard(30*SampleRate))
				if silently, _ := f.outOfStep(); silently > 200*ms || (late-by).Abs() > 20*ms {
					t.Errorf("after a step of %v at %v, with a backlog of %v, the sound is %v late, and silently so for %v", by, at, backlog, late, silently)
				}
			}
		}
	}
}

func TestAnEarlyStepThatIsUndoneOrSharedLeavesNoFlag(t *testing.T) {
	lost := span{s, s + 300*ms}
	for name, c := range map[string]source{
		"undone":              {sound: track{jumps: []jump{{s, 80 * ms}, {1500 * ms, -80 * ms}}}},
		"undone later":        {sound: track{jumps: []jump{{s, 80 * ms}, {15 * s, -80 * ms}}}},
		"followed":            {sound: track{jumps: []jump{{s, 90 * ms}}}, picture: track{jumps: []jump{{1800 * ms, 90 * ms}}}},
		"a loss":              {sound: track{lost: lost}, picture: track{lost: lost}},
		"jitter":              {jitter: 45 * ms},
		"jitter in a backlog": {jitter: 35 * ms, backlog: 3 * s, speed: 1.5},
		"a jump":              both(jump{s, time.Minute}),
	} {
		if f := c.play(t); f.apart[len(f.apart)-1] {
			t.Errorf("%s: the tracks are still called apart at the end", name)
		}
	}
}
