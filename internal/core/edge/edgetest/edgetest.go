// Package edgetest is for the tests of other packages. It has an edge of one link.
package edgetest

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/edge"
	"github.com/kestrel-fabric/kestrel/internal/core/edge/overload"
	"github.com/kestrel-fabric/kestrel/internal/core/link"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/core/topology"
)

// Link is a link with the session and the worker of its edge.
type Link struct {
	*link.Link
	*overload.Governor
	Session *edge.Session
	worker  *edge.Worker
}

// New is link.New.
func New(now time.Duration, config link.Config, settings link.Settings) *Link {
	venue := topology.New(topology.Own(config.ID, settings.Kbps))
	w := edge.NewWorker(now, edge.Config{Ladder: config.Ladder, Store: config.Store}, edge.Settings{Topology: venue, BookPercent: settings.BookPercent, LiveDelay: settings.LiveDelay})
	return &Link{w.Link(now, config.ID), w.Governor, edge.NewSession(now), w}
}

// Advance is one tick.
func (l *Link) Advance(now time.Duration) link.Work {
	l.Session.Pulse(now)
	return l.Link.Advance(now, l.worker.Begin(now))
}

// Control takes in a controller's message, and returns why the fence refused it.
func (l *Link) Control(now time.Duration, m proto.Message) error {
	return l.Session.Receive(now, m, func(orders *proto.Orders) { l.worker.Obey(now, orders) })
}

// Batch is the edge's, with the link's part in place of the edge's own status.
type Batch struct {
	*proto.Batch
	Status  plan.Status
	Reports []plan.Report
}

// Batch makes one.
func (l *Link) Batch(now time.Duration) Batch {
	b := l.Session.Batch(now)
	l.worker.Report(now, b, edge.Rosters{})
	return Batch{b, b.Links[0].Status, b.Links[0].Reports}
}
