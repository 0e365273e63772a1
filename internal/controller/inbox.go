package controller

import (
	"context"
	"sync"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/controller/intake"
)

// A controller that falls behind its sockets loses its connections, takes every link for dead, and makes no plan at all. So a
// connection's reader does little, and never waits for the controller's lock:
//
//   - What a link says of itself is cheap and is all kept. It goes into the inbox, in order and with its time of arrival.
//   - Viewers' reports are most of the cost. Connections take turns at them, and reports that still wait give way to newer ones.

// inbox holds the changes that readers have yet to make under the controller's mu.
type inbox struct {
	mu      sync.Mutex // guards changes
	changes []func()
}

// post has change made by the next lockCaughtUp.
func (c *Controller) post(change func(arrived time.Duration)) {
	c.inbox.mu.Lock()
	defer c.inbox.mu.Unlock()
	arrived := c.now()
	c.inbox.changes = append(c.inbox.changes, func() { change(arrived) })
}

// lockCaughtUp takes mu, and makes the changes that have been posted.
func (c *Controller) lockCaughtUp() (unlock func()) {
	c.mu.Lock()
	c.inbox.mu.Lock()
	changes := c.inbox.changes
	c.inbox.changes = nil
	c.inbox.mu.Unlock()
	for _, change := range changes {
		change()
	}
	return c.mu.Unlock
}

// offerReports replaces any that are still waiting. Only the connection's reader calls it, after it has posted their batch's status.
func (s *session) offerReports(reports []intake.LinkReports) {
	if len(reports) > 0 && s.reports.Swap(&reports) == nil {
		s.reported <- struct{}{}
	}
}

// takeReports runs until ctx ends.
func (c *Controller) takeReports(ctx context.Context, s *session) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.reported:
		}
		c.reportTurns <- struct{}{}
		reports := *s.reports.Swap(nil)
		for _, link := range reports {
			c.intake.CheckSeals(link.Reports)
		}
		unlock := c.lockCaughtUp()
		if c.sessions[s.peer.Edge] == s {
			c.intake.TakeReports(s.peer.Edge, reports)
		}
		unlock()
		<-c.reportTurns
	}
}
