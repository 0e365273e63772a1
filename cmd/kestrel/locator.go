package main

import (
	"context"

	"github.com/kestrel-fabric/kestrel/internal/locator"
	"github.com/kestrel-fabric/kestrel/internal/trust"
)

func init() {
	program.Add("locator", "Nodes", "Tell the edges which phone is on which radio.", &locatorCmd{})
}

type locatorCmd struct{ nodeFlags }

func (c *locatorCmd) Run(ctx context.Context) error { return c.run(ctx, trust.Locator, locator.Run) }
