package main

import (
	"context"
	"time"

	"github.com/kestrel-fabric/kestrel/lab/baseline"
	"github.com/kestrel-fabric/kestrel/lab/drill/cue"
)

func init() {
	lab.Add("drill-packager", "", "Write a baseline's feeds where its nginx finds them.", &drillPackagerCmd{}, "hidden")
	lab.Add("drill-players", "", "Run a baseline's players.", &drillPlayersCmd{}, "hidden")
}

type drillPackagerCmd struct {
	Players string     `arg:""`
	Dir     string     `arg:""`
	Beat    cue.Moment `arg:""`
}

func (c *drillPackagerCmd) Run(ctx context.Context) error {
	return baseline.RunPackager(ctx, c.Players, c.Dir, time.Time(c.Beat), runner)
}

type drillPlayersCmd struct {
	Players string `arg:""`
	Dir     string `arg:""`
	Part    string `arg:""`
}

func (c *drillPlayersCmd) Run(ctx context.Context) error {
	return baseline.RunCrowd(ctx, c.Players, c.Dir, c.Part, runner)
}
