package controller

import (
	"context"
	"sync"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/controller/peer"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
)

// An operator who is about to stop a node must not go by what was true a second ago. These calls use only what is said after they begin.

const (
	contactsPath        = "/kestrel/contacts"
	missedWitnessesPath = "/kestrel/missed-witnesses"
)

// FreshSnapshot asks the other controllers and the witnesses, and waits for every edge's next batch. With phones it also waits, for some seconds at most, until
// one has reported through each edge that has lately heard any.
func (c *Controller) FreshSnapshot(ctx context.Context, phones bool) Snapshot {
	asked := c.now()
	var polling sync.WaitGroup
	polling.Go(func() { c.store.Witnesses.Poll(ctx) })
	c.awaitEdges(ctx, phonesHeardWithin, func(t traffic) bool {
		return t.batchAt > asked && (!phones || t.phoneAfter > asked || t.phoneAfter < asked-phonesHeardWithin)
	})
	c.askOthers(ctx)
	polling.Wait()
	return c.snapshot(ctx, asked)
}

// Contacts names the edges and the controllers that a controller hears after the call.
func (c *Controller) Contacts(ctx context.Context, controller string) ([]string, error) {
	if controller == c.node.Name {
		return c.contacts(ctx)
	}
	return peer.AskLarge[[]string](ctx, c.peers, controller, contactsPath, 2*proto.ControlSilence)
}

func (c *Controller) contacts(ctx context.Context) (names []string, _ error) {
	asked := c.now()
	for _, other := range c.askOthers(ctx) {
		names = append(names, other.Name)
	}
	c.awaitEdges(ctx, proto.ControlSilence, func(t traffic) bool { return t.batchAt > asked })
	defer c.lockCaughtUp()()
	for _, edge := range c.callers {
		if edge.traffic.batchAt > asked {
			names = append(names, edge.name)
		}
	}
	return names, nil
}

// MissedWitnesses names those that fail a controller after the call.
func (c *Controller) MissedWitnesses(ctx context.Context, controller string) ([]string, error) {
	if controller == c.node.Name {
		return c.missedWitnesses(ctx)
	}
	return peer.AskLarge[[]string](ctx, c.peers, controller, missedWitnessesPath, 2*proto.ControlSilence)
}

func (c *Controller) missedWitnesses(ctx context.Context) ([]string, error) {
	c.store.Witnesses.Poll(ctx)
	return c.failingWitnesses(), nil
}

func (c *Controller) failingWitnesses() (names []string) {
	for name, failure := range c.store.Witnesses.Failures() {
		if failure != nil {
			names = append(names, name)
		}
	}
	return names
}

// awaitEdges waits until each edge has shown something, or is no longer alive.
func (c *Controller) awaitEdges(ctx context.Context, limit time.Duration, shown func(traffic) bool) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	awaited := func() bool {
		defer c.lockCaughtUp()()
		for id, edge := range c.intake.Edges() {
			if edge.Alive(c.now()) && !shown(c.callers[id].traffic) {
				return true
			}
		}
		return false
	}
	for awaited() && sleep.For(ctx, plan.Slot/20) {
	}
}
