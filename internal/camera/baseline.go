package camera

import "time"

// baselineDrift is the most that a camera's own clock is taken to lose in datingParts.
const baselineDrift = 25 * time.Millisecond

// baseline follows the zero that a source's parts would have if they were as prompt as they once were, however long ago that was.
// It moves with the drift of the camera's clock, and not with a step. It goes by the promptest part of each round of datingParts.
type baseline struct {
	zero       time.Duration // 0 until a round is over
	last, best time.Duration // of the last round, and of this one
	parts      int           // of this round
	read       time.Time     // the last reading of our own clock
	skew       time.Duration // and of the origins' against that
}

func (b *baseline) see(zero time.Duration) {
	if b.parts++; b.parts == 1 || zero < b.best {
		b.best = zero
	}
	if b.parts < datingParts {
		return
	}
	switch moved := b.best - b.last; {
	case b.zero == 0:
		b.zero, b.last = b.best, b.best
	case !exceeds(b.best, b.zero):
		b.zero += baselineDrift
	case moved.Abs() <= baselineDrift:
		b.zero += moved
	}
	// One round sets no standard: a decoder that is replaced gives up early what it has held.
	b.zero, b.last, b.parts = min(b.zero, max(b.last, b.best)), b.best, 0
}

// followClock begins anew if the clock has been set, which moves every zero and delays nothing.
func (b *baseline) followClock(now time.Time, skew time.Duration) {
	if set := now.Round(0).Sub(b.read) - now.Sub(b.read) + skew - b.skew; set.Abs() > baselineDrift {
		*b = baseline{}
	}
	b.read, b.skew = now, skew
}

// exceeds tells whether a zero is too late to be that of a prompt part, by a baseline's.
func exceeds(zero, baseline time.Duration) bool { return baseline != 0 && zero > baseline+mostError }
