package decode

import (
	"io"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/camera/ffmpeg"
	"github.com/kestrel-fabric/kestrel/internal/camera/tracks"
)

type discarded struct{ io.Writer }

func (discarded) Close() error { return nil }

// The camera sends 3 s. All is read ahead, and split only a minute later.
func TestAStreamsBytesTellWhenItWasFilmed(t *testing.T) {
	const first, step = 100 * time.Second, time.Second / 25
	for _, format := range []string{"mpegts -mpegts_copyts 1", "flv"} {
		args := "-v error -f lavfi -i testsrc2=160x90:d=3 -c:v libx264 -tune zerolatency -output_ts_offset 100 -f " + format + " -"
		stream, err := exec.CommandContext(t.Context(), "ffmpeg", strings.Fields(args)...).Output()
		starts, _, _ := ffmpeg.Pictures(t.Context(), stream, nil)
		if err != nil || len(starts) != 75 {
			t.Fatalf("%s has %d pictures: %v", format, len(starts), err)
		}
		ends := append(slices.Clone(starts[1:]), len(stream))
		for stored, prompt := range map[time.Duration]bool{0: true, time.Second: true, 2 * time.Second: false} {
			synctest.Test(t, func(t *testing.T) {
				wire, camera := io.Pipe()
				filmed := time.Now().Add(-stored)
				go func() {
					defer camera.Close()
					sent := 0
					for i, end := range ends {
						time.Sleep(time.Until(filmed.Add(time.Duration(i) * step)))
						_, _ = camera.Write(stream[sent:end])
						sent = end
					}
				}()
				ahead := &readAhead{stream: wire}
				for ahead.round() {
					continue
				}
				time.Sleep(time.Minute)
				var r Receipts
				tried := ahead.fromStart()
				err := tracks.Splitter{Open: func(tracks.Track) (io.WriteCloser, error) { return discarded{io.Discard}, nil }, Read: r.of(tried)}.Split(tried)
				r.Begin(first)
				if by, is := r.Filmed(); err != nil || !by.Equal(filmed) || is != prompt {
					t.Errorf("%s with %v in store is dated %v late, and is prompt: %v: %v", format, stored, by.Sub(filmed), is, err)
				}
			})
		}
	}
}

func TestAJumpOfTheStampsGivesNoEarlyReceipt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var r Receipts
		read, filmed := r.of(nil), time.Now()
		for i := range time.Duration(100) {
			read(i*sureStep + i/50*time.Second)
			time.Sleep(sureStep)
		}
		r.Begin(0)
		if by, _ := r.Filmed(); !by.Equal(filmed) {
			t.Errorf("it is dated %v late", by.Sub(filmed))
		}
	})
}
