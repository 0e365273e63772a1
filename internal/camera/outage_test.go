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

func TestAnOutageIsAHoleAndNotAFrozenPicture(t *testing.T) {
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
			s := newSender()
			tr := transcoder{fps: frameRate, ladder: oneRung, preset: "ultrafast", log: slog.Default(), outages: new(outages)}
			use := tr.outages.around(s, func(f *footage) error {
				late := time.Duration(s.next.Seq()/6) * time.Minute // so only the stamps can tell the new date
				return s.send(f, seqZero.Add(late+media.Position(0).Until(s.next+1)))
			})
			rig.Must(t, tr.run(t.Context(), interrupted(c.from, c.to, c.soundGoesOn), func(stream io.Reader) error { return cut(stream, frameRate, use) }))
			before, after, parts := movieStart(s.feed), movieStart(s.feed), 0
			for _, p := range s.posted() {
				if video := played(p.Parts[len(p.Parts)-1]); p.Seq < 6 {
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
func TestFillerDoesNotMakeThePartBeforeAnOutageSeemEarly(t *testing.T) {
	const gap, filler = 700 * time.Millisecond, 1800 * time.Millisecond
	s, ahead := newSender(), new(outages)
	ahead.add(outage{from: 1, to: media.Parts, later: gap - filler})
	f := &footage{fps: frameRate, parameters: [][]byte{nil}}
	f.frames = [][][]byte{slices.Repeat([][]byte{{1}}, f.framesIn(filler+2*media.PartTime))}
	rig.Must(t, ahead.around(s, func(f *footage) error { return s.sendLive(f, seqZero.Add(gap+2*media.PartTime)) })(f))
	if off := s.feed.Dates.FilmedAt(0).Sub(media.InstantOf(seqZero)); off != 0 {
		t.Errorf("it is misdated by %v", off)
	}
}

// misdating films 12 s, loses 2 s, and films 12 s more. It returns by how much the final dates are off at worst. The stamps show only some of the gap.
// What follows the gap is held up for a time, and then comes at once.
func misdating(t *testing.T, shown, heldUp time.Duration) (worst time.Duration) {
	const half, gap = 12 * time.Second, 2 * time.Second
	rate := fps(frameRate)
	filmed := func(at time.Duration) time.Time {
		if at >= half {
			at += gap
		}
		return seqZero.Add(at)
	}
	arrived := func(at time.Duration) time.Time {
		if at >= half {
			at = max(at, half+heldUp)
		}
		return filmed(at)
	}
	in := input{live: true, decode: func(_ context.Context, d *decode.Decoder) error {
		size := topSize(oneRung)
		for frame := range rate.framesIn(2 * half) {
			at := rate.timeOf(frame)
			d.Pictures <- decode.Frame{
				Stamp: at + at/half*shown, Arrived: arrived(at), Format: decode.Format{Size: size, Layout: "yuv420p", Matrix: "bt709"}, Bytes: make([]byte, size.Bytes()),
			}
		}
		return nil
	}}
	s := newSender()
	tr := transcoder{fps: rate, ladder: oneRung, preset: "ultrafast", log: slog.Default(), outages: new(outages)}
	use := tr.outages.around(s, func(f *footage) error {
		return s.send(f, arrived(media.Position(0).Until(s.next)).Add(media.PartTime))
	})
	rig.Must(t, tr.run(t.Context(), in, func(stream io.Reader) error { return cut(stream, rate, use) }))
	for at := time.Duration(0); at < 2*half; at += time.Second {
		worst = max(worst, s.feed.Dates.FilmedAt(at).Sub(media.InstantOf(filmed(at))).Abs())
	}
	return worst
}

func TestAnOutageThatIsLongerThanItsStampsSayIsDatedByTheClock(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ shown, heldUp time.Duration }{{time.Second, 0}, {time.Second, 3 * time.Second}, {2 * time.Second, 3 * time.Second}} {
		if off := misdating(t, c.shown, c.heldUp); off > time.Millisecond {
			t.Errorf("%+v is misdated by %v", c, off)
		}
	}
}

func TestAGapThatTheStampsHideIsDatedByTheClock(t *testing.T) {
	if off := misdating(t, 0, 0); off > time.Millisecond {
		t.Errorf("it is misdated by %v", off)
	}
}

// The camera's stamps are true. Twice it loses 1 s and is 1 s late for 4 s, and then it hangs up.
func TestACameraThatReturnsLateAgainAndAgainIsDatedByItsStamps(t *testing.T) {
	const began = media.Instant(1e12)
	var d dater
	lost := func(seq int) time.Duration { return time.Duration(max(0, seq/2-2)) * time.Second }
	for at := range media.PositionOf(10, 0) {
		if at == media.PositionOf(6, 0) || at == media.PositionOf(8, 0) {
			d.shift(time.Second)
			d.doubt()
		}
		d.see(at, began.Add(media.Position(0).Until(at+1)+lost(at.Seq())+min(lost(at.Seq()), time.Second)))
	}
	d.drop()
	for seq := range 10 {
		at := media.Position(0).Until(media.PositionOf(seq, 0))
		if off := d.dates.FilmedAt(at).Sub(began.Add(at + lost(seq))); off != 0 {
			t.Errorf("seq %d is misdated by %v", seq, off)
		}
	}
}

func TestASourceCatchesUpWithTheTimeThatItTookToOpen(t *testing.T) {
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
