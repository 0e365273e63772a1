package main

import (
	"context"

	"github.com/kestrel-fabric/kestrel/internal/edge"
	"github.com/kestrel-fabric/kestrel/internal/trust"
)

func init() {
	program.Add("edge", "Nodes", "Run an edge, which serves phones.", &edgeCmd{})
	program.Add("link", "Nodes", "Run a link that has a public address of its own. That is an edge of one link.", &edgeCmd{})
}

type edgeCmd struct{ nodeFlags }

func (c *edgeCmd) Run(ctx context.Context) error { return c.run(ctx, trust.Link, edge.Run) }
