package controller

import (
	"context"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/controller/store"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
)

// restoreRecords tries until the store has those of a backup, if there is one.
func (c *Controller) restoreRecords(ctx context.Context) {
	add := func(backup store.Backup) error { return c.addRecords(ctx, backup) }
	for c.mover.Restored(add) != nil && sleep.For(ctx, time.Second) {
	}
}

// addRecords keeps what has been stored since the loss.
func (c *Controller) addRecords(ctx context.Context, backup store.Backup) error {
	ctx, cancel := context.WithTimeout(ctx, repairTime)
	defer cancel()
	records := c.store.Register()
	stored, err := records.Read(ctx)
	for key := range backup.Records {
		if err == nil {
			err = c.store.Restore(ctx, key, stored, backup)
		}
	}
	if err == nil && records.Witnesses > 0 {
		err = records.Repair(ctx)
	}
	return err
}
