package main

import (
	"errors"
	"os"

	"github.com/kestrel-fabric/kestrel/lab/drill"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
	"github.com/kestrel-fabric/kestrel/lab/sim"
)

func init() {
	lab.Add("sim", "", "Play a scenario in virtual time, with the real core of every node and phone, and judge it.", &simCmd{})
}

type simCmd struct {
	Scenario string `arg:"" type:"existingfile" help:"A scenario, as kestrel-lab scenario writes."`
	Out      string `required:"" placeholder:"DIR" help:"Where the records and the report go."`
	Seed     uint64 `default:"1" help:"Decides losses, jitter and timing. The same scenario and seed give the same records."`
}

func (c *simCmd) Run() error {
	s, err := scenario.Load(c.Scenario)
	if err != nil {
		return err
	}
	records, err := drill.Prepare(c.Out, s)
	if err != nil {
		return err
	}
	if err = sim.Run(s, c.Seed, records); err != nil && !errors.Is(err, sim.ErrBroken) {
		return err
	}
	return errors.Join(drill.Conclude(c.Out, os.Stdout), err)
}
