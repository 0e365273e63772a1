package decode

import (
	"slices"
	"sync/atomic"
	"time"
)

// Facts is what a source's protocol states, beside its frames. Whoever speaks that protocol sets them.
type Facts struct {
	// Schedule is set before the first frame of a camera that comes in whole segments.
	Schedule atomic.Pointer[Schedule]
	// Drift is by how much later its pictures are now filmed than its Lag says, as a time.Duration.
	Drift atomic.Int64
	// Unsure says that nothing tells just when the pictures that now come were filmed.
	Unsure atomic.Bool
	// Starved says that the pictures have long been waiting for the encoder, and Apart that the sound may be out of step with them.
	Starved, Apart atomic.Bool
	// Guessed says that the source is paced though nothing tells how far behind its camera that is, if it has one.
	Guessed atomic.Bool
	// Stored is how far ahead of the clock a live source was, as a time.Duration, when it had stopped gaining.
	Stored atomic.Int64
	// Counted says that the source has no stamps.
	Counted atomic.Bool
	// Ended says that all of the source has been decoded.
	Ended atomic.Bool
	// Spliced says that a step of the stamps may be where pieces were joined.
	Spliced atomic.Bool

	// Related says that the source has just told how the stamps of its tracks relate. Its reader clears it.
	Related atomic.Bool
	// Receipts may have when its first pictures came.
	Receipts Receipts
	// Marks has the capture times that it states.
	Marks Marks

	// A live picture is encoded only once so many more have come, at least a step apart.
	held, step atomic.Int64
}

// sureStep is the longest time for a picture at which one more or less being held does not matter.
const sureStep = 105 * time.Millisecond

// Lag is how long ago the picture that is encoded now was filmed, beyond what is so of any camera that sends one for each frame.
// delay is what the venue file gives.
func (f *Facts) Lag(delay, frame time.Duration) time.Duration {
	if schedule := f.Schedule.Load(); schedule != nil {
		return max(delay, schedule.Lag)
	}
	return delay + max(0, time.Duration(f.held.Load())*(time.Duration(f.step.Load())-frame))
}

// Transit is how long a prompt picture takes from its arrival until it is encoded, if it is one for each frame.
func (f *Facts) Transit(frame time.Duration) time.Duration {
	const coding = 50 * time.Millisecond
	return time.Duration(f.held.Load())*frame + coding
}

// InDoubt tells whether Lag may be off by over 0.1 s however prompt the encoder is, or may not hold for the sound.
func (f *Facts) InDoubt() bool {
	return f.Unsure.Load() || f.Apart.Load() || f.Guessed.Load() || time.Duration(f.step.Load()) > sureStep
}

// unendedPictures is how many wait in the demuxer. Where pictures come with no length, only the next tells where one ends. MPEG-TS has that twice.
func unendedPictures(opened frameLog) int64 {
	switch {
	case opened.container == "mpegts":
		return 2
	case opened.container == opened.codec && opened.codec != "flv":
		return 1
	}
	return 0
}

// stepWatch finds the shortest of the last steps between a source's pictures. A gap or a still does not lengthen that.
type stepWatch struct {
	last  time.Duration
	steps [5]time.Duration
	count int
}

func (w *stepWatch) next(stamp time.Duration) time.Duration {
	w.steps[w.count%len(w.steps)], w.last = (stamp - w.last).Abs(), stamp
	w.count++
	return slices.Min(w.steps[:])
}

// Schedule says when to show a source's first picture, and how long before that it was filmed. Both are zero if they are not known.
type Schedule struct {
	Due time.Time
	Lag time.Duration
	// Stamped says that the source may begin too early, and give pictures twice. Due is then for the picture with the stamp From.
	Stamped bool
	From    time.Duration
}
