package main

import (
	"context"

	"github.com/kestrel-fabric/kestrel/internal/controller/console"
	"github.com/kestrel-fabric/kestrel/internal/trust"
)

func init() {
	program.Add("controller", "Nodes", "Run a controller, with its console.", &controllerCmd{})
}

type controllerCmd struct{ nodeFlags }

func (c *controllerCmd) Run(ctx context.Context) error {
	return c.run(ctx, trust.Controller, console.Run)
}
