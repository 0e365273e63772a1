package demo_test

import (
	"bytes"
	"flag"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/origin/camera"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/demo"
	"github.com/kestrel-fabric/kestrel/lab/rig"
	"github.com/kestrel-fabric/kestrel/lab/rig/freeport"
)

var footage = flag.String("footage", camera.Pattern, "the video that the benchmarks' cameras loop")

// openFan is a browser that is watching in the hall of `kestrel-lab up`.
func openFan(b *testing.B) fan {
	h := openHall(b, *footage, demo.Config{Ladder: venue.Default().Ladder, LinkKbps: 30_000, Fans: 24})
	f := fan{h, h.openBrowser(b)}
	f.do(b, "goto", "https://"+h.public(0)+"/#ticket="+h.ticket(b))
	f.do(b, "eval", "spy.wire = null") // noting it takes time
	f.awaitPlay(b, 4)
	return f
}

// tap returns the milliseconds from a tap, at a random phase of the cameras, to the feed's first picture.
func (f fan) tap(b *testing.B, feed string) float64 {
	const first = "spy.frames.find((f) => f.at > spy.tapped && f.mediaTime < 0.5)"
	time.Sleep(time.Second + rand.N(plan.SegmentTime))
	f.watch(b, feed)
	f.await(b, first)
	return eval[float64](b, f.browser, first+".at - spy.tapped")
}

func report(b *testing.B, ms []float64) {
	slices.Sort(ms)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(ms[0], "least-ms")
	b.ReportMetric(ms[len(ms)/2], "median-ms")
	b.ReportMetric(ms[len(ms)-1], "most-ms")
}

func BenchmarkTapToFirstFrame(b *testing.B) {
	f := openFan(b)
	var ms []float64
	for b.Loop() {
		ms = append(ms, f.tap(b, []string{"camera2", "camera1"}[len(ms)%2]))
	}
	report(b, ms)
}

// BenchmarkCameraToScreen films a clock, pushes it by SRT, and reads it off the page.
func BenchmarkCameraToScreen(b *testing.B) {
	f, url := openFan(b), "srt://"+freeport.Address(b)
	f.Film(demo.Camera{Name: "clock", Source: strings.Replace(url, "127.0.0.1", "0.0.0.0", 1)})
	time.Sleep(time.Second) // for it to listen
	push := exec.Command("ffmpeg", strings.Fields("-v error -probesize 32 -f rawvideo -pix_fmt gray -s 16x1 -r 30 -i - "+
		"-vf scale=1280:720:flags=neighbor,setsar=1,format=yuv420p -c:v libx264 -preset ultrafast -tune zerolatency -g 30 -f mpegts "+url+"?passphrase="+f.CameraKey())...)
	lens, err := push.StdinPipe()
	rig.Must(b, err)
	background(b, push)
	go func() {
		for range time.Tick(time.Second / 30) {
			if _, err := lens.Write(stripes(time.Now())); err != nil {
				return
			}
		}
	}()
	f.awaitFeed(b, "clock")
	var ms []float64
	for b.Loop() {
		f.tap(b, "clock")
		f.awaitPlay(b, 1)
		ms = append(ms, eval[float64](b, f.browser, `(Date.now() - spy.pixels(16).filter((_, i) => i % 4 === 0)
			.reduce((time, red, bit) => time + (red > 128) * 2 ** bit, 0)) % 2 ** 16`))
	}
	report(b, ms)
}

// stripes is a picture of the time: a pixel for each of the lowest 16 bits of its milliseconds.
func stripes(t time.Time) []byte {
	var picture bytes.Buffer
	for bit := range 16 {
		picture.WriteByte(byte(t.UnixMilli()>>bit&1) * 255)
	}
	return picture.Bytes()
}
