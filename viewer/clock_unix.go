//go:build linux || darwin

package viewer

import (
	"time"

	"golang.org/x/sys/unix"
)

func suspended() time.Duration {
	var all, awake unix.Timespec
	if unix.ClockGettime(clockWithSleep, &all) != nil || unix.ClockGettime(clockWithoutSleep, &awake) != nil {
		return 0
	}
	return time.Duration(all.Nano() - awake.Nano())
}
