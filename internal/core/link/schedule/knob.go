package schedule

import (
	"os"
	"strconv"
	"time"
)

// knob is a trial's switch.
func knob(name string, usual int) time.Duration {
	if n, err := strconv.Atoi(os.Getenv("K_" + name)); err == nil {
		return time.Duration(n)
	}
	return time.Duration(usual)
}
