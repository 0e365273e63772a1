package controller

import (
	"context"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/controller/intake"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// A census, and a snapshot's copy of what it said, take long in a large venue. Both hold the controller's lock for a millisecond at a time, so no plan waits for them.

// censusRun is about how many reports are taken in at once.
const censusRun = 1024

// takeCensus replaces one that still waits. Only the connection's reader calls it.
func (c *Controller) takeCensus(s *session, census *proto.Census) {
	reports, tallies := c.venue().VetCensus(s.peer.Edge, census)
	for _, link := range reports {
		c.metrics.takeWaits(link.Reports)
	}
	now := c.now()
	c.counter.TakeMore(s.peer.Name, time.Now().Add(s.tallyClock.Observe(now, census.Clock)-now), tallies)
	select {
	case <-s.censuses:
	default:
	}
	s.censuses <- reports
}

// countCensuses runs until ctx ends.
func (c *Controller) countCensuses(ctx context.Context, s *session) {
	for {
		select {
		case <-ctx.Done():
			return
		case rest := <-s.censuses:
			for len(rest) > 0 {
				links := 0
				for reports := 0; links < len(rest) && reports < censusRun; links++ {
					reports += len(rest[links].Reports)
				}
				c.takeInTurn(s, func() []intake.LinkReports { return rest[:links] }, c.intake.TakeCensus)
				rest = rest[links:]
			}
		}
	}
}

// copyRoll finishes one that was begun at some time, and keeps it for the next snapshots.
func (c *Controller) copyRoll(roll *intake.Roll, at time.Duration) {
	for more := true; more; {
		c.mu.Lock()
		if more = roll.Copy(at); !more {
			c.roll, c.rolledAt = roll, at
		}
		c.mu.Unlock()
	}
}
