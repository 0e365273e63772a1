package camera

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/camera/decode"
	"github.com/kestrel-fabric/kestrel/internal/camera/playlist"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

func TestARecordingOfUnknownLengthIsPacedFromItsStart(t *testing.T) {
	for _, format := range []string{"nut", "mp4" + fragments + "+delay_moov"} {
		t.Run(strings.Fields(format)[0], func(t *testing.T) {
			t.Parallel()
			clip := fileOf(t, "bin", flashes+x264+"-t 40 -f "+format)
			if _, live, took := served(t, "/clip", "-f data -i "+clip+" -map 0 -c copy -f data", 8); live || took < 7*time.Second {
				t.Errorf("8 s took %v, and live is %v", took, live)
			}
		})
	}
}

func servedFile(t *testing.T, file string) input {
	server := httptest.NewServer(http.FileServer(http.Dir(filepath.Dir(file))))
	t.Cleanup(server.Close)
	return httpInput(server.URL + "/" + filepath.Base(file))
}

func toldCoder(told decode.Told) transcoder {
	return transcoder{fps: frameRate, ladder: oneRung, preset: "ultrafast", log: slog.Default(), told: told, facts: new(decode.Facts)}
}

func TestAnEndedPlaylistIsWhatTheVenueFileSays(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		args   string
		untold error
	}{"m3u8": {"", playlist.ErrEnded}, "7.m3u8": {"-start_number 7", playlist.ErrEnded}, "mpd": {"", playlist.ErrEnded}, "vod.m3u8": {"-hls_playlist_type vod", errEnough}} {
		file := fileOf(t, name, flashes+x264+"-t 2 "+c.args)
		for told, want := range map[decode.Told]error{{}: c.untold, {Live: true}: playlist.ErrEnded, {Recording: true}: errEnough} {
			if err := toldCoder(told).run(t.Context(), servedFile(t, file), new(movie).record(1)); !errors.Is(err, want) {
				t.Errorf("%s, with %+v: %v", name, told, err)
			}
		}
	}
}

func TestBarePicturesPlayAtTheRateThatTheVenueFileGives(t *testing.T) {
	t.Parallel()
	var m movie
	coder := toldCoder(decode.Told{Rate: 60})
	if err := coder.run(t.Context(), servedFile(t, fileOf(t, "mjpeg", flashes+"-t 5 -vf fps=60 -pix_fmt yuvj420p")), m.record(4)); !errors.Is(err, errEnough) {
		t.Fatalf("the source ended early: %v", err)
	}
	m.wantInStep(t, 4, 2)
}

// The camera has been on for 4 s. ffmpeg begins with its first segment, which is then too old.
func TestLiveDASHBeginsAtItsNewestSegment(t *testing.T) {
	t.Parallel()
	manifest := filepath.Join(t.TempDir(), "live.mpd")
	camera := exec.CommandContext(t.Context(), "ffmpeg", strings.Fields(flashes+beeps+"-t 60 -vf realtime,drawbox=c=black:t=fill:enable='lt(t,4)'"+x264+
		"-tune zerolatency -c:a aac -f dash -seg_duration 2 "+manifest)...)
	rig.Must(t, camera.Start())
	t.Cleanup(func() { _ = camera.Wait() }) // it is killed
	rig.Eventually(t, func() error {
		_, err := os.Stat(filepath.Join(filepath.Dir(manifest), "chunk-stream0-00002.m4s"))
		return err
	})
	time.Sleep(time.Second)
	var m movie
	coder := toldCoder(decode.Told{})
	if err := coder.run(t.Context(), servedFile(t, manifest), m.record(4)); !errors.Is(err, errEnough) {
		t.Fatalf("the source ended early: %v", err)
	}
	if m.wantInStep(t, 4, 0); coder.facts.Lag(0, 0) != 6*time.Second || coder.facts.Guessed.Load() {
		t.Errorf("its lag is %v, and its stamps are unrelated: %v", coder.facts.Lag(0, 0), coder.facts.Guessed.Load())
	}
}

// A relay gives 16 s at once, and then goes on as its camera films.
func TestACameraWithALongStoreIsNoRecording(t *testing.T) {
	t.Parallel()
	const stored, length, tenths = 16, 60, 10
	clip := ff(t, nil, fmt.Sprint(flashes, x264, "-t ", length, " -muxrate 400k -f mpegts -"))
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		due := time.Now().Add(-stored * time.Second)
		for some := range slices.Chunk(clip, len(clip)/length/tenths) {
			due = due.Add(time.Second / tenths)
			sleep.For(r.Context(), time.Until(due))
			_, _ = flusher{w}.Write(some)
		}
	}))
	defer server.Close()
	coder, began := toldCoder(decode.Told{}), time.Now()
	err := coder.run(t.Context(), httpInput(server.URL), new(movie).record(stored+2))
	if !errors.Is(err, errEnough) || coder.facts.Guessed.Load() || time.Since(began) > (stored+1)*time.Second {
		t.Errorf("it took %v, and was guessed to be a recording: %v: %v", time.Since(began), coder.facts.Guessed.Load(), err)
	}
}

func TestDASHThatGoesBackRepeatsNothing(t *testing.T) {
	const played = 5 * time.Minute
	synctest.Test(t, func(t *testing.T) {
		f := toldCoder(decode.Told{}).newFeeder(input{}, io.Discard, time.NewTimer(startTime))
		f.decoder.Facts.Schedule.Store(&decode.Schedule{Due: time.Now().Add(-played), Lag: 6 * time.Second, Stamped: true})
		for _, back := range []time.Duration{2 * time.Second, 14 * time.Second, 4 * time.Minute} {
			if reached := played; !f.unscheduled(decode.Frame{Stamp: played - back}, &reached) {
				t.Errorf("it shows the picture of %v ago again", back)
			}
		}
		if wild := played + time.Hour; f.unscheduled(decode.Frame{Stamp: played}, &wild) {
			t.Error("after a wild stamp it shows nothing")
		}
	})
}
