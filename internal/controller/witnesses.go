package controller

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/controller/leadership"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/register"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
)

const (
	// witnessWait is how long a plan waits for the witnesses: from the start of its solve, and again once it is stored. Plans never depend on them.
	witnessWait = plan.Slot / 5
	// repairTime allows for a witness that hangs, and then for many writes.
	repairTime = 10 * time.Second
)

// recoverRecords starts to copy to the store whatever it has lost and the witnesses have. Nothing shows when that is needed, so
// the leader does it beside each solve.
func (c *Controller) recoverRecords(ctx context.Context) (done <-chan struct{}) {
	waiting, end := context.WithTimeout(context.WithoutCancel(ctx), witnessWait)
	go func() {
		defer end()
		reading, cancel := context.WithTimeout(context.WithoutCancel(ctx), leadership.CallTime)
		defer cancel()
		if records := c.store.Register(); records.Machines != nil {
			_, _ = records.Read(reading) // the next slot tries again
		}
	}()
	return waiting.Done()
}

// tellWitnesses has them keep the name of a plan that the store has acknowledged, so that they can show a restored machine to be
// old. One that knows of a newer plan counts as a link that does: the leader must climb above it.
func (c *Controller) tellWitnesses(ctx context.Context, id plan.ID, signature string) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), witnessWait)
	defer cancel()
	newest := c.store.Witnesses.KeepPlan(ctx, id, signature)
	if id.Before(newest) {
		c.post(func(time.Duration) { c.intake.Repeat(newest, func() bool { return true }) }) // the panel has checked it
	}
}

// keepWitnesses has the leader repair them once a second. A standby only reads, which keeps its connections open for a takeover.
func (c *Controller) keepWitnesses(ctx context.Context) {
	defer c.store.Witnesses.Close()
	for ok := true; ok; ok = sleep.For(ctx, time.Second) {
		records := c.store.Register()
		if records.Machines == nil {
			continue
		}
		round, cancel := context.WithTimeout(ctx, repairTime)
		if c.isLeading() {
			_ = records.Repair(round) // the metrics show which witnesses fail
		} else {
			_, _ = records.Read(round)
		}
		cancel()
	}
}

// nameWitnesses adds to an error the witnesses that fail, since they may be its cause.
func (c *Controller) nameWitnesses(err error) error {
	if err == nil || errors.Is(err, register.ErrOvertaken) {
		return err
	}
	failures := c.store.Witnesses.Failures()
	for _, name := range slices.Sorted(maps.Keys(failures)) {
		if failures[name] != nil && errors.Is(err, register.ErrUnconfirmed) { // the status says why
			err = fmt.Errorf("%w; the witness %s fails", err, name)
		} else if failures[name] != nil {
			err = fmt.Errorf("%w; the witness %s: %w", err, name, failures[name])
		}
	}
	return err
}
