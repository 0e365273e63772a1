package main

import (
	"context"
	"os"

	"github.com/kestrel-fabric/kestrel/internal/operator/report"
)

func init() {
	program.Add("report", "Operate", "Print the report of the night: who watched what, and how well it played.", &reportCmd{})
}

type reportCmd struct {
	operatorFlags
	CSV  bool `xor:"format" help:"Print every row as CSV."`
	JSON bool `xor:"format" help:"Print JSON, as docs/report.md describes it."`
	HTML bool `xor:"format" help:"Print a page with plots, which needs no other file."`
	Back int  `placeholder:"N" help:"Report on an earlier event: 1 is the one before the current."`
}

func (c *reportCmd) Run(ctx context.Context) error {
	client, err := c.client()
	if err != nil {
		return err
	}
	figures, err := client.Report(ctx, c.Back)
	if err != nil {
		return err
	}
	format := "text"
	for name, chosen := range map[string]bool{"csv": c.CSV, "json": c.JSON, "html": c.HTML} {
		if chosen {
			format = name
		}
	}
	return report.Formats[format].Write(os.Stdout, figures)
}
