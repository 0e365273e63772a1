// Package placement decides, for each plan, which edge sends on each link. It is pure. Times are on the leader's monotonic clock.
//
// Deadline order works only with one queue, so a link has one sender at a time. Four things are decided in turn:
//
//  1. Which edges are fit to send (health.go).
//  2. Which of those should have each link, and which stands by for it (balance.go).
//  3. How a link gets there without its fans noticing, if its sender still works (move.go).
//  4. Whether the plan may grant on a link that has changed hands (handover.go).
//
// Promise 1 rests on the last alone. The others only decide how well the hall is served.
package placement

import (
	"maps"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/controller/intake"
	"github.com/kestrel-fabric/kestrel/internal/core/parallel"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/core/topology"
)

// Edge is what an edge last said of itself.
type Edge struct {
	plan.EdgeStatus
	// Alive says that it said so lately, and is still connected.
	Alive bool
	// Drained says that operators want it emptied.
	Drained bool
}

// Input is all that one plan's senders are chosen from.
type Input struct {
	Plan     plan.ID
	Topology *topology.Topology
	// Edges lacks those that have never been heard.
	Edges   map[plan.EdgeID]Edge
	Reports []plan.Report
	Links   []plan.Status
	// Dealt counts the viewers on radios that are not among the Reports. It may be nil.
	Dealt map[plan.LinkID]intake.Dealt
	// Arrived is as in package intake.
	Arrived func(link plan.LinkID, at plan.EdgeID, unsealedToo bool) (arrived, all int)
	// Last is from LastPlan, the newest that is known to be stored.
	Last     plan.Senders
	LastPlan plan.ID
}

// Placer serves one epoch.
type Placer struct {
	// Drained has the edges that operators want emptied. The caller may change it between plans.
	Drained []plan.EdgeID

	survey    topology.Survey
	outages   outages
	health    health
	moves     moves
	venue     venue
	handovers handovers
}

// New is for a leader whose claim has been acknowledged by now. behind says that an edge has shown a newer plan than the store had.
func New(now time.Duration, behind bool) *Placer {
	p := &Placer{health: health{}, moves: moves{}, handovers: handovers{datedBy: now, all: map[plan.LinkID]handover{}}}
	if behind {
		p.handovers.lostUntil = now + expiry(plan.Steady)
	}
	return p
}

// Next returns the senders of a plan that is committed no sooner than now. It has one for every shared link.
func (p *Placer) Next(now time.Duration, in Input) plan.Senders {
	if len(in.Topology.Shared()) == 0 {
		p.count(in)
		return nil
	}
	excused := p.outages.review(now, in.Edges)
	parallel.Both(func() { p.count(in) }, func() {
		turnouts := turnouts(in, func(link plan.LinkID) bool { return p.handovers.settled(now, link) })
		p.health.review(now, in, turnouts, excused)
		p.moves.review(now, turnouts)
	})
	senders := p.venue.balance(in, &p.survey, p.health, p.moves)
	p.stage(now, in, senders)
	p.handovers.fence(now, in, senders)
	return senders
}

// count has the survey take its part of the crowd.
func (p *Placer) count(in Input) {
	p.survey.Take(in.Reports, func(yield func(plan.LinkID, int) bool) {
		for link, dealt := range in.Dealt {
			if !yield(link, dealt.Viewers) {
				return
			}
		}
	})
}

// Sending must be called before a plan leaves, with the time from which its grants count.
func (p *Placer) Sending(dated time.Duration) { p.handovers.datedBy = max(p.handovers.datedBy, dated) }

// Crowd is where the viewers were when they were last counted.
func (p *Placer) Crowd() *topology.Crowd { return &p.survey.Crowd }

// Deserted lists the edges that have lost their links because most of their phones left them or got little, and have been given none since.
func (p *Placer) Deserted() (edges []plan.EdgeID) {
	for id, h := range p.health {
		if h.deserted {
			edges = append(edges, id)
		}
	}
	return edges
}

// Problem is what the solver is given, and the senders that its plan is to have.
type Problem struct {
	Reports []plan.Report
	Links   []plan.Status
	Senders plan.Senders
	// Estimates go to the new senders of the links that change hands.
	Estimates map[plan.LinkID]proto.Estimates
	// Dealt is as in Input, and CensusGap as in proto.Orders.
	Dealt     map[plan.LinkID]intake.Dealt
	CensusGap int
}

// Pose is Next for what an intake holds. It tells the intake of the senders, and so leaves out the links that are pending.
func (p *Placer) Pose(now time.Duration, id plan.ID, in *intake.Intake, venue *topology.Topology, last plan.Plan) Problem {
	input := Input{Plan: id, Topology: venue, Edges: map[plan.EdgeID]Edge{}, Reports: in.Reports(now), Links: in.Statuses(now), Arrived: in.Arrived, Last: last.Senders, LastPlan: last.ID}
	input.Dealt = maps.Collect(in.Dealt)
	for id, e := range in.Edges() {
		input.Edges[id] = Edge{e.EdgeStatus, e.Alive(now), slices.Contains(p.Drained, id)}
	}
	senders := p.Next(now, input)
	estimates := in.Place(now, senders, func(e plan.EdgeID) bool { return p.health[e] != nil && p.health[e].fitness == impaired })
	statuses := in.Statuses(now)
	bookAlike(venue, statuses)
	in.SeatGuests(now, input.Reports, statuses, estimates)
	in.Notify(now, estimates)
	return Problem{input.Reports, statuses, senders, estimates, input.Dealt, in.CensusGap()}
}
