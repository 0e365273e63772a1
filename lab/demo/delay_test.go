package demo_test

import (
	"bytes"
	"errors"
	"flag"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/camera"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/demo"
	"github.com/kestrel-fabric/kestrel/lab/rig"
	"github.com/kestrel-fabric/kestrel/lab/rig/freeport"
)

var (
	footage   = flag.String("footage", camera.Pattern, "the video that the benchmarks' cameras loop")
	rungs     = flag.Int("rungs", len(venue.Default().Ladder), "how many of the lowest rungs the benchmarks encode; all take about 3 cores")
	liveDelay = flag.Float64("live-delay", 0, "the benchmarks' live_delay_s; 0 is the default")
)

// openFan is a browser that is watching in the hall of `kestrel-lab up`.
func openFan(b *testing.B) fan {
	h := openHall(b, *footage, demo.Config{Ladder: venue.Default().Ladder[:*rungs], LinkKbps: 30_000, Fans: 24, LiveDelayS: *liveDelay})
	f := fan{h, h.openBrowser(b)}
	f.do(b, "goto", "https://"+h.public(0)+"/#ticket="+h.ticket(b))
	f.do(b, "eval", "spy.wire = null") // noting it takes time
	f.awaitPlay(b, 4)
	return f
}

// tap returns the milliseconds from a tap, at a random phase of the cameras, to the feed's first picture.
func (f fan) tap(b *testing.B, feed string) float64 {
	time.Sleep(time.Second + rand.N(plan.SegmentTime))
	first := "spy.frames.find((f) => f.at > spy.tapped && f.source !== '" + eval[string](b, f.browser, "video.currentSrc") + "')"
	f.watch(b, feed)
	f.await(b, "%s", first)
	return eval[float64](b, f.browser, first+".at - spy.tapped")
}

// report also logs the machine's load and the rungs that were on the screen, without which the figures say little.
func (f fan) report(b *testing.B, ms []float64) {
	load, _ := os.ReadFile("/proc/loadavg") // or the log has none
	b.Logf("in turn: %.0f ms; load %.5s; pictures by height: %v", ms, load,
		eval[map[int]int](b, f.browser, "spy.frames.reduce((all, f) => ({ ...all, [f.height]: (all[f.height] ?? 0) + 1 }), {})"))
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
	f.report(b, ms)
}

// filmClock lays a clock across the middle of the footage, and pushes that by SRT, with the settings for the least delay.
func (f fan) filmClock(b *testing.B) {
	url := "srt://" + freeport.Address(b)
	f.Film(demo.Camera{Name: "clock", Source: strings.Replace(url, "127.0.0.1", "0.0.0.0", 1)})
	time.Sleep(time.Second) // for it to listen
	scene := "-stream_loop -1 -i file:" + *footage
	if *footage == camera.Pattern {
		scene = "-f lavfi -i testsrc2=1280x720:30[out0];sine[out1]"
	}
	push := exec.Command("ffmpeg", strings.Fields("-v error -probesize 32 -f rawvideo -pix_fmt gray -s 16x1 -r 30 -i - "+scene+
		" -filter_complex [0]scale=1280:72:flags=neighbor[clock];[1:v]fps=30,scale=1280:720,setsar=1[scene];[scene][clock]overlay=0:324 "+
		"-map 1:a? -c:a aac -ar 48000 -c:v libx264 -preset ultrafast -tune zerolatency -g 30 -b:v 8M -max_interleave_delta 1 "+
		"-muxdelay 0 -pes_payload_size 0 -flush_packets 1 -f mpegts "+url+"?latency=20000&passphrase="+f.CameraKey())...)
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
}

// behind reads the clock off the screen, for a second, and returns the median of how many milliseconds it is slow.
func (f fan) behind(b *testing.B) float64 {
	var ms []float64
	for range 9 {
		ms = append(ms, eval[float64](b, f.browser, `(Date.now() - spy.pixels(16).filter((_, i) => i % 4 === 0)
			.reduce((time, red, bit) => time + (red > 128) * 2 ** bit, 0)) % 2 ** 16`))
		time.Sleep(100 * time.Millisecond)
	}
	slices.Sort(ms)
	return ms[len(ms)/2]
}

// catchUp is how long a viewing may take to return to its delay after a fault.
const catchUp = 12 * plan.SegmentTime

// BenchmarkFreeze kills the leader, and a link in mid-piece, again and again within one viewing. It measures the longest time
// between two pictures, which with no fault is 33 ms.
func BenchmarkFreeze(b *testing.B) {
	f := openFan(b)
	f.filmClock(b)
	f.tap(b, "clock")
	var ms, behind []float64
	for turn := time.Tick(catchUp); b.Loop(); {
		<-turn
		behind = append(behind, f.behind(b))
		leader, ok := f.Leader()
		if !ok {
			b.Fatal("no controller leads")
		}
		f.forget(b)
		link := f.killLinkInMidPiece(b)
		rig.Must(b, f.Kill(leader))
		f.awaitPlay(b, 8)
		ms = append(ms, f.longestStall(b).Seconds()*1000)
		rig.Must(b, errors.Join(f.Start(link.Name), f.Start(leader)))
	}
	b.Logf("behind the camera before each: %.0f ms", behind)
	f.report(b, ms)
}

// stripes is a picture of the time: a pixel for each of the lowest 16 bits of its milliseconds.
func stripes(t time.Time) []byte {
	var picture bytes.Buffer
	for bit := range 16 {
		picture.WriteByte(byte(t.UnixMilli()>>bit&1) * 255)
	}
	return picture.Bytes()
}
