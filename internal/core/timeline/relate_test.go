package timeline

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/lab/knownbug"
)

// Until an RTSP camera's first reports, after 4 s, one track's stamps are off.
func TestTracksThatAreRelatedLateComeIntoStep(t *testing.T) {
	for _, by := range []time.Duration{-3 * s, -600 * ms, 80 * ms, 600 * ms, 3 * s} {
		wrong := track{jumps: []jump{{0, by}, {4 * s, -by}}}
		source{sound: wrong, related: 4 * s}.play(t).wantInStepFrom(t, 11*s)
		source{picture: wrong, related: 4 * s}.play(t).wantInStepFrom(t, 11*s)
	}
}

func TestAStepOfUnderATenthOfASecondInOnlyTheSoundsStampsLeavesItInStep(t *testing.T) {
	if knownbug.Fails(t, "N-camera-2", "the sound of") {
		return
	}
	source{sound: track{jumps: []jump{{10 * s, 80 * ms}}}}.play(t).wantInStepFrom(t, 12*s)
}
