// Package cue is the talk between a drill's runner and the processes that play the scenario for it. A process says how
// it is doing on its standard output, and is told the scenario's time 0 on its standard input.
package cue

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// Status is how a process is doing. Its first says that it is ready for time 0.
type Status struct {
	// Unconnected counts the paths that had not connected when it gave up waiting for them.
	Unconnected int
	// Segments have begun to play since the last Status, with these Bytes in all.
	Segments, Bytes int
	// Late is the longest that a tap or a timer was held up since the last Status.
	Late time.Duration
	// Stalled is how much of that time its phones' sockets went unread, as receiver.Receiver counts it.
	Stalled time.Duration
}

// Line is a process's end of the talk.
type Line struct {
	In  io.Reader
	Out io.Writer
}

// Say sends a status. Nothing is lost if the runner has stopped listening.
func (l Line) Say(s Status) { _ = json.NewEncoder(l.Out).Encode(s) }

// Await waits to be told time 0.
func (l Line) Await(ctx context.Context) (Clock, error) {
	var zero time.Time
	told := make(chan error, 1)
	go func() { told <- json.NewDecoder(l.In).Decode(&zero) }()
	select {
	case <-ctx.Done():
		return Clock{}, ctx.Err()
	case err := <-told:
		if err != nil {
			return Clock{}, fmt.Errorf("read time 0: %w", err)
		}
		return ClockAt(zero), nil
	}
}

// Clock tells a scenario's time.
type Clock struct{ Zero time.Time }

// ClockAt makes a clock that will not follow later jumps of the machine's.
func ClockAt(zero time.Time) Clock {
	now := time.Now()
	return Clock{now.Add(zero.Sub(now))}
}

// Tell sends time 0 to a process.
func (c Clock) Tell(w io.Writer) error { return json.NewEncoder(w).Encode(c.Zero) }

// At is the moment of a scenario's time.
func (c Clock) At(seconds float64) time.Time { return c.Zero.Add(scenario.Duration(seconds)) }

// Wall is t by this clock. A time's own wall reading can be a little off, enough to put a request before its tap.
func (c Clock) Wall(t time.Time) time.Time { return c.Zero.Add(t.Sub(c.Zero)) }

// Reach waits for a scenario's time. It returns false if ctx ends first.
func (c Clock) Reach(ctx context.Context, seconds float64) bool {
	return sleep.For(ctx, time.Until(c.At(seconds)))
}
