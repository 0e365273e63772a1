package main

import (
	"context"

	"github.com/kestrel-fabric/kestrel/internal/origin"
	"github.com/kestrel-fabric/kestrel/internal/trust"
)

func init() { program.Add("origin", "Nodes", "Run an origin.", &originCmd{}) }

type originCmd struct{ nodeFlags }

func (c *originCmd) Run(ctx context.Context) error { return c.run(ctx, trust.Origin, origin.Run) }
