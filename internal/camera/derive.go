package camera

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"sync"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"github.com/kestrel-fabric/kestrel/internal/camera/decode"
	"github.com/kestrel-fabric/kestrel/internal/camera/ffmpeg"
	"github.com/kestrel-fabric/kestrel/internal/camera/matroska"
	"github.com/kestrel-fabric/kestrel/internal/camera/passthrough"
	"github.com/kestrel-fabric/kestrel/internal/camera/tracks"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
)

// deriver encodes the lowest rung for an encoder that sends none, with the stamps and key frames of a picture that it does send.
type deriver struct {
	ladder  plan.Ladder
	kbps    plan.Kbps // of the picture
	cadence media.Cadence
	log     *slog.Logger
	give    func(passthrough.Frame)
	frames  chan derived
	behind  bool // a frame has found no room, so the rest wait for a key frame
}

type derived struct {
	passthrough.Frame
	step time.Duration
}

// add never waits.
func (d *deriver) add(f passthrough.Frame, step time.Duration) {
	if d.behind = d.behind && !f.IsKey() || len(f.Units) == 0 || len(d.frames) == cap(d.frames); !d.behind {
		d.frames <- derived{f, step}
	}
}

func (d *deriver) run(ctx context.Context) {
	told := sync.OnceFunc(func() {
		d.log.Info("the encoder sends no lowest rung, so that one is transcoded: add it there to save processor time", "set_kbps", d.kbps)
	})
	for next := (derived{}); ctx.Err() == nil; {
		if !next.IsKey() {
			next, _ = d.next(ctx, nil)
			continue
		}
		told()
		var err error
		if next, err = d.encode(ctx, next); err != nil && ctx.Err() == nil {
			d.log.Warn("cannot encode the lowest rung", "why", err)
			sleep.For(ctx, time.Second)
		}
	}
}

func (d *deriver) next(ctx context.Context, idle <-chan time.Time) (_ derived, ok bool) {
	select {
	case f := <-d.frames:
		return f, true
	case <-idle:
	case <-ctx.Done():
	}
	return derived{}, false
}

// thinned gives the filter and the option of x264 that bring a fast picture down to 25 or 30 frames a second. That halves the encoding, and
// each frame gets twice the bits. Parts that are too short to have two of those keep every frame.
func (d *deriver) thinned(step time.Duration) (filter, option string) {
	const fast, leastStep = time.Second / 48, 30 * time.Millisecond
	if step <= 0 || step > fast+time.Millisecond || d.cadence.PartTime() < 4*fast {
		return "", ""
	}
	kept := (leastStep + step - 1) / step * step
	return fmt.Sprintf("select='key+gte(t-prev_selected_t,%g)',", leastStep.Seconds()), fmt.Sprintf(":fps=%.3f", 1/kept.Seconds())
}

// encode runs one ffmpeg from a key frame until the frames stop, or one does not follow on. It returns that one.
func (d *deriver) encode(ctx context.Context, f derived) (next derived, err error) {
	size, kbps := sizeAt(d.ladder[0]), d.kbps
	thinning, rate := d.thinned(f.step)
	p, err := ffmpeg.Start(ctx, strings.Fields(fmt.Sprintf("-copyts -probesize 32 -thread_type slice -f matroska -i %s"+
		" -filter_threads 1 -vf "+thinning+"scale=%d:%d:force_original_aspect_ratio=decrease:force_divisible_by=2:flags=bilinear %s passthrough -enc_time_base 1/1000"+
		" -c:v libx264 -preset superfast -tune zerolatency -threads 1 -force_key_frames source -forced-idr 1 -x264-params keyint=infinite:scenecut=0"+rate+
		" -b:v %[5]dk -maxrate %[5]dk -bufsize %dk -flush_packets 1 -f flv %s",
		ffmpeg.In, size.width, size.height, ffmpeg.FrameRateOption(), kbps, kbps/4, ffmpeg.Out)), nil)
	if err != nil {
		return next, err
	}
	defer p.Close()
	var reading sync.WaitGroup
	reading.Go(func() {
		_ = tracks.Splitter{Open: decode.Skip, Coded: func(c tracks.Coded) { d.give(passthrough.Frame{Coded: c, Stream: passthrough.Derived}) }}.Split(p.Out)
		_, _ = io.Copy(io.Discard, p.Out) // Wait tells what went wrong
	})
	out := matroska.Writer{To: p.In}
	err = out.Begin(matroska.Track{Codec: matroska.H264, Step: f.step})
	for last, more := f, true; err == nil && more; {
		stream, _ := h264.AnnexB(f.Units).Marshal() // which cannot fail
		_ = p.In.SetWriteDeadline(time.Now().Add(stallTime))
		err = out.Block(0, f.PTS, f.IsKey(), stream)
		last = f
		f, more = d.next(ctx, time.After(stallTime))
		more = more && f.DTS > last.DTS && f.Stream == last.Stream && f.Track == last.Track
	}
	if _ = p.In.Close(); err != nil {
		p.Close()
	}
	reading.Wait()
	return f, p.Wait()
}
