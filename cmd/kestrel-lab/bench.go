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
	lab.Add("bench", "", "Drill match night on three edges, in the largest hall that this machine can keep up with.", &benchCmd{})
}

type benchCmd struct {
	Out   string `required:"" placeholder:"DIR" help:"Where the records, the logs and the report go."`
	Seats int    `help:"Play a hall of this size instead, whether it fits or not."`
	// Baseline gives the figures to compare with: on match night a wait of 1.8 s at quality 0.82. It is off because it tests nginx and
	// not Kestrel. Turn it on to make that comparison on your own machine (journal/drill-baseline.md).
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

func (c *benchCmd) Run(ctx context.Context) error {
	if err := becomeAllowed(ctx); err != nil {
		return err
	}
	_, _, err := largestHall(c.Seats, runtime.NumCPU(), func(size drill.Size, giveUp bool) (*drill.Overload, error) { return c.play(ctx, size, giveUp) })
	if err != nil {
		return err
	}
	return drill.Conclude(c.Out, os.Stdout)
}

// largestHall plays smaller and smaller halls, each until it is clear that the cores do not keep up, or else one of so many
// seats. It returns the last, which was played to its end, and why even that did not fit.
func largestHall(seats, cores int, play func(size drill.Size, giveUp bool) (*drill.Overload, error)) (drill.Size, *drill.Overload, error) {
	size := fullHall.Within(min(fullHall.Seats, mostSeatsPerCore*cores))
	if seats > 0 {
		size = fullHall.Scaled(seats)
	}
	for {
		fmt.Printf("Playing %v. The full hall has %d seats.\n", size, fullHall.Seats)
		last := seats > 0 || size.Seats <= leastSeats
		overload, err := play(size, !last)
		if err != nil || overload == nil || last {
			return size, overload, err
		}
		fmt.Printf("%v\n\n", overload)
		size = fullHall.Within(max(leastSeats, overload.Fits.Seats))
	}
}

func (c *benchCmd) play(ctx context.Context, size drill.Size, giveUp bool) (*drill.Overload, error) {
	s, err := evening.Make("edge-night", evening.Options{Seats: size.Seats, Links: size.Links, LinkKbps: size.LinkKbps, Seed: c.Seed})
	if err != nil {
		return nil, err
	}
	setup := drill.Setup{Scenario: s, Dir: c.Out, Progress: os.Stdout, GiveUp: giveUp}
	if c.Baseline {
		setup.Rival = baseline.Rival(baseline.Tuned, c.Out)
	}
	account, err := playOrGiveUp(ctx, setup)
	if err != nil {
		return nil, err
	}
	return account.Overload(s), nil
}

func playOrGiveUp(ctx context.Context, setup drill.Setup) (*drill.Account, error) {
	if err := drill.Run(ctx, setup); err != nil && !errors.Is(err, drill.ErrOverloaded) {
		return nil, err
	}
	return drill.ReadAccount(setup.Dir)
}
