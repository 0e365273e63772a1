// Package edgetest is for the tests of other packages. It has an edge of one link.
package edgetest

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/edge"
	"github.com/kestrel-fabric/kestrel/internal/core/link"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// Link is a link and the session of its edge.
type Link struct {
	*link.Link
	Session *edge.Session
}

// New is link.New.
func New(now time.Duration, config link.Config, settings link.Settings) *Link {
	return &Link{link.New(now, config, settings), edge.NewSession(now)}
}

// Advance is one tick.
func (l *Link) Advance(now time.Duration) link.Work {
	l.Session.Pulse(now)
	return l.Link.Advance(now)
}

// Control takes in a controller's message, and returns why the fence refused it.
func (l *Link) Control(now time.Duration, m proto.Message) error {
	return l.Session.Receive(now, m, func(orders *proto.Orders) { l.Follow(now, orders) })
}

// Batch is the edge's, with the link's part in place of the edge's own status.
type Batch struct {
	*proto.Batch
	Status  plan.Status
	Reports []plan.Report
}

// Batch makes one.
func (l *Link) Batch(now time.Duration) Batch {
	part := l.Link.Batch(now)
	return Batch{l.Session.Batch(now), part.Status, part.Reports}
}
