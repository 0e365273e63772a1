package main

import (
	"context"

	"github.com/kestrel-fabric/kestrel/internal/controller"
	"github.com/kestrel-fabric/kestrel/internal/trust"
)

func init() { command("controller", "Nodes", "Run a controller.", &controllerCmd{}) }

type controllerCmd struct{ nodeFlags }

func (c *controllerCmd) Run(ctx context.Context) error {
	return c.run(ctx, trust.Controller, controller.Run)
}
