package main

import (
	"context"
	"errors"
	"os"

	"github.com/kestrel-fabric/kestrel/lab/drill/crowd"
	"github.com/kestrel-fabric/kestrel/lab/drill/witness"
)

func init() {
	lab.Add("witness", "", "Hold what a drill's phones sent and got back against the promises.", &witnessCmd{})
	lab.Add("drill-witness", "", "Run a drill's viewers, and tape some.", &drillWitnessCmd{}, "hidden")
}

type witnessCmd struct {
	Dir string `arg:"" type:"existingdir" help:"The folder of a drill that ran with --witness."`
}

func (c *witnessCmd) Run() error {
	evidence, err := witness.Load(c.Dir)
	if err != nil {
		return err
	}
	return evidence.Check().Print(os.Stdout)
}

type drillWitnessCmd struct {
	Records string `arg:""`
	Every   int    `arg:""`
	Part    string `arg:""`
}

func (c *drillWitnessCmd) Run(ctx context.Context) error {
	recorder, err := witness.NewRecorder(c.Records, c.Every)
	if err != nil {
		return err
	}
	return errors.Join(crowd.Run(ctx, c.Part, recorder.Open, runner), recorder.Close())
}
