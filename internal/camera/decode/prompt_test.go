package decode

import (
	"bytes"
	"io"
	"log/slog"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// The stream stops, with no end, after some picture. A decoder that holds more than it may never gives the rest.
func TestALivePictureIsDecodedBeforeTheNextComes(t *testing.T) {
	const sent = 20
	const x264, x265 = "libx264 -tune zerolatency", "libx265 -tune zerolatency -x265-params log-level=none:pools=1"
	for args, held := range map[string]int{
		x264 + " -f mpegts": 0, x265 + " -f mpegts": 0, x264 + " -f flv": 0, x264 + " -flags +ildct -f mpegts": 1, x264 + " -flags +ildct -f flv": 1,
		"mpeg2video -flags +low_delay -f mpegts": 3,
	} {
		t.Run(args, func(t *testing.T) {
			t.Parallel()
			stream, err := exec.Command("ffmpeg", strings.Fields("-v error -f lavfi -i testsrc2=128x72:r=30:d=1 -c:v "+args+" -")...).Output()
			rig.Must(t, err)
			probe := exec.Command("ffprobe", strings.Fields("-v error -show_entries packet=pos -of default=nw=1:nk=1 -")...)
			probe.Stdin = bytes.NewReader(stream)
			places, err := probe.Output()
			rig.Must(t, err)
			end, err := strconv.Atoi(strings.Fields(string(places))[sent])
			rig.Must(t, err)

			d := New(Size{128, 72}, true, slog.Default())
			d.Pictures = make(chan Frame, sent)
			silence, hangUp := io.Pipe()
			var decoding sync.WaitGroup
			defer decoding.Wait()
			defer hangUp.Close()
			decoding.Go(func() { _ = d.Stream(t.Context(), io.MultiReader(bytes.NewReader(stream[:end]), silence)) })
			for got := range sent - held {
				select {
				case <-d.Pictures:
				case <-time.After(10 * time.Second):
					t.Fatalf("%d pictures are held", sent-got)
				}
			}
			if counted := d.Facts.held.Load(); counted != int64(held) {
				t.Errorf("capture times allow for %d", counted)
			}
		})
	}
}
