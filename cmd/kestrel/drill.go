package main

import (
	"context"
	"errors"
	"os"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/drill"
	"github.com/kestrel-fabric/kestrel/internal/drill/crowd"
	"github.com/kestrel-fabric/kestrel/internal/drill/cue"
	"github.com/kestrel-fabric/kestrel/internal/drill/emulate"
	"github.com/kestrel-fabric/kestrel/internal/drill/scenario"
	"github.com/kestrel-fabric/kestrel/internal/drill/studio"
	"github.com/kestrel-fabric/kestrel/internal/trust"
)

func init() {
	command("drill", "Drill", "Play a scenario against the real system in an emulated venue, and judge it.", &drillCmd{})
	command("drill-crowd", "Drill", "Run a drill's viewers.", &drillCrowdCmd{}, "hidden")
	command("drill-studio", "Drill", "Send a drill's feeds.", &drillStudioCmd{}, "hidden")
	command("drill-link", "Drill", "Run a link that a drill can corrupt.", &drillLinkCmd{}, "hidden")
}

type drillCmd struct {
	Scenario    string   `arg:"" type:"existingfile" help:"A scenario, as kestrel scenario writes."`
	Out         string   `required:"" placeholder:"DIR" help:"Where the records, the logs and the report go."`
	Set         []string `sep:"none" placeholder:"KEY=VALUE" help:"Change a key of the venue file. May be repeated."`
	CrowdSize   int      `default:"750" help:"The most viewers in one process."`
	Profile     bool     `help:"Write profiles of the controllers, the origins, a link and a crowd process to DIR/profiles."`
	ProfileFrom float64  `default:"25" placeholder:"SECONDS" help:"When the profiles' 20 s begin."`
}

func (c *drillCmd) Run(ctx context.Context) error {
	if !emulate.Allowed() {
		code, err := emulate.Rerun(ctx)
		if err != nil {
			return err
		}
		os.Exit(code)
	}
	s, err := scenario.Load(c.Scenario)
	if err != nil {
		return err
	}
	err = drill.Run(ctx, drill.Setup{
		Scenario: s, Dir: c.Out, Edit: drill.Set(c.Set), CrowdSize: c.CrowdSize,
		Profile: c.Profile, ProfileFromS: c.ProfileFrom, Progress: os.Stdout,
	})
	if err != nil {
		return err
	}
	account, err := drill.ReadAccount(c.Out)
	if err != nil {
		return err
	}
	account.Print(os.Stdout)
	if account.Spoiled() {
		return errors.New("the drill failed")
	}
	return nil
}

// runner is a drill's process's line to its runner.
var runner = cue.Line{In: os.Stdin, Out: os.Stdout}

type drillCrowdCmd struct {
	Part string `arg:""`
}

func (c *drillCrowdCmd) Run(ctx context.Context) error {
	return crowd.Run(ctx, c.Part, crowd.Viewer, runner)
}

type drillStudioCmd struct {
	Scenario string    `arg:""`
	Encoder  string    `arg:""`
	Beat     time.Time `arg:""`
}

func (c *drillStudioCmd) Run(ctx context.Context) error {
	s, err := scenario.Load(c.Scenario)
	if err != nil {
		return err
	}
	return studio.Run(ctx, s, c.Encoder, c.Beat, runner)
}

type drillLinkCmd struct{ nodeFlags }

func (c *drillLinkCmd) Run(ctx context.Context) error {
	return c.run(ctx, trust.Link, drill.CorruptibleLink)
}
