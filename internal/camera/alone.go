package camera

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/camera/decode"
	"github.com/kestrel-fabric/kestrel/internal/camera/side"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/timeline"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
)

// A source that has no track of pictures makes a take of sound alone, until it has one. A camera whose pictures are listed and do not come
// is off the air as ever, so that no fault passes for a radio.

const (
	// aloneAfter is how long a live source has to list its pictures after its first sound, since FLV with no metadata tells each track only as it begins.
	aloneAfter = 2 * time.Second
	// Silence fills a gap in the sound that is over leastGap, up to longestGap. A longer one is a hole in a live feed, and a jump in any other.
	leastGap, longestGap = 30 * time.Millisecond, 500 * time.Millisecond
)

// isAlone tells whether the sound that has come by an instant is to go on the air by itself.
func (f *feeder) isAlone(now time.Time) bool {
	f.firstHeard = cmp.Or(f.firstHeard, now)
	return f.radio != nil && f.out.frames == 0 && !f.decoder.Pictured() && (!f.decoder.Live() || now.Sub(f.firstHeard) >= aloneAfter)
}

// playAlone returns once the source has ended, or has a picture.
func (f *feeder) playAlone(ctx context.Context) error {
	defer func() { f.began = time.Now() }()
	defer f.watchdog.Reset(startTime)
	f.log.Info("the source has no picture, so the feed is sound alone")
	pictures := f.decoder.Pictures
	return f.radio(ctx, f.decoder, func(ctx context.Context) (decode.Frame, bool) {
		for f.watchdog.Reset(f.stallLimit()); !f.decoder.Pictured() && (pictures != nil || len(f.sounds) > 0); {
			select {
			case sound := <-f.sounds:
				if !sound.EndsPiece && !f.unscheduled(sound, &f.reached.sound) {
					f.watchdog.Reset(startTime) // it may have to wait for its turn
					return sound, true
				}
			case _, more := <-pictures:
				if !more {
					pictures = nil
				}
			case <-ctx.Done():
				return decode.Frame{}, false
			}
		}
		return decode.Frame{}, false
	})
}

// radio makes the parts of such a take. Its stamps are how long the sound has played.
type radio struct {
	side.Sound
	rungs int
	cut   time.Duration // up to which parts have been made

	mu     sync.Mutex    // guards the rest
	played time.Duration // by the end of the newest samples
	filmed time.Time     // when that was, at the latest
	holed  bool          // the source has been off the air since the last part
}

// playRadio sends all the sound that next gives.
func (st *station) playRadio(ctx context.Context, d *decode.Decoder, next func(context.Context) (decode.Frame, bool)) (err error) {
	defer st.sender.endShort()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	st.noteLive(d.Facts)
	s := st.sender
	s.stated, s.flushing, s.audit.counted, s.dater.starved = timeline.Stated{}, false, false, false // as an earlier connection's pictures left them
	r, began := &radio{rungs: len(st.ladder)}, time.Now()
	if schedule := d.Facts.Schedule.Load(); schedule != nil {
		began = cmp.Or(schedule.Due, began)
	}
	var samples int
	var due time.Duration // the stamp at which the sound so far ends
	lay := func(ctx context.Context) (side.Samples, bool) {
		sound, more := next(ctx)
		from, gap := timeline.LengthOf(int64(samples)), sound.Stamp-due
		due = sound.Stamp + timeline.LengthOf(int64(len(sound.Bytes)/timeline.SampleBytes))
		if samples > 0 && leastGap < gap && gap <= longestGap {
			sound.Bytes = append(make([]byte, int(gap*timeline.SampleRate/time.Second)*timeline.SampleBytes), sound.Bytes...)
		}
		holed := samples > 0 && gap > longestGap && d.Live()
		samples += len(sound.Bytes) / timeline.SampleBytes
		played := timeline.LengthOf(int64(samples))
		if !d.Live() {
			sound.Arrived = began.Add(played)
			sleep.For(ctx, time.Until(sound.Arrived))
		}
		st.meter.hear(0, sound.Bytes)
		r.mu.Lock()
		defer r.mu.Unlock()
		if more {
			r.played, r.filmed, r.holed = played, sound.Arrived.Add(time.Duration(d.Facts.Drift.Load())-d.Facts.Lag(st.delay(), 0)), r.holed || holed
		}
		return side.Samples{Stamp: from, Bytes: sound.Bytes}, more
	}
	ended := r.Encode(ctx, side.SoundKbps(st.ladder), 1, lay, func() {
		s.audit.unsure, s.skew = d.Facts.InDoubt(), st.client.Skew()
		if err = cmp.Or(err, r.send(s)); err != nil {
			stop()
		}
	})
	return cmp.Or(err, ended)
}

// send follows each frame that has been encoded.
func (r *radio) send(s *sender) error {
	r.mu.Lock()
	filmed, holed := r.filmed.Add(r.cut+media.PartTime-r.played), r.holed
	if r.holed = false; holed {
		r.cut = r.played
	}
	r.mu.Unlock()
	if holed {
		s.endShort()
	}
	if holed || r.Awaited(media.Usual.Place(s.next, 0), r.cut) {
		return nil
	}
	return s.send(r, filmed)
}

func (r *radio) take(at media.Position) (ingest.Part, error) {
	chunk, err := r.Part(media.Usual.Place(at, 0), r.cut)
	r.cut += media.PartTime
	return ingest.Part{chunk}, err
}

func (r *radio) declare(feed *ingest.Feed) {
	feed.Parts = 0
	feed.Inits, feed.Sound, feed.Captions = append([][]byte{side.SoundHeader}, make([][]byte, r.rungs-1)...), nil, nil
}
