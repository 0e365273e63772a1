// Package clock is the time of one step of a phone.
package clock

import (
	"math"
	"time"
)

// Never is later than any reading, and can still be added to.
const Never = time.Duration(math.MaxInt64 / 4)

// Clock is the time of one Advance, and collects the earliest time at which something will be due.
type Clock struct{ Now, Wake time.Duration }

// Reached tells whether it is time t yet. If not, the phone wakes then.
func (c *Clock) Reached(t time.Duration) bool {
	if c.Now < t {
		c.Wake = min(c.Wake, t)
	}
	return c.Now >= t
}

// At has nothing due.
func At(now time.Duration) *Clock { return &Clock{now, Never} }
