//go:build linux || darwin

package viewer

import (
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// asked is the kernel's last answer. To ask takes two system calls, and a phone reads its clock twice for each message.
var asked atomic.Pointer[answer]

type answer struct {
	at    time.Time
	slept time.Duration
}

// suspended asks the kernel whenever the date has moved against the monotonic clock, as it does in any sleep. A sleep could hide behind
// a step of the date by just as much, so it also asks every askAgainAfter.
func suspended() time.Duration {
	const askAgainAfter = 20 * time.Millisecond
	now := time.Now()
	if last := asked.Load(); last != nil {
		if awake := now.Sub(last.at); awake < askAgainAfter && (now.Round(0).Sub(last.at)-awake).Abs() < time.Millisecond {
			return last.slept
		}
	}
	var all, awake unix.Timespec
	if unix.ClockGettime(clockWithSleep, &all) != nil || unix.ClockGettime(clockWithoutSleep, &awake) != nil {
		return 0
	}
	slept := time.Duration(all.Nano() - awake.Nano())
	asked.Store(&answer{now, slept})
	return slept
}
