package camera

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
)

// journal/bugs/n-camera-what-cannot-be-told.md has why each of these is open.

func TestBugARecordingOfUnknownLengthIsPacedFromItsStart(t *testing.T) {
	if knownbug.MayFail(t, "N-camera-1") {
		return
	}
	if _, _, took := served(t, "/clip", flashes+x264+"-t 40 -f nut", 8); took < 7*time.Second {
		t.Errorf("8 s took %v", took)
	}
}

func TestBugACameraThatDropsAfterSixSecondsIsDated(t *testing.T) {
	if knownbug.Fails(t, "N-camera-3") {
		return
	}
	const began = media.Instant(1e12)
	var d dater
	for at := range media.PositionOf(3, 0) {
		d.see(at, began.Add(media.Position(0).Until(at+1)))
	}
	if d.drop(); d.dates.FilmedAt(0) != began {
		t.Errorf("its dates are %v", d.dates)
	}
}

func TestBugMPEGTSThatIsCutBetweenPacketsIsRefused(t *testing.T) {
	if knownbug.Fails(t, "N-camera-4") {
		return
	}
	if _, length, err := published(t, edited(t, fileOf(t, "ts", moving+x264), func(b []byte) []byte { return b[len(b)/188/2*188:] })); err == nil {
		t.Errorf("%v of 8 s are published", length)
	}
}
