package main

import (
	"fmt"
	"os"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/scenario/evening"
)

func init() {
	lab.Add("scenario", "", "Write a scenario: a built-in evening, for a hall of any size.", &scenarioCmd{})
}

type scenarioCmd struct {
	Evening     string    `arg:"" optional:"" help:"Which evening. Leave it out for the list."`
	Out         string    `short:"o" type:"path" placeholder:"FILE" help:"Where to write it, with gzip if the name ends in .gz. The default is standard output."`
	Seats       int       `help:"How many viewers."`
	Links       int       `help:"How many links."`
	LinkKbps    plan.Kbps `placeholder:"KBPS" help:"A typical link's rate."`
	Duration    float64   `placeholder:"SECONDS" help:"How long the evening lasts."`
	Controllers int       `help:"How many controllers."`
	Edges       int       `help:"How many edges share the links. In most evenings the default is none, and each link is its own."`
	// Thin divides the bytes by N. It is off because the waits and costs are then not a real hall's. Turn it on to test the controllers
	// with more seats than the machine can feed (journal/real-machines.md).
	Thin int `placeholder:"N" help:"Divide every rate and size by N, to fit a large hall on one machine."`
	// RandomFaults tries orders of faults that nobody thought of, and has no gain to measure. It is off so that runs can be compared.
	// Turn it on to look for bugs over many seeds (journal/drill-random-faults.md).
	RandomFaults bool   `help:"Draw faults from the seed, in place of the evening's own."`
	Seed         uint64 `default:"1" help:"The same seed gives the same scenario."`
}

func (c *scenarioCmd) Run() error {
	if c.Evening == "" {
		_, err := fmt.Println(evening.List())
		return err
	}
	s, err := evening.Make(c.Evening, evening.Options{
		Seats: c.Seats, Links: c.Links, LinkKbps: c.LinkKbps, DurationS: c.Duration, Controllers: c.Controllers,
		Edges: c.Edges, Thin: c.Thin, RandomFaults: c.RandomFaults, Seed: c.Seed,
	})
	if err != nil {
		return err
	}
	if c.Out == "" {
		return s.Write(os.Stdout)
	}
	return s.Save(c.Out)
}
