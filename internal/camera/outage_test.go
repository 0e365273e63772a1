package camera

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/camera/decode"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// interrupted is a live source that lacks the pictures from one frame up to another, and ends 4 s later. It flashes and beeps at each odd second, by
// the count of its frames since it came or returned.
func interrupted(from, to int, soundGoesOn bool) input {
	return input{live: true, decode: func(_ context.Context, d *decode.Decoder) error {
		size := topSize(oneRung)
		format := decode.Format{Size: size, Layout: "yuv420p", Matrix: "bt709"}
		for frame := range to + 4*frameRate {
			count, stamp, level := frame, fps(frameRate).timeOf(frame), byte(0)
			if frame >= to {
				count -= to
			}
			if count%(2*frameRate)/partFrames == media.Parts/2 {
				level = 0x70
			}
			filmed := frame < from || frame >= to
			if filmed || soundGoesOn {
				d.Sound <- decode.Frame{Stamp: stamp, Arrived: seqZero.Add(stamp), Bytes: bytes.Repeat([]byte{level}, fps(frameRate).soundBytes(1))}
			}
			if filmed {
				d.Pictures <- decode.Frame{Stamp: stamp, Arrived: seqZero.Add(stamp), Format: format, Bytes: bytes.Repeat([]byte{level}, size.Bytes())}
			}
		}
		return nil
	}}
}

func TestBugAnOutageIsAHoleAndNotAFrozenPicture(t *testing.T) {
	for name, c := range map[string]struct {
		from, to    int
		soundGoesOn bool
	}{
		"of 4 s":                   {from: 345, to: 465},
		"shorter than its filler":  {from: 337, to: 356},
		"in a segment's last part": {from: 357, to: 400},
		"of the pictures alone":    {from: 342, to: 800, soundGoesOn: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := &sender{queue: make(chan parcel, 1000)}
			tr := transcoder{fps: frameRate, ladder: oneRung, preset: "ultrafast", log: slog.Default(), outages: new(outages)}
			use := tr.outages.around(s, func(f *footage) error {
				late := time.Duration(s.next.Seq()/6) * time.Minute // so only the stamps can tell the new date
				return s.send(f, seqZero.Add(late+media.Position(0).Until(s.next+1)))
			})
			rig.Must(t, tr.run(t.Context(), interrupted(c.from, c.to, c.soundGoesOn), func(stream io.Reader) error { return cut(stream, frameRate, use) }))
			close(s.queue)
			before, after, parts := movie(slices.Clone(s.feed.Inits[0])), movie(slices.Clone(s.feed.Inits[0])), 0
			for p := range s.queue {
				if video := p.parts[len(p.parts)-1][0]; p.seq < 6 {
					before, parts = append(before, video...), parts+min(len(video), 1)
				} else {
					after = append(after, video...)
				}
			}
			before.wantInStep(t, 12, 0)
			after.wantInStep(t, 4, 0)
			off := s.feed.Dates.FilmedAt(12 * time.Second).Sub(media.InstantOf(seqZero.Add(tr.timeOf(c.to))))
			if want := (c.from + partFrames - 1) / partFrames; parts != want || off.Abs() > time.Millisecond {
				t.Errorf("%d parts come before it, want %d, and what follows is misdated by %v", parts, want, off)
			}
		})
	}
}

// The last part before a gap of 0.7 s has waited for its sound, and 1.8 s of filler and a part of new pictures have come behind it.
func TestBugFillerDoesNotMakeThePartBeforeAnOutageSeemEarly(t *testing.T) {
	const gap, filler = 700 * time.Millisecond, 1800 * time.Millisecond
	s, ahead := &sender{queue: make(chan parcel, 1)}, new(outages)
	ahead.add(outage{from: 1, to: media.Parts, later: gap - filler})
	f := &footage{fps: frameRate, parameters: [][]byte{nil}}
	f.frames = [][][]byte{slices.Repeat([][]byte{{1}}, f.framesIn(filler+2*media.PartTime))}
	rig.Must(t, ahead.around(s, func(f *footage) error { return s.sendLive(f, seqZero.Add(gap+2*media.PartTime)) })(f))
	if off := s.feed.Dates.FilmedAt(0).Sub(media.InstantOf(seqZero)); off != 0 {
		t.Errorf("it is misdated by %v", off)
	}
}

func TestBugASourceCatchesUpWithTheTimeThatItTookToOpen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := transcoder{fps: frameRate, ladder: oneRung}.newFeeder(input{}, io.Discard, time.NewTimer(startTime))
		time.Sleep(5 * time.Second)
		opened := time.Now()
		for range 6*frameRate + 1 {
			rig.Must(t, f.show(t.Context()))
		}
		if took := time.Since(opened); took != time.Second {
			t.Errorf("after 5 s to open, its first 6 s take %v more", took)
		}
	})
}
