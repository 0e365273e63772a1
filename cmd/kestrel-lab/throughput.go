package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	"github.com/kestrel-fabric/kestrel/lab/baseline"
	"github.com/kestrel-fabric/kestrel/lab/drill"
	"github.com/kestrel-fabric/kestrel/lab/judge"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
	"github.com/kestrel-fabric/kestrel/lab/scenario/evening"
)

func init() {
	lab.Add("throughput", "", "Find the largest full house that one edge serves on so many cores, and play the same with nginx.", &throughputCmd{})
}

type throughputCmd struct {
	Out          string `required:"" placeholder:"DIR" help:"Where the drills go."`
	Cores        []int  `default:"1,2,4,8" help:"The edge's. The crowd and the other nodes need three times as many."`
	SeatsPerCore int    `default:"900" help:"Where the search begins."`
	// ShortTrains shows what an edge costs on a machine that lacks kestrel-link.sysctl. It is off because the package installs that. Turn it
	// on to size a server whose kernel you cannot set (journal/roofline.md).
	ShortTrains bool `help:"Leave the length of TCP's trains to Linux's defaults."`
}

const (
	// The house has come in and climbed by steadyFromS.
	throughputS, steadyFromS = 36, 22
	// A hall is served if fans wait no longer than mostWaitS, and the edge keeps so much of its links full.
	mostWaitS, leastFill = 0.25, 0.95
	// Each hall of a search differs from the last by sizeStep.
	sizeStep = 1.25
)

// carried is one drill's result. The rates are of its steady part.
type carried struct {
	seats                       int
	gbits, cores, fill, waitP99 float64
	held, crowdBehind           bool
}

func (c carried) served() bool { return c.held && c.waitP99 < mostWaitS && c.fill >= leastFill }

func (c carried) String() string {
	line := fmt.Sprintf("%5d viewers, %5.2f Gbit/s (%.0f%% of the links) on %.2f busy cores, p99 wait %.3f s", c.seats, c.gbits, 100*c.fill, c.cores, c.waitP99)
	if c.crowdBehind {
		line += "; the machine did not keep up"
	}
	return line
}

func (c *throughputCmd) Run(ctx context.Context) error {
	if len(c.Cores) == 0 || slices.Min(c.Cores) < 1 || c.SeatsPerCore < leastSeats {
		return fmt.Errorf("--cores must be 1 or more, and --seats-per-core %d or more", leastSeats)
	}
	if err := becomeAllowed(ctx); err != nil {
		return err
	}
	var summary string
	for _, cores := range c.Cores {
		if 4*cores > runtime.NumCPU() {
			summary += fmt.Sprintf("cores %d: left out, since it takes a machine of %d\n", cores, 4*cores)
			continue
		}
		most, err := mostServed(cores*c.SeatsPerCore, func(seats int) (carried, error) { return c.play(ctx, "kestrel", cores, seats) })
		if err != nil {
			return err
		}
		if most.seats == 0 {
			summary += fmt.Sprintf("cores %d: no hall was served; try a smaller --seats-per-core\n", cores)
			continue
		}
		rival, err := c.play(ctx, "nginx", cores, most.seats)
		if err != nil {
			return err
		}
		summary += fmt.Sprintf("cores %d: kestrel %v\ncores %d: nginx   %v\n", cores, most, cores, rival)
	}
	fmt.Print("\nThe most that one edge served:\n", summary)
	return nil
}

// mostServed plays larger halls until one is not served, or else smaller ones until one is, down to half. It is zero if none was.
func mostServed(first int, play func(seats int) (carried, error)) (most carried, err error) {
	for seats := float64(first); seats >= float64(first)/2; {
		got, err := play(int(seats))
		switch {
		case err != nil:
			return most, err
		case got.served() && seats < float64(first):
			return got, nil
		case got.served():
			most, seats = got, seats*sizeStep
		case most.seats > 0:
			return most, nil
		default:
			seats /= sizeStep
		}
	}
	return most, nil
}

func (c *throughputCmd) play(ctx context.Context, server string, cores, seats int) (carried, error) {
	size := fullHall.Scaled(seats)
	s, err := evening.Make("full-house", evening.Options{Seats: size.Seats, Links: size.Links, LinkKbps: size.LinkKbps, Edges: 1, Seed: 1})
	if err != nil {
		return carried{}, err
	}
	s.DurationS, s.Events = throughputS, slices.DeleteFunc(s.Events, func(e scenario.Event) bool { return e.AtS >= throughputS })
	setup := drill.Setup{
		Scenario: s, Dir: filepath.Join(c.Out, fmt.Sprintf("%s-%d-%d", server, cores, seats)),
		Squeeze: drill.Squeeze{Cores: float64(cores)}, EdgeThreads: cores, ShortTrains: c.ShortTrains,
	}
	if server == "nginx" {
		setup.Rival = baseline.Rival(baseline.Tuned, setup.Dir)
	}
	account, err := playOrGiveUp(ctx, setup)
	if err != nil {
		return carried{}, err
	}
	if account.Spoiled() {
		account.Print(os.Stdout)
		return carried{}, errors.New("the drill failed")
	}
	run, err := judge.Load(setup.Dir)
	if err != nil {
		return carried{}, err
	}
	verdict := run.Judge()
	got := carried{seats: seats, waitP99: verdict.Measures["wait_p99_s"], held: verdict.Held(), crowdBehind: account.Overload(s) != nil}
	got.gbits, got.cores, got.fill = account.Carried(s, steadyFromS, throughputS-2)
	fmt.Printf("cores %d: %-7s %v\n", cores, server, got)
	return got, nil
}
