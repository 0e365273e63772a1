package main

import (
	"path/filepath"

	"github.com/kestrel-fabric/kestrel/lab/judge"
	"github.com/kestrel-fabric/kestrel/lab/report"
)

func init() {
	lab.Add("report", "", "Draw a drill, or two side by side.", &reportCmd{})
}

type reportCmd struct {
	Dir   string `arg:"" type:"existingdir" help:"A drill's folder."`
	Other string `arg:"" optional:"" type:"existingdir" help:"Another drill of the same scenario."`
	Out   string `short:"o" type:"path" default:"report.html" placeholder:"FILE" help:"Where to write. A name that ends in .svg gets the main plot alone."`
}

func (c *reportCmd) Run() error {
	var runs []report.Run
	for _, dir := range []string{c.Dir, c.Other} {
		if dir == "" {
			break
		}
		run, err := judge.Load(dir)
		if err != nil {
			return err
		}
		verdict := run.Judge()
		runs = append(runs, report.Run{Verdict: verdict, Label: report.Label(verdict)})
	}
	if len(runs) == 2 && runs[0].Label == runs[1].Label {
		runs[0].Label, runs[1].Label = filepath.Base(c.Dir), filepath.Base(c.Other)
	}
	if filepath.Ext(c.Out) == ".svg" {
		return report.WritePlot(c.Out, runs...)
	}
	return report.WritePage(c.Out, runs...)
}
