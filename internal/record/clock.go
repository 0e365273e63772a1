package record

import (
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// Clock dates records.
//
// A judge compares times from many machines to within milliseconds. Their dates cannot be trusted for that: they differ,
// and may be set at any moment. So a Clock counts a machine's uptime, which all its processes share and nobody can set,
// from a date that the drill has agreed on.
type Clock struct {
	// Boot is what the clock read when this machine's uptime was 0.
	Boot time.Time `json:"boot"`
}

// ClockReading makes the clock that reads date at the moment t.
func ClockReading(date, t time.Time) Clock { return Clock{date.Round(0).Add(-t.Sub(boot()))} }

// OwnClock has this machine's date as it is now, and follows no later change of it.
func OwnClock() Clock {
	now := time.Now()
	return ClockReading(now, now)
}

// Date is what the clock reads at a moment that derives from time.Now.
func (c Clock) Date(t time.Time) time.Time { return c.Boot.Add(t.Sub(boot())) }

// When is the moment at which the clock reads date.
func (c Clock) When(date time.Time) time.Time { return boot().Add(date.Sub(c.Boot)) }

// boot is when the uptime was 0. Go's monotonic clock is the uptime less a secret constant, so the two are read side by
// side, and the quickest reading is kept: the thread may be stopped in the middle of any one.
var boot = sync.OnceValue(func() (boot time.Time) {
	quickest := time.Hour
	for range 10 {
		var uptime unix.Timespec
		before := time.Now()
		_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &uptime) // fails only on the clock's name
		if took := time.Since(before); took < quickest {
			quickest, boot = took, before.Add(took/2-time.Duration(uptime.Nano()))
		}
	}
	return boot
})
