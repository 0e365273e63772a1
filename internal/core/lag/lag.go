// Package lag tells a process that it is tired: so short of processor time that others should do its work. It is pure.
//
// Seen from outside, such a process is hard to tell from a sound one. It keeps its connections and answers every
// question, only some tens of milliseconds late, and so trips no time-out that is safe on a busy network. From inside it
// is plain: the process asks to be woken often, and is woken late.
package lag

import (
	"math"
	"time"
)

const (
	// Every is how long the process sleeps between two calls of Woke. A quota of processor time stops a process for the
	// rest of each 100 ms, and several sleeps must fit into that.
	Every = 20 * time.Millisecond
	// memory is the time constant of the average. It makes a process that runs a fifth of the time tired within 0.7 s,
	// and rested 1.2 s after that ends. A single stop must last 0.35 s.
	memory = 500 * time.Millisecond
	// A process is tired from when it has lately lost tiredAbove of its time until that is under restedBelow.
	tiredAbove, restedBelow = 0.5, 0.1
)

// Meter is ready to use, and starts rested at time 0 of a monotonic clock.
type Meter struct {
	woke  time.Duration
	lost  float64 // the share of recent time in which the process was due to run, and did not
	tired bool
}

// Woke is called after each sleep.
func (m *Meter) Woke(now time.Duration) {
	passed, lost := now-m.woke, 0.0
	if late := passed - Every; late > Every { // less is usual on any busy machine
		lost = float64(late) / float64(passed)
	}
	m.woke, m.lost = now, lost+(m.lost-lost)*math.Exp(-float64(passed)/float64(memory))
	m.tired = m.lost > tiredAbove || m.tired && m.lost > restedBelow
}

// Strained tells whether the process has lately lost more time than a rested one does. It is true sooner than Tired.
func (m *Meter) Strained() bool { return m.lost > restedBelow }

// Tired is as of the last Woke.
func (m *Meter) Tired() bool { return m.tired }
