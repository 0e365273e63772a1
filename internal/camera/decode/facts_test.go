package decode

import (
	"bytes"
	"log/slog"
	"os/exec"
	"strings"
	"testing"
	"time"
)

// The lags are as measured against the time of filming (journal/bugs/n-camera-slow-pictures.md), or counted in prompt_test.go.
func TestWhatHoldsASlowCamerasPicturesBackIsAllowedFor(t *testing.T) {
	const frame, slow = time.Second / 30, time.Second/2 - time.Second/30
	for args, want := range map[string]struct {
		lag     time.Duration
		doubted bool
	}{
		"2 -f mpegts": {0, true}, "2 -flags +ildct -f flv": {slow, true}, "2 -f matroska": {slow, true}, "30 -flags +ildct -f mpegts": {0, false},
	} {
		if f := factsOf(t, args); (f.Lag(time.Second, frame)-time.Second-want.lag).Abs() > time.Millisecond || f.InDoubt() != want.doubted {
			t.Errorf("at %s it lags by %v, and is doubted: %v", args, f.Lag(0, frame), f.InDoubt())
		}
	}
}

func TestCountedPicturesAreDoubtedUntilTheirRateIsKnown(t *testing.T) {
	if !factsOf(t, "60 -f h264").Unsure.Load() {
		t.Error("they are not")
	}
}

func factsOf(t *testing.T, rateAndFormat string) *Facts {
	stream, err := exec.Command("ffmpeg", strings.Fields("-v error -f lavfi -i testsrc2=64x36:r="+rateAndFormat+" -c:v libx264 -frames:v 10 -")...).Output()
	if err != nil {
		t.Fatal(err)
	}
	d := New(Size{64, 36}, true, slog.Default())
	d.Pictures = make(chan Frame, 10)
	if err := d.Stream(t.Context(), bytes.NewReader(stream)); err != nil {
		t.Fatal(err)
	}
	return d.Facts
}
