package camera

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
)

// ffmpeg holds a camera's first 2.5 s back. A fan who is 1 s behind changes to it in the seconds after that, and should be shown the same instant.
func TestBugACamerasFirstSecondsAreDatedRightlyForAFanWhoIsNearlyLive(t *testing.T) {
	if knownbug.Fails(t, "N-origins-7") {
		return
	}
	const began, behind = media.Instant(1e12), time.Second
	var d dater
	for at := range media.Position(datingParts) {
		now := max(2500*time.Millisecond, media.Position(0).Until(at+1))
		d.see(at, began.Add(now))
		if shown := now - behind; shown < media.Position(0).Until(at+1) {
			if off := d.dates.FilmedAt(shown).Sub(began.Add(shown)); off.Abs() > 100*time.Millisecond {
				t.Errorf("after %v, the picture on the fan's screen is dated %v off", now, off)
			}
		}
	}
}
