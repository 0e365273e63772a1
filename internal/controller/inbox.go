package controller

import (
	"context"
	"sync"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/controller/intake"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
)

// A controller that falls behind its sockets loses its connections, takes every link for dead, and makes no plan at all. So a
// connection's reader does little, and never waits for the controller's lock:
//
//   - What a link says of itself is cheap and is all kept. It goes into the inbox, in order and with its time of arrival.
//   - Viewers' reports are most of the cost. Connections take turns at them, and reports that still wait give way to newer ones.
//   - Those that say nothing new are taken in after the slot's plan has left.

// repeatsAfter leaves most of a slot's other half for that.
const repeatsAfter = plan.Slot * 2 / 5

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
	if len(reports) == 0 && s.reports.Load() != nil {
		return
	}
	if s.reports.Swap(&reports) == nil {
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
		var repeats []intake.LinkReports
		c.takeInTurn(s, func() (news []intake.LinkReports) {
			news, repeats = c.sieve.Sift(*s.reports.Swap(nil))
			return news
		}, c.intake.TakeReports)
		if len(repeats) > 0 && sleep.For(ctx, repeatsAfter) {
			c.takeInTurn(s, func() []intake.LinkReports { return repeats }, c.intake.TakeReports)
		}
	}
}

// takeInTurn asks for the reports only once it has a core for them.
func (c *Controller) takeInTurn(s *session, which func() []intake.LinkReports, take func(plan.EdgeID, []intake.LinkReports)) {
	c.reportTurns <- struct{}{}
	defer func() { <-c.reportTurns }()
	reports := which()
	for _, link := range reports {
		c.intake.CheckSeals(link.Reports)
	}
	defer c.lockCaughtUp()()
	if c.sessions[s.peer.Edge] == s {
		take(s.peer.Edge, reports)
	}
}
