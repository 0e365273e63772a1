package decode

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/sleep"
)

// Each camera has jitter and a stall in its first seconds, and may have a store. Its decoder starts late, stops once, and works off the backlog.
func TestCountedPicturesKeepTheirTimesThroughARoughStart(t *testing.T) {
	const counted = time.Second / 25
	zero := time.Unix(0, 0)
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 2))
		upTo := func(most time.Duration) time.Duration { return time.Duration(random.Int64N(int64(most))) }
		each := time.Second / []time.Duration{5, 10, 15, 25, 30, 50, 60}[random.IntN(7)]
		store := upTo(2) * upTo(3*time.Second)
		stalls, stall := store+upTo(3*time.Second), upTo(1500*time.Millisecond)
		arrivals, last := make([]time.Time, 30*time.Second/each), store
		for i := range arrivals {
			if last = max(last, time.Duration(i)*each+upTo(routeJitter)); last > stalls {
				last = max(last, stalls+stall)
			}
			arrivals[i] = zero.Add(last)
		}
		var r restamper
		read := store
		for i := 0; r.first.rate == 0 && read-store < cadenceLimit; i++ {
			if at := arrivals[i].Sub(zero); at > read+trialTime {
				read, r.first = at, cadenceOf(arrivals[:i+1+random.IntN(5)], counted)
			}
		}
		decoded, work := read+upTo(time.Second), upTo(each*2/3)
		for i, arrived := range arrivals {
			if decoded = max(decoded+work, arrived.Sub(zero)); i == 9 {
				decoded += upTo(2 * time.Second)
			}
			filmed := time.Duration(i) * each
			if off := r.next(time.Duration(i)*counted, zero.Add(decoded)) - filmed; off.Abs() > mostOff+time.Duration(rateError*float64(filmed)) {
				t.Errorf("seed %d: with one each %v, picture %d is %v off", seed, each, i, off)
				break
			}
		}
	}
}

// The camera sends 50 pictures a second, where ffmpeg counts 25.
func TestACamerasFirstCountedPicturesHaveTheirOwnRate(t *testing.T) {
	const each, judged = time.Second / 50, 50
	for name, c := range map[string]struct {
		format, begins, contentType string
		pushed                      bool
	}{
		"multipart JPEG":          {format: "mpjpeg", begins: "--ffmpeg", contentType: "multipart/x-mixed-replace"},
		"the same, under no name": {format: "mpjpeg", begins: "--ffmpeg"},
		"JPEG":                    {format: "mjpeg", begins: jpegStart},
		"H.264, pushed":           {format: "h264 -aud 1 -tune zerolatency", begins: "\x00\x00\x00\x01\x09", pushed: true},
		"HEVC":                    {format: "hevc -tune zerolatency -x265-params log-level=none:pools=1:aud=1:vui-timing-info=0", begins: "\x00\x00\x00\x01\x46"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			stream, err := exec.Command("ffmpeg", strings.Fields("-v error -f lavfi -i testsrc2=64x64:r=25 -frames:v 500 -f "+c.format+" -")...).Output()
			if err != nil {
				t.Fatal(err)
			}
			ctx, stop := context.WithCancel(t.Context())
			wire, camera := io.Pipe()
			go func() {
				defer camera.Close()
				began := time.Now()
				for i, picture := range bytes.Split(stream, []byte(c.begins))[1:] {
					if sleep.For(ctx, time.Until(began.Add(time.Duration(i)*each))) {
						_, _ = fmt.Fprint(camera, c.begins, string(picture))
					}
				}
			}()
			d, ended := New(Size{64, 36}, c.pushed, slog.Default()), make(chan error, 1)
			go func() {
				defer close(d.Pictures)
				defer wire.Close()
				if c.pushed {
					ended <- d.Stream(ctx, wire)
				} else {
					ended <- d.FetchBody(ctx, bufio.NewReader(wire), c.contentType)
				}
			}()
			var stamps []time.Duration
			for picture := range d.Pictures {
				if stamps = append(stamps, picture.Stamp); len(stamps) > judged {
					break
				}
			}
			stop()
			if err := <-ended; len(stamps) <= judged || (stamps[judged]-stamps[0]-judged*each).Abs() > mostOff {
				t.Errorf("its stamps are %v: %v", stamps, err)
			}
		})
	}
}
