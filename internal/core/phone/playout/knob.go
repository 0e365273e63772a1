package playout

import (
	"os"
	"strconv"
	"time"
)

// Knob is a trial's switch.
func Knob(name string, usual int) time.Duration {
	if n, err := strconv.Atoi(os.Getenv("K_" + name)); err == nil {
		return time.Duration(n)
	}
	return time.Duration(usual)
}
