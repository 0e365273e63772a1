// Package cue is the talk between a drill's runner and the processes that play the scenario for it. A process says how
// it is doing on its standard output, and is told the scenario's time 0 on its standard input.
package cue

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/record"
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
	var zero Moment
	told := make(chan error, 1)
	go func() { told <- json.NewDecoder(l.In).Decode(&zero) }()
	select {
	case <-ctx.Done():
		return Clock{}, ctx.Err()
	case err := <-told:
		if err != nil {
			return Clock{}, fmt.Errorf("read time 0: %w", err)
		}
		return Clock{time.Time(zero)}, nil
	}
}

// Moment is a time that one process can tell another on the same machine, though the machine's date is set in between.
type Moment time.Time

// uptime reads the same in every process.
var uptime = record.Clock{Boot: time.Unix(0, 0).UTC()}

func (m Moment) String() string { return uptime.Date(time.Time(m)).Format(time.RFC3339Nano) }

// MarshalText implements encoding.TextMarshaler.
func (m Moment) MarshalText() ([]byte, error) { return []byte(m.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (m *Moment) UnmarshalText(text []byte) error {
	date, err := time.Parse(time.RFC3339Nano, string(text))
	*m = Moment(uptime.When(date))
	return err
}

// Clock tells a scenario's time.
type Clock struct{ Zero time.Time }

// Tell sends time 0 to a process.
func (c Clock) Tell(w io.Writer) error { return json.NewEncoder(w).Encode(Moment(c.Zero)) }

// At is the moment of a scenario's time.
func (c Clock) At(seconds float64) time.Time { return c.Zero.Add(scenario.Duration(seconds)) }

// Reach waits for a scenario's time. It returns false if ctx ends first.
func (c Clock) Reach(ctx context.Context, seconds float64) bool {
	return sleep.For(ctx, time.Until(c.At(seconds)))
}
