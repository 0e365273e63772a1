package controller

import (
	"context"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/controller/leadership"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
)

// pulse tells the standbys that an epoch's leader is at work, until stop is called or its loop counts as stuck. Work that
// ends within leadership.PulseEvery writes nothing.
func (c *Controller) pulse(ctx context.Context, epoch plan.Epoch) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	first := time.AfterFunc(leadership.PulseEvery, func() {
		for ok := true; ok && c.node.Healthy() == nil; ok = sleep.For(ctx, leadership.PulseEvery) {
			// A call that is cancelled would count against an external etcd's endpoint.
			writing, cancel := context.WithTimeout(context.WithoutCancel(ctx), leadership.CallTime)
			_ = c.store.Pulse(writing, epoch) // at worst a standby takes over
			cancel()
		}
	})
	return func() {
		first.Stop()
		cancel()
	}
}
