package controller

import (
	"context"
	"encoding/json"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/controller/store"
	"github.com/kestrel-fabric/kestrel/internal/core/controller/revoked"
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
	stored, err := c.store.Register().Read(ctx)
	for key, r := range backup.Records {
		if err == nil && key == revocationsKey {
			err = c.addRevocations(ctx, r.Value)
		} else if err == nil {
			err = c.store.Restore(ctx, key, stored, backup)
		}
	}
	return err
}

func (c *Controller) addRevocations(ctx context.Context, backup string) error {
	var old revoked.Record
	if err := json.Unmarshal([]byte(backup), &old); err != nil {
		return err
	}
	all, version, err := c.readRevocations(ctx)
	if err != nil {
		return err
	}
	text, _ := json.Marshal(all.WithRestored(old, time.Now())) // it has only numbers
	return c.store.Register().Write(ctx, revocationsKey, version, string(text))
}
