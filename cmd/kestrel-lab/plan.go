package main

import (
	"os"

	"golang.org/x/term"

	"github.com/kestrel-fabric/kestrel/lab/moment"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

func init() { lab.Add("plan", "", "Solve one moment of a scenario from cold.", &planCmd{}) }

type planCmd struct {
	Scenario string  `arg:"" help:"A scenario file, plain or gzip."`
	At       float64 `required:"" placeholder:"SECONDS" help:"The moment to solve."`
	Format   string  `enum:"auto,summary,json" default:"auto" help:"summary or json. The default is a summary on a terminal, and JSON elsewhere."`
}

func (c *planCmd) Run() error {
	s, err := scenario.Load(c.Scenario)
	if err != nil {
		return err
	}
	m, err := moment.Solve(s, c.At)
	if err != nil {
		return err
	}
	if c.Format == "summary" || c.Format == "auto" && term.IsTerminal(int(os.Stdout.Fd())) {
		return m.WriteSummary(os.Stdout)
	}
	return m.WriteJSON(os.Stdout)
}
