package camera

import (
	"cmp"
	"context"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/camera/decode"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
)

// A source is live and sends at its own pace, or is a recording and is paced here, or is live and paced: it has a decode.Schedule.

// takeFacts comes before each frame. A source that may be live is so by the decoder's word, until it is further ahead of the clock than a
// camera can be. From there on it is paced.
func (f *feeder) takeFacts() {
	if f.decoder.Facts.Spliced.Load() {
		f.timeline.ExpectJump()
	}
	if f.decoder.Facts.Related.Swap(false) {
		f.timeline.Relate()
	}
	if !f.mayBeLive {
		return
	}
	const drift = 1000 // no camera's clock gains one part in so many
	played, passed := f.timeOf(f.out.frames+f.skipped), time.Since(f.began)
	if schedule := f.decoder.Facts.Schedule.Load(); schedule != nil {
		f.mayBeLive, f.began, f.timeline.Scheduled = false, cmp.Or(schedule.Due, time.Now()), true
		f.log.Info("playing a live playlist", "behind_ms", schedule.Lag.Milliseconds())
	} else if played > passed+passed/drift+maxStored+time.Duration(f.decoder.Facts.Stored.Load()) && !f.told.Live {
		f.decoder.Facts.Guessed.Store(true)
		f.mayBeLive, f.began, *f.repeats = false, time.Now().Add(-played), repeats{}
	}
	f.timeline.Live = f.mayBeLive && f.decoder.Live()
}

// ended forgets a source that has come whole at over twice its speed, and so is a short recording.
func (f *feeder) ended() {
	if f.mayBeLive && !f.told.Live && !f.repeats.returned && f.timeOf(f.out.frames) > 2*f.shown.Arrived.Sub(f.repeats.first.Arrived) {
		*f.repeats = repeats{}
	}
}

// repeated tells whether a camera has given a picture before.
func (f *feeder) repeated(picture decode.Frame) bool {
	return (f.timeline.Live || f.timeline.Scheduled || len(f.repeats.seen) > 0) && f.repeats.has(picture)
}

// awaitTurn paces a source, up to so many frames beyond those that it has had.
func (f *feeder) awaitTurn(ctx context.Context, frames int) {
	if !f.timeline.Live && f.frames == 0 {
		wait := time.Until(f.began.Add(f.timeOf(f.out.frames + f.skipped + frames)))
		f.watchdog.Reset(max(0, wait) + f.stallLimit())
		sleep.For(ctx, wait)
	}
}

// maxRewind is how long before its schedule ffmpeg may begin a source.
const maxRewind = 2 * time.Minute

// unscheduled tells whether a frame of a Stamped source is from before its start, or has come before. reached is its track's highest stamp.
func (f *feeder) unscheduled(frame decode.Frame, reached *time.Duration) bool {
	schedule := f.decoder.Facts.Schedule.Load()
	if schedule == nil || !schedule.Stamped {
		return false
	}
	early, back := schedule.From-frame.Stamp, *reached-frame.Stamp
	// ffmpeg may go back by all that a manifest lists. What only seems to, after one wild stamp, is still due.
	overdue := schedule.Lag > 0 && time.Since(schedule.Due.Add(-early)) > maxStored/2
	if schedule.Lag > 0 && f.timeOf(1)/2 < early && early < maxRewind || *reached != 0 && 0 <= back && (back < maxStored || overdue) {
		return true
	}
	*reached = frame.Stamp
	return false
}

// scheduleFirst makes the first picture of a Stamped source due by its stamp.
func (f *feeder) scheduleFirst(stamp time.Duration) {
	schedule := f.decoder.Facts.Schedule.Load()
	if schedule == nil || !schedule.Stamped || schedule.Lag == 0 {
		return
	}
	if due := schedule.Due.Add(stamp - schedule.From); stamp > schedule.From-maxRewind && time.Until(due) <= schedule.Lag {
		f.began = due
	} else {
		f.decoder.Facts.Guessed.Store(true)
	}
}
