package camera

import (
	"bytes"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/camera/decode"
	"github.com/kestrel-fabric/kestrel/internal/camera/passthrough"
	"github.com/kestrel-fabric/kestrel/internal/camera/tracks"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

func TestTheLowestRungOfAFastPictureHasHalfItsFramesAndAllItsKeyFrames(t *testing.T) {
	for _, c := range []struct {
		rate, keyEvery, frames int
		cadence                media.Cadence
	}{{50, 100, 100, media.Usual}, {50, 25, 104, media.Usual}, {60, 120, 120, media.Usual}, {30, 60, 120, media.Usual}, {50, 100, 200, 50}} {
		var frames, keys, size int
		d := deriver{ladder: twoRungs, kbps: 200, cadence: c.cadence, log: slog.Default(), frames: make(chan derived, 1000), give: func(f passthrough.Frame) {
			if frames, size = frames+1, size+len(bytes.Join(f.Units, nil)); f.IsKey() {
				keys++
			}
		}}
		flv := ff(t, nil, fmt.Sprint("-f lavfi -i testsrc2=320x180:d=4:r=", c.rate, x264, "-g ", c.keyEvery, " -f flv -"))
		rig.Must(t, tracks.Splitter{Open: decode.Skip, Coded: func(coded tracks.Coded) {
			d.add(passthrough.Frame{Coded: coded}, time.Second/time.Duration(c.rate))
		}}.Split(bytes.NewReader(flv)))
		d.frames <- derived{} // which does not follow on
		_, err := d.encode(t.Context(), <-d.frames)
		if kbps := size * 8 / 4000; err != nil || frames != c.frames || keys != 4*c.rate/c.keyEvery || kbps < 150 || kbps > 225 {
			t.Errorf("%+v gives %d frames, %d key frames and %d kbit/s: %v", c, frames, keys, kbps, err)
		}
	}
}
