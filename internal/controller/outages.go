package controller

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/controller/peer"
	"github.com/kestrel-fabric/kestrel/internal/core/controller/intake"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
)

// Fans who are cut off send nothing, so a controller that has been away can learn of them only from the others: see intake/gap.go.

const outagesPath = "/kestrel/outages"

// bestOnOutages picks the first that has no gap. Failing that it picks the smallest gap, and then the one that knows of the most fans.
func bestOnOutages(replicas []Replica) Replica {
	if i := slices.IndexFunc(replicas, func(r Replica) bool { return !r.HasGap }); i >= 0 {
		return replicas[i]
	}
	return slices.MinFunc(replicas, func(a, b Replica) int { return cmp.Or(a.GapSize-b.GapSize, b.CutOff-a.CutOff) })
}

// gapShown is what a round of asking adds to Replica.GapSize, if others may have heard what this controller has not. The caller holds mu.
func (c *Controller) gapShown(others []Replica, heard int) (size int) {
	switch listed := len(c.node.Topology().Edges()); {
	case c.returning():
		return max(1, listed) * int(min(time.Since(c.askedAt), time.Hour).Seconds())
	case 1+len(others) <= len(c.peers.Names())/2:
		return max(1, listed-heard)
	}
	for _, other := range others {
		size = max(size, len(other.Missed))
	}
	return size
}

// returning is as in Snapshot. The caller holds mu.
func (c *Controller) returning() bool { return time.Since(c.askedAt) > othersLife }

func (c *Controller) outages(context.Context) ([]intake.Outage, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.intake.Outages(c.now()), nil
}

// fillGaps runs apart from keepHouse, which a slow answer would hold up for long enough to make a new gap.
func (c *Controller) fillGaps(ctx context.Context) {
	for sleep.For(ctx, time.Second) {
		self := c.replica()
		c.mu.Lock()
		due, best := c.intake.CanFillGap(c.now()), bestOnOutages(append([]Replica{self}, c.others...))
		c.mu.Unlock()
		if !due {
			continue
		}
		if outages, err := c.outagesOf(ctx, best.Name); err == nil {
			c.mu.Lock()
			if c.intake.FillGap(c.now(), outages); !c.intake.HasGap() {
				c.gapSize = 0
			}
			c.mu.Unlock()
		}
	}
}

func (c *Controller) outagesOf(ctx context.Context, controller string) ([]intake.Outage, error) {
	if controller == c.node.Name {
		return c.outages(ctx)
	}
	return peer.AskLarge[[]intake.Outage](ctx, c.peers, controller, outagesPath, time.Second)
}
