package controller

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// phonesHeardWithin is how long a phone that is watching takes to send a report over each of its paths, and the edge to pass that on.
const phonesHeardWithin = (plan.MaxPaths + 2) * plan.Slot

// Edge is one edge as the controller sees it.
type Edge struct {
	Name string
	ID   plan.EdgeID
	// Own says that it is a link with a public address, and is in Snapshot.Links too.
	Own bool
	// Status is its last word, and Alive says that plans may use it.
	Status        plan.EdgeStatus
	Alive, Lapsed bool
	// Deserted is the leader's word that most of its phones have left it for other edges.
	Deserted bool
	// RunsTwice says that a second process has its id.
	RunsTwice bool
	// Drain is as in Link.
	Drain bool
	// Phones and SentKbps are of all its links, those that have another sender included.
	Phones   int
	SentKbps plan.Kbps
	// HearsPhones says that a phone has reported through it: lately, or in a FreshSnapshot since the call.
	HearsPhones bool
}

// traffic is what an edge's batches have shown of its phones. Times are the controller's.
type traffic struct {
	phones   int
	sentKbps plan.Kbps
	// Its last batch was sent at batchAt, and a phone's report has reached it after phoneAfter.
	batchAt, phoneAfter time.Duration
}

// noteTraffic is for a batch that the intake has just taken. The caller holds mu.
func (c *Controller) noteTraffic(id plan.EdgeID, b *proto.Batch, hasReports bool) {
	edge := c.callers[id]
	next := traffic{batchAt: c.intake.Edges()[id].Sent, phoneAfter: edge.traffic.phoneAfter}
	if hasReports {
		next.phoneAfter = edge.traffic.batchAt
	}
	for _, l := range b.Links {
		next.phones, next.sentKbps = next.phones+l.Status.Phones, next.sentKbps+l.Status.SentKbps
	}
	edge.traffic = next
	c.callers[id] = edge
}

// edges has all that are in the venue file or are heard now, sorted by ID. The caller holds mu.
func (c *Controller) edges(now, phonesSince time.Duration, drained []plan.EdgeID) (all []Edge) {
	v, byID := c.node.Venue(), map[plan.EdgeID]Edge{}
	for id, heard := range c.intake.Edges() {
		if heard.Alive(now) {
			byID[id] = Edge{Name: c.callers[id].name, Own: len(v.Edges) == 0}
		}
	}
	for i, e := range v.AllEdges() {
		byID[e.ID] = Edge{Name: e.Name, Own: i >= len(v.Edges)}
	}
	for id, e := range byID {
		heard, known := c.intake.Edges()[id]
		e.ID, e.Drain, e.RunsTwice = id, slices.Contains(drained, id), c.rivals[id] != nil
		if t := c.callers[id].traffic; known && heard.Alive(now) {
			e.Alive, e.Status, e.Lapsed = true, heard.EdgeStatus, heard.Lapsed
			e.Phones, e.SentKbps, e.HearsPhones = t.phones, t.sentKbps, t.phoneAfter > max(phonesSince, 0)
		}
		all = append(all, e)
	}
	slices.SortFunc(all, func(a, b Edge) int { return cmp.Compare(a.ID, b.ID) })
	return all
}

// hears names the edges that are alive. The caller holds mu.
func (c *Controller) hears() (names []string) {
	for id, heard := range c.intake.Edges() {
		if heard.Alive(c.now()) {
			names = append(names, c.callers[id].name)
		}
	}
	return names
}
