package camera_test

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/camera"
	"github.com/kestrel-fabric/kestrel/internal/camera/matroska"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/edge"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig"
	"github.com/kestrel-fabric/kestrel/lab/rig/freeport"
	"github.com/kestrel-fabric/kestrel/viewer"
)

// A stopwatch camera films 30 pictures a second from some time on. Eight bars at the top of each have its number in its two seconds, in binary.
const (
	watchWidth, watchHeight, watchFrames = 640, 360, 60
	watchStep                            = plan.SegmentTime / watchFrames
)

func filmStopwatch(ctx context.Context, to io.Writer, began time.Time, sound bool) error {
	out, tracks := matroska.Writer{To: to}, []matroska.Track{{Codec: "V_UNCOMPRESSED", Step: watchStep, Width: watchWidth, Height: watchHeight, FourCC: "I420"}}
	if sound {
		tracks = append(tracks, matroska.Track{Codec: "A_PCM/INT/LIT", Rate: 48_000, Channels: 2, Bits: 16})
	}
	err, picture, samples := out.Begin(tracks...), make([]byte, watchWidth*watchHeight*3/2), make([]byte, 48_000*4/30)
	for n := 0; err == nil && sleep.For(ctx, time.Until(began.Add(time.Duration(n)*watchStep))); n++ {
		for i := range picture {
			if picture[i] = byte(16 + 200*(n%watchFrames>>(i%watchWidth*8/watchWidth)&1)); i >= len(picture)/6 {
				picture[i] = 120 + byte(i/7+n)&0xf
			}
		}
		for i := range samples {
			samples[i] = byte(rand.N(8))
		}
		if err = out.Block(0, time.Duration(n)*watchStep, true, picture); sound && n > 0 { // as a microphone gives it: once it has been heard
			err = out.Block(1, time.Duration(n-1)*watchStep, true, samples)
		}
	}
	return err
}

// BenchmarkFromTheCameraToAPhone gives the time from the filming of a part's last picture until a phone has checked the part. It includes
// the camera's own encoder, which holds its sound for about 0.1 s.
func BenchmarkFromTheCameraToAPhone(b *testing.B) {
	for _, mode := range []string{"passed", "transcoded"} {
		for _, sound := range []bool{false, true} {
			for _, delay := range []float64{0.3, 0.6} {
				b.Run(fmt.Sprintf("%s/sound=%v/delay=%v", mode, sound, delay), func(b *testing.B) {
					feed := venue.Feed{Name: "main", LiveDelaySeconds: delay, Preset: "ultrafast"}
					if mode == "passed" {
						feed.PassthroughKbps = []plan.Kbps{800}
					}
					ages, misdated := agesOfParts(b, feed, sound)
					b.ReportMetric(float64(misdated.Milliseconds()), "misdated-ms")
					b.ReportMetric(float64(ages[len(ages)/2].Milliseconds()), "median-ms")
					b.ReportMetric(float64(ages[len(ages)*95/100].Milliseconds()), "p95-ms")
				})
			}
		}
	}
}

func agesOfParts(b *testing.B, feed venue.Feed, sound bool) (ages []time.Duration, misdated time.Duration) {
	address := freeport.Address(b)
	feed.Source = "rtsp://" + strings.Replace(address, "127.0.0.1", "0.0.0.0", 1)
	r := rig.New(b, 2, func(v *venue.Venue) { v.Ladder, v.Feeds = plan.Ladder{800, 1400}, []venue.Feed{feed} })
	r.StartOrigins()
	r.Launch("L1", edge.Run)
	link, key := r.StartLink(0, nil), r.Keys(node.EncoderFolder).CameraKey
	var running sync.WaitGroup
	defer running.Wait()
	ctx, stop := context.WithTimeout(b.Context(), 16*time.Second)
	defer stop()
	running.Go(func() {
		_ = camera.Run(ctx, r.ClientOf(r.Venue, node.EncoderFolder), r.Venue, feed, key, new(node.Loop))
	})
	time.Sleep(time.Second / 2)
	sender := command(ctx, "ffmpeg -probesize 32 -f matroska -i - -c:v libx264 -preset ultrafast -tune zerolatency -threads 1 -g 60 -b:v 560k -maxrate 560k -bufsize 140k"+
		" -c:a aac -b:a 96k -max_interleave_delta 1 -muxdelay 0 -f rtsp -rtsp_transport tcp rtsp://"+address+"/live/"+key())
	sender.Stderr = os.Stderr
	in, err := sender.StdinPipe()
	rig.Must(b, err)
	rig.Must(b, sender.Start())
	began := time.Now().Add(time.Second / 2)
	running.Go(func() { _, _ = filmStopwatch(ctx, in, began, sound), sender.Wait() })

	var mu sync.Mutex
	var parts []viewer.Part
	sleep.For(ctx, 5*time.Second)
	r.OpenFan(viewer.Config{Ticket: r.Ticket(1), Paths: r.Paths(1), OnPart: func(p *viewer.Part) {
		mu.Lock()
		defer mu.Unlock()
		parts = append(parts, *p)
	}}).Watch(feed.Name)
	<-ctx.Done()
	mu.Lock()
	defer mu.Unlock()
	d, _ := link.Describe(feed.Name)
	first := -1 // the number of the picture with which segments begin
	for _, p := range parts {
		if p.Done.Sub(began) < 8*time.Second || p.Bytes == 0 {
			continue
		}
		if first < 0 && p.Index == 0 {
			video, err := link.Video(b.Context(), p.Ref)
			rig.Must(b, err)
			bars := run(b, slices.Concat(d.Renditions[p.Ref.Rung].Init, video), "ffmpeg -i - -frames 1 -vf crop=iw:16:0:8,scale=8:1:flags=neighbor -pix_fmt gray -f rawvideo -")
			first = 0
			for bit, grey := range []byte(bars) {
				first |= int(grey>>7) << bit
			}
			misdated = d.Dates.FilmedAt(p.Cadence.Time(p.Number())).Sub(media.InstantOf(began.Add(time.Duration(first) * watchStep)))
			misdated -= misdated.Round(plan.SegmentTime)
		}
		if last := first + p.Cadence.FramesBefore(p.Index+1, watchFrames) - 1; first >= 0 {
			ages = append(ages, (p.Done.Sub(began)-time.Duration(last)*watchStep)%plan.SegmentTime)
		}
	}
	if len(ages) == 0 {
		b.Fatal("no part was played")
	}
	slices.Sort(ages)
	return ages, misdated
}
