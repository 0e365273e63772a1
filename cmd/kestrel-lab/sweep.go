package main

import (
	"errors"
	"fmt"
	"os"

	"github.com/kestrel-fabric/kestrel/lab/scenario/evening"
	"github.com/kestrel-fabric/kestrel/lab/sim/sweep"
)

func init() {
	lab.Add("sweep", "", "Simulate an evening on many seeds, and list the worst.", &sweepCmd{})
}

type sweepCmd struct {
	Evening string `arg:"" default:"wild-night" help:"Which evening. kestrel-lab scenario lists them."`
	First   uint64 `default:"1" help:"The first seed."`
	Count   uint   `default:"200" help:"How many seeds."`
	Worst   uint   `default:"10" help:"How many evenings to list."`
}

func (c *sweepCmd) Run() error {
	if c.Count == 0 {
		return errors.New("--count is 0")
	}
	nights, err := sweep.Run(c.Evening, evening.Options{Seed: c.First}, int(c.Count))
	if err == nil {
		err = sweep.Print(os.Stdout, nights, int(c.Worst))
	}
	if err != nil {
		return err
	}
	worst := nights[0]
	fmt.Printf("\nTo see the worst:\n  kestrel-lab scenario %s --seed %d --out worst.json.gz\n  kestrel-lab sim worst.json.gz --out runs/worst\n", c.Evening, worst.Seed)
	if len(worst.Wrong)+len(worst.Poor) > 0 {
		return errors.New("a promise or a rule was broken")
	}
	return nil
}
