package camera_test

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
)

// docs/video-in.md: an encoder gives another date "only when the camera has dropped, or has drifted by half a frame". This
// camera's pictures come on time throughout, and its microphone fails after 4 s.
func TestBugACameraWhoseSoundStopsIsStillDatedRightly(t *testing.T) {
	if knownbug.MayFail(t, "D15") {
		return
	}
	h, file := newHall(t), filepath.Join(t.TempDir(), "match.mkv")
	args := "-loglevel error -f lavfi -i testsrc2=size=128x72:rate=30:duration=60 -f lavfi -i sine=duration=4 -c:v libx264 -preset ultrafast -g 30 -c:a aac"
	if said, err := exec.Command("ffmpeg", append(strings.Fields(args), file)...).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
	h.film(file)
	first := h.waitFor(feed.Name, 1)[0].Seq
	time.Sleep(20 * time.Second)

	d, _ := h.link.Describe(feed.Name)
	from, to := media.Position(0).Until(media.PositionOf(first, 0)), media.Position(0).Until(media.PositionOf(first+10, 0))
	if late := d.Dates.FilmedAt(to).Sub(d.Dates.FilmedAt(from)) - (to - from); late > 250*time.Millisecond {
		t.Errorf("its pictures are now dated %v too late, so every angle that is cut from it is that far off: %v", late, d.Dates)
	}
}
