package camera

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/camera/decode"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// pause befalls a camera in the middle of a segment, after 12.6 s of 26. It loses some time, of which its stamps show a part.
// What follows is held up, and then comes at some times the speed of filming.
type pause struct {
	lost, shown, heldUp time.Duration
	speed               float64
}

// outcome tells how much footage is misdated by over 0.1 s, and how many segments were cut short.
func (p pause) outcome(t *testing.T) (misdated time.Duration, holes int) {
	s, truth, holes := p.film(t)
	misdated, _, _ = judgeDates(s.feed, truth)
	return misdated, holes
}

// judgeDates tells how much footage is misdated by over 0.1 s, how much of that is not doubted, and how much is doubted.
func judgeDates(feed ingest.Feed, truth map[media.Position]time.Time) (misdated, silently, doubted time.Duration) {
	for at, filmed := range truth {
		wrong := feed.Dates.FilmedAt(media.Position(0).Until(at)).Sub(media.InstantOf(filmed)).Abs() > 100*time.Millisecond
		if wrong {
			misdated += media.PartTime
		}
		if slices.ContainsFunc(feed.Doubts.Stretches, func(s media.Stretch) bool { return s.From <= at && at < s.To }) {
			doubted += media.PartTime
		} else if wrong {
			silently += media.PartTime
		}
	}
	return misdated, silently, doubted
}

// film also tells when each part was filmed.
func (p pause) film(t *testing.T) (_ *sender, _ map[media.Position]time.Time, holes int) {
	const begins, length, rate = 12_600 * time.Millisecond, 26 * time.Second, fps(frameRate)
	pictureAt := func(at time.Duration) (stamp time.Duration, filmed, arrived time.Time) {
		if at < begins {
			return at, seqZero.Add(at), seqZero.Add(at)
		}
		gained := at - begins - time.Duration(float64(at-begins)/max(1, p.speed))
		return at + p.shown, seqZero.Add(at + p.lost), seqZero.Add(at + p.lost + max(0, p.heldUp-gained))
	}
	in := input{live: true, decode: func(_ context.Context, d *decode.Decoder) error {
		format := decode.Format{Size: topSize(oneRung), Layout: "yuv420p", Matrix: "bt709"}
		for frame := range rate.framesIn(length) {
			stamp, _, arrived := pictureAt(rate.timeOf(frame))
			d.Pictures <- decode.Frame{Stamp: stamp, Arrived: arrived, Format: format, Bytes: make([]byte, format.Size.Bytes())}
		}
		return nil
	}}
	s, truth := newSender(), map[media.Position]time.Time{}
	tr := transcoder{fps: rate, ladder: oneRung, preset: "ultrafast", log: slog.Default(), outages: new(outages)}
	use := tr.outages.around(s, func(f *footage) error {
		_, filmed, arrived := pictureAt(time.Duration(len(truth)) * media.PartTime)
		if truth[s.next] = filmed; s.next > 0 && truth[s.next-1].IsZero() {
			holes++
		}
		return s.send(f, arrived.Add(media.PartTime))
	})
	rig.Must(t, tr.run(t.Context(), in, func(stream io.Reader) error { return cut(stream, rate, use) }))
	return s, truth, holes
}

func TestAHiddenGapInASegmentIsAHoleAndADelayIsNot(t *testing.T) {
	t.Parallel()
	for p, want := range map[pause]int{
		{lost: 2 * time.Second, shown: 400 * time.Millisecond}: 1,
		{lost: 300 * time.Millisecond}:                         1,
		{heldUp: 2 * time.Second, speed: 20}:                   0,
		{heldUp: time.Second, speed: 1.3}:                      0,
	} {
		if misdated, holes := p.outcome(t); misdated > 0 || holes != want {
			t.Errorf("%+v: %v are misdated, and it has %d holes, want %d", p, misdated, holes, want)
		}
	}
}

func TestOnlyTheBacklogAfterAHiddenGapCanBeMisdated(t *testing.T) {
	t.Parallel()
	if misdated, _ := (pause{lost: 2 * time.Second, heldUp: time.Second, speed: 20}).outcome(t); misdated > time.Second+media.PartTime {
		t.Errorf("%v are misdated", misdated)
	}
}

// slowEncoder takes so long over each picture.
type slowEncoder time.Duration

func (e slowEncoder) Write(b []byte) (int, error) {
	if len(b) >= topSize(oneRung).Bytes() {
		time.Sleep(time.Duration(e))
	}
	return len(b), nil
}

func TestAStarvedEncoderSaysSo(t *testing.T) {
	for each, want := range map[time.Duration]int{30 * time.Millisecond: 0, 50 * time.Millisecond: 2} {
		synctest.Test(t, func(t *testing.T) {
			var log bytes.Buffer
			tr := transcoder{fps: frameRate, ladder: oneRung, log: slog.New(slog.NewTextHandler(&log, nil))}
			f := tr.newFeeder(input{}, slowEncoder(each), time.NewTimer(startTime))
			f.shown.Bytes = make([]byte, topSize(oneRung).Bytes())
			for range 15 * frameRate {
				rig.Must(t, f.show(t.Context()))
			}
			if strings.Count(log.String(), "\n") != want || strings.Count(log.String(), "short of processor time") != want {
				t.Errorf("at %v a picture it logs %q, want %d warnings", each, log.String(), want)
			}
		})
	}
}

func TestACameraThatCatchesUpSlowlyIsDatedByItsStamps(t *testing.T) {
	t.Parallel()
	for _, lost := range []time.Duration{0, 2 * time.Second} {
		if misdated, _ := (pause{lost: lost, shown: lost, heldUp: 900 * time.Millisecond, speed: 1.06}).outcome(t); misdated > 0 {
			t.Errorf("after a loss of %v, %v are misdated", lost, misdated)
		}
	}
}
