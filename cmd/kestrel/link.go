package main

import (
	"context"

	"github.com/kestrel-fabric/kestrel/internal/edge"
	"github.com/kestrel-fabric/kestrel/internal/trust"
)

func init() { program.Add("link", "Nodes", "Run a link, which serves phones.", &linkCmd{}) }

type linkCmd struct{ nodeFlags }

func (c *linkCmd) Run(ctx context.Context) error { return c.run(ctx, trust.Link, edge.Run) }
