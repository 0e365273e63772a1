// Package placement decides, for each plan, which edge sends on each link. It is pure. Times are on the leader's monotonic clock.
//
// Deadline order works only with one queue, so a link has one sender at a time. Three things are decided in turn:
//
//  1. Which edges are fit to send (health.go).
//  2. Which of those gets each link, and which stands by for it (balance.go).
//  3. Whether the plan may grant on a link that has changed hands (handover.go).
//
// Promise 1 rests on the third alone. The first two only decide how well the hall is served.
package placement

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/topology"
)

// Edge is what an edge last said of itself.
type Edge struct {
	plan.EdgeStatus
	// Alive says that it said so lately, and is still connected.
	Alive bool
}

// Input is all that one plan's senders are chosen from.
type Input struct {
	Plan     plan.ID
	Topology *topology.Topology
	// Edges lacks those that have never been heard.
	Edges   map[plan.EdgeID]Edge
	Reports []plan.Report
	// Last is from the newest plan that is known to be stored. It is nil if the store may have lost a newer one.
	Last plan.Senders
}

// Placer serves one epoch.
type Placer struct {
	survey    topology.Survey
	health    health
	handovers handovers
}

// New is for a leader whose claim has been acknowledged by now.
func New(now time.Duration) *Placer {
	return &Placer{health: health{}, handovers: handovers{solvedAt: now, all: map[plan.LinkID]handover{}}}
}

// Next returns the senders of a plan whose solve has begun by now. It has one for every link of the topology.
func (p *Placer) Next(now time.Duration, in Input) plan.Senders {
	p.survey.Take(in.Reports)
	p.health.review(now, in, func(link plan.LinkID) bool { return p.handovers.settled(now, link) })
	senders := balance(in, &p.survey.Crowd, p.health)
	p.handovers.fence(now, in, senders)
	return senders
}

// Crowd is where the viewers were when they were last counted.
func (p *Placer) Crowd() *topology.Crowd { return &p.survey.Crowd }
