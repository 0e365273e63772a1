package viewer

import "time"

// clock is the phone's time. Go's monotonic clock stands still while the device is suspended, but a grant must age then too, or a phone
// would wake up with one that ran out long ago. So the time that the device has slept is added.
type clock struct {
	zero time.Time // a reading plus zero is a time.Time, until the next sleep
	// suspended is at most how long the device has slept since it booted, and counted is how much of that has been seen.
	suspended func() time.Duration
	counted   time.Duration
}

func newClock() clock { return clock{time.Now(), suspended, suspended()} }

func (c *clock) now() time.Duration {
	if slept := c.suspended() - c.counted; slept > time.Millisecond { // less is the error of a reading
		now := time.Now()
		c.zero, c.counted = now.Add(-now.Sub(c.zero)-slept), c.counted+slept
	}
	return time.Since(c.zero)
}
