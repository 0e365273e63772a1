package controller

import (
	"context"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/register"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
)

// restoreRecords tries until the store has those of a backup, if there is one. It keeps what has been stored since the loss.
func (c *Controller) restoreRecords(ctx context.Context) {
	add := func(backup map[string]register.Record) error {
		ctx, cancel := context.WithTimeout(ctx, repairTime)
		defer cancel()
		if err := c.store.Restore(ctx, backup); err != nil {
			return err
		}
		c.loss.write("a backup was restored, and what was drained, revoked or undone after it may be missing")
		return c.store.Register().Repair(ctx)
	}
	for c.mover.Restored(add) != nil && sleep.For(ctx, time.Second) {
	}
}
