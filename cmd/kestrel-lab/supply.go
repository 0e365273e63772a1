package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/drill"
	"github.com/kestrel-fabric/kestrel/lab/scenario/evening"
)

func init() {
	lab.Add("supply", "", "Drill 60 links whose origins stop or sag on narrow wires, also while a relaying link fails.", &supplyCmd{})
}

// supplySeatKbps of the links for each seat has every rung watched.
const supplySeatKbps = 6000

type supplyCmd struct {
	Out   string   `required:"" placeholder:"DIR" help:"Where the drills go, one for each fault of the relay."`
	Relay []string `default:"well,dead,slow,narrow,cut" help:"What is wrong with the relay."`
	Seats int      `default:"240" help:"How many fans there are."`
	Thin  int      `default:"5" help:"Divide every rate and size by this. The defaults fit five cores."`
	Seed  uint64   `default:"1" help:"The same seed and size give the same evening."`
}

func (c *supplyCmd) Run(ctx context.Context) error {
	for _, relay := range c.Relay {
		if !slices.Contains(drill.RelayFaults, relay) {
			return fmt.Errorf("--relay: %q is not one of %q", relay, drill.RelayFaults)
		}
	}
	if err := becomeAllowed(ctx); err != nil {
		return err
	}
	s, err := evening.Make("full-house", evening.Options{
		Seats: c.Seats, LinkKbps: supplySeatKbps * plan.Kbps(c.Seats) / 60, DurationS: drill.SupplyDurationS, Thin: c.Thin, Seed: c.Seed,
	})
	if err != nil {
		return err
	}
	var failures error
	for _, relay := range c.Relay {
		setup := drill.Setup{Scenario: s, Dir: filepath.Join(c.Out, relay), Supply: &drill.Supply{Relay: relay}, NoDelay: true, Progress: os.Stdout}
		account, err := playOrGiveUp(ctx, setup)
		if err != nil {
			return err
		}
		if account.Spoiled() {
			return errors.New("the drill failed")
		}
		failures = errors.Join(failures, setup.Supply.Conclude(setup.Dir, os.Stdout))
		if overload := account.Overload(s); overload != nil {
			fmt.Println(overload)
		}
	}
	return failures
}
