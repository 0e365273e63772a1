package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"

	"github.com/kestrel-fabric/kestrel/lab/baseline"
	"github.com/kestrel-fabric/kestrel/lab/drill"
	"github.com/kestrel-fabric/kestrel/lab/scenario/evening"
)

func init() {
	lab.Add("bench", "", "Drill match night in the largest hall that this machine can keep up with.", &benchCmd{})
}

type benchCmd struct {
	Out      string `required:"" placeholder:"DIR" help:"Where the records, the logs and the report go."`
	Seats    int    `help:"Play a hall of this size instead, whether it fits or not."`
	Baseline bool   `help:"Play it with nginx and tuned stock-style players, to compare."`
	Seed     uint64 `default:"1" help:"The same seed and size give the same evening."`
}

var fullHall = drill.Size{Seats: 9000, Links: 60, LinkKbps: 300_000}

const (
	// No core that we have met carries more than mostSeatsPerCore, so no larger hall is tried.
	mostSeatsPerCore = 400
	// With under leastSeats, the slowest 1% are a handful of viewings.
	leastSeats = 100
)

// Run plays smaller and smaller halls, each until it is clear that the machine does not keep up.
func (c *benchCmd) Run(ctx context.Context) error {
	if err := becomeAllowed(ctx); err != nil {
		return err
	}
	size := fullHall.Within(min(fullHall.Seats, mostSeatsPerCore*runtime.NumCPU()))
	if c.Seats > 0 {
		size = fullHall.Scaled(c.Seats)
	}
	for {
		last := c.Seats > 0 || size.Seats <= leastSeats
		overload, err := c.play(ctx, size, !last)
		if err != nil {
			return err
		}
		if overload == nil || last {
			return drill.Conclude(c.Out, os.Stdout)
		}
		fmt.Printf("%v\n\n", overload)
		size = fullHall.Within(max(leastSeats, overload.Fits.Seats))
	}
}

func (c *benchCmd) play(ctx context.Context, size drill.Size, giveUp bool) (*drill.Overload, error) {
	s, err := evening.Make("match-night", evening.Options{Seats: size.Seats, Links: size.Links, LinkKbps: size.LinkKbps, Seed: c.Seed})
	if err != nil {
		return nil, err
	}
	fmt.Printf("Playing %v. The full hall has %d seats.\n", size, fullHall.Seats)
	setup := drill.Setup{Scenario: s, Dir: c.Out, Progress: os.Stdout, GiveUp: giveUp}
	if c.Baseline {
		setup.Rival = baseline.Rival(baseline.Tuned, c.Out)
	}
	if err := drill.Run(ctx, setup); err != nil && !errors.Is(err, drill.ErrOverloaded) {
		return nil, err
	}
	account, err := drill.ReadAccount(c.Out)
	if err != nil {
		return nil, err
	}
	return account.Overload(s), nil
}
