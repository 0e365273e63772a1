package timeline

import "time"

// When a picture arrives shows only that it was filmed before then. A camera that is always late looks like a prompt one, and a delay like
// a loss that the stamps hide. So a picture's capture time is, in this order:
//
//  1. The time of day that its source states, in whatever protocol, if that is plausible.
//  2. Its arrival, less the delay that the venue file declares. Users are told that this is an estimate.
//
// A source's clock may never have been set, and a relay may state when it sent a picture. So a stated time is plausible only if no picture
// has come before it was filmed, counting the declared delay, and one has come within MaxDelay of that.

const (
	// MaxDelay is the most undeclared delay that is believed of a source. Cuts wait no longer for its pictures.
	MaxDelay = 5 * time.Second
	// MarkReach is how far a picture's stamp may be past a Mark's, for that to be of this picture's run.
	MarkReach = hiccup
	// markLife is for how long the stamps carry a stated time on. RTCP states one about every 5 s, and drift adds 60 ms at most.
	markLife = time.Minute
	// markJitter is how far stated times may scatter without moving the capture times: a frame.
	markJitter = maxJitter / 3
)

// Mark is a source's statement of when the picture with some stamp was filmed.
type Mark struct {
	Stamp  time.Duration
	Filmed time.Time
	// FromStart says that the Stamp counts from the source's first picture.
	FromStart bool
}

// TimeOfNTP reads a time as RTCP and MP4 state it.
func TimeOfNTP(ntp uint64) time.Time {
	const from1900 = 2_208_988_800 // the difference wraps as the seconds do, in 2036
	return time.Unix(int64(uint32(ntp>>32)-from1900), int64(uint64(uint32(ntp))*1e9>>32))
}

// Capture follows the times that one connection of a source states. Its zero value has heard none.
type Capture struct {
	zero     time.Time     // when the feed's time 0 was filmed, by the last mark
	markedAt time.Duration // the feed's time of that mark's picture
	// How long after it was filmed that picture arrived, and the newest.
	markedDelay, delay time.Duration
	// Since zero last moved, a picture has come within MaxDelay, and one has come too soon.
	prompt, tooSoon bool
}

// Stated is a capture time that a source has stated.
type Stated struct {
	Filmed time.Time
	// Late is by how much the delay has grown since then. Until the next statement, that may as well be a loss which the stamps hide.
	Late time.Duration
}

// Picture takes in the one at a time of the feed: when it arrived, less the declared delay, and when it was filmed, or zero if that is not stated.
func (c *Capture) Picture(at time.Duration, arrived, filmed time.Time) {
	if zero := filmed.Add(-at); !filmed.IsZero() {
		if zero.Sub(c.zero).Abs() > markJitter {
			c.zero, c.prompt, c.tooSoon = zero, c.prompt && zero.Sub(c.zero).Abs() <= maxJitter, c.tooSoon && zero.After(c.zero.Add(-maxJitter))
		}
		c.markedAt, c.markedDelay = at, arrived.Sub(c.zero.Add(at))
	}
	if !c.zero.IsZero() {
		c.delay = arrived.Sub(c.zero.Add(at))
		c.prompt, c.tooSoon = c.prompt || c.delay <= MaxDelay, c.tooSoon || c.delay < -maxJitter/2
	}
}

// At gives the capture time of a time of the feed, which is near the newest picture's. It is zero unless a plausible one is stated.
func (c *Capture) At(at time.Duration) Stated {
	if !c.prompt || c.tooSoon || at-c.markedAt > markLife {
		return Stated{}
	}
	return Stated{c.zero.Add(at), max(0, c.delay-c.markedDelay)}
}

// Delay is how long after its stated time the newest picture arrived. It is not known until a time has been stated.
func (c *Capture) Delay() (_ time.Duration, known bool) { return c.delay, !c.zero.IsZero() }
