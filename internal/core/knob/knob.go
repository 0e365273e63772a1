// Package knob sets constants from the environment, for trials.
package knob

import (
	"os"
	"strconv"
	"time"
)

// F is a number.
func F(name string, usual float64) float64 {
	if v, err := strconv.ParseFloat(os.Getenv("K_"+name), 64); err == nil {
		return v
	}
	return usual
}

// D is a time in milliseconds.
func D(name string, usual float64) time.Duration { return time.Duration(F(name, usual) * 1e6) }

// On is a rule.
func On(name string) bool { return F(name, 1) != 0 }
