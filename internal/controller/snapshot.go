package controller

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/controller/store"
	"github.com/kestrel-fabric/kestrel/internal/core/controller/intake"
	"github.com/kestrel-fabric/kestrel/internal/core/controller/leadership"
	"github.com/kestrel-fabric/kestrel/internal/core/controller/silence"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/register"
	"github.com/kestrel-fabric/kestrel/internal/core/topology"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
)

const (
	replicaPath = "/kestrel/replica"
	// othersLife is longer than a running controller ever keeps the others' word: a round of asking, a pause and the next round.
	othersLife = 3*time.Second + plan.Slot
)

// Snapshot is what one controller knows, whether it leads or not. Its plan and its reports are shared, and must
// not be changed.
type Snapshot struct {
	Epoch plan.Epoch
	// Leader holds the epoch. It may have died since: see Replicas.
	Leader string
	// Slot is the leader's last, and zero if the leader does not answer.
	Slot     Slot
	Replicas []Replica
	// Links has all that are in the venue file or are connected as edges of their own, sorted by ID.
	Links []Link
	Edges []Edge
	// Reports is sorted by viewer, with one for each viewer that is watching.
	Reports []plan.Report
	// Silent counts the viewers that fell silent while they watched, and SilentOn does by each link that they were using. They have no report.
	Silent   silence.Count
	SilentOn map[plan.LinkID]silence.Count
	// Plan also has the grants that edges have derived from recent ones.
	Plan plan.Plan
	// Stalling is as in audience.Stalls.
	Stalling int
	// Planned says that most of the links that it hears are getting plans, from whomever.
	Planned bool
	// Deaf is as in its own Replica.
	Deaf bool
	// Witnesses has each by its node's name, with why the last call to it failed, or nil.
	Witnesses map[string]error
	// Twins has the witnesses that are on another's machine, each with that one.
	Twins map[string]string
	// Returning says that it has just started or woken, and has yet to ask the others. They are listed as not answering.
	Returning bool
}

// Slot is how one slot went.
type Slot struct {
	Plan plan.ID
	// Whole runs from the start of the solve until every link's part was handed to its writer.
	Solve, Commit, Whole time.Duration
	CommitBytes, Reports int
	// Unconfirmed says that too few witnesses had the plan before this one, so that a restored machine could lose both.
	Unconfirmed bool
}

// Replica is one controller's word on itself, at most about a second old.
type Replica struct {
	Name string
	// Answers is false for a controller that is down or out of reach. The rest is then zero.
	Answers bool
	Leading bool
	// Deaf says that it hears no link, or has not heard them for long enough to have every viewer's report.
	Deaf bool
	// Hears names the edges that it hears. Missed are those of them that the asker did not hear when it asked.
	Hears, Missed []string
	// Unwitnessed names the witnesses to which its last call failed.
	Unwitnessed []string
	// Waiting says why it could not lead now, and is empty if it could.
	Waiting string
	// Loss says why acknowledged plans may have been lost within the last hour, and is otherwise empty.
	Loss string
	Slot Slot
	// Deserted is as of Slot. See Edge.
	Deserted []plan.EdgeID
}

// Link is one link as the controller sees it.
type Link struct {
	// Shard is set if it is a part of the link of that Name.
	Shard topology.Shard
	Name  string
	// Status is its last word, which has only Link set if it has never spoken.
	Status plan.Status
	// Edge is its sender, whose word that is.
	Edge plan.EdgeID
	// Alive says that plans may use it.
	Alive bool
	// GuestPhones are those that other edges serve on it.
	GuestPhones int
	// Drain is as this replica has it, which may be behind: see Drains. Status.Draining says that the link has heard it.
	Drain bool
}

// Snapshot on a standby copies the reports, and reads the plan from its replica if there is a newer one.
func (c *Controller) Snapshot(ctx context.Context) Snapshot {
	return c.snapshot(ctx, c.now()-phonesHeardWithin)
}

func (c *Controller) snapshot(ctx context.Context, phonesSince time.Duration) Snapshot {
	state, _ := c.store.State()
	self := c.replica()
	s := Snapshot{Epoch: state.Head.Epoch, Leader: state.Head.Leader, Plan: c.newestPlan(ctx, state.Head.Plan)}
	s.Witnesses, s.Twins = c.store.Witnesses.Failures(), c.store.Witnesses.Twins()
	s.Stalling = c.counter.Stalling()
	links := map[plan.LinkID]Link{}
	network := c.node.Topology()
	for id, name := range c.linkNames() {
		links[id] = Link{Name: name, Shard: network.Link(id).Shard, Status: plan.Status{Link: id}, Drain: state.Draining[network.Whole(id)]}
	}

	c.mu.Lock()
	now := c.now()
	// A solve would wait for the copying, so the last one's copy serves while it is new enough. On radios a viewer may since have left the roll.
	if s.Reports = c.gathered.reports; c.gathered.at <= max(0, phonesSince, now-plan.Slot*3/2) || c.node.Topology().HasRadios() {
		s.Reports = c.intake.Reports(now)
	}
	roll, fresh := c.roll, c.roll != nil && c.rolledAt > max(phonesSince, now-time.Duration(c.intake.CensusGap())*plan.Slot)
	if !fresh { // or it is no older than what a census leaves out
		roll = c.intake.Roll(now)
	}
	s.Edges = c.edges(now, phonesSince, state.DrainedEdges)
	s.Silent, s.SilentOn = c.intake.Silent(now)
	s.Planned, s.Deaf, s.Returning = mostArePlanned(now, c.intake.Links()), self.Deaf, time.Since(c.askedAt) > othersLife
	for _, l := range c.intake.Links() {
		if link, named := links[l.Link]; named { // or else it has left the venue file
			link.Status, link.Edge, link.Alive = l.Status, l.Edge, l.Alive(now)
			links[l.Link] = link
		}
	}
	for id, phones := range c.intake.GuestPhones(now) {
		if l, named := links[id]; named {
			l.GuestPhones = phones
			links[id] = l
		}
	}
	answers := []Replica{self}
	if !s.Returning {
		answers = append(answers, c.others...)
	}
	c.mu.Unlock()
	if !fresh {
		c.copyRoll(roll, now)
	}
	s.Reports, s.Plan.Grants = roll.Join(s.Reports, s.Plan.Grants)

	for _, r := range answers {
		if r.Leading && r.Slot.Plan.Epoch > s.Epoch { // this replica is behind
			s.Epoch, s.Leader = r.Slot.Plan.Epoch, r.Name
		}
	}
	s.Links = slices.SortedFunc(maps.Values(links), func(a, b Link) int { return cmp.Compare(a.Status.Link, b.Status.Link) })
	for _, name := range c.peers.Names() {
		r := Replica{Name: name}
		if i := slices.IndexFunc(answers, func(r Replica) bool { return r.Name == name }); i >= 0 {
			r = answers[i]
		}
		if s.Replicas = append(s.Replicas, r); name == s.Leader {
			s.Slot = r.Slot
			for i, e := range s.Edges {
				s.Edges[i].Deserted = r.Leading && slices.Contains(r.Deserted, e.ID)
			}
		}
	}
	return s
}

func mostArePlanned(now time.Duration, links []intake.Link) bool {
	lead := 0
	for _, l := range links {
		switch {
		case !l.Alive(now):
		case l.Starved:
			lead--
		default:
			lead++
		}
	}
	return lead > 0
}

// Drains is the links and edges that operators have drained. It fails unless a majority confirms them, since this replica alone may be behind.
// With register.ErrUnconfirmed it has them all the same. That error also covers the other records.
func (c *Controller) Drains(ctx context.Context) (map[store.Target]bool, error) {
	ctx, cancel := context.WithTimeout(ctx, leadership.CallTime)
	defer cancel()
	return c.store.Drains(ctx)
}

// Register is the way to the other records that are as durable as drains.
func (c *Controller) Register() register.Client { return c.store.Register() }

// Drain is Drains for one of them, with the version that its next change must have.
func (c *Controller) Drain(ctx context.Context, target store.Target) (store.Drain, error) {
	ctx, cancel := context.WithTimeout(ctx, leadership.CallTime)
	defer cancel()
	drain, err := c.store.Drain(ctx, target)
	return drain, c.nameWitnesses(err)
}

// SetDrain asks a link or an edge to shed its viewers, or to take them again. With register.ErrUnconfirmed it is stored all the same.
func (c *Controller) SetDrain(ctx context.Context, target store.Target, drain store.Drain) error {
	ctx, cancel := context.WithTimeout(ctx, 2*leadership.CallTime)
	defer cancel()
	return c.nameWitnesses(c.store.SetDrain(ctx, target, drain))
}

func (c *Controller) replica() Replica {
	err, unwitnessed := c.waiting(), c.failingWitnesses()
	c.mu.Lock()
	defer c.mu.Unlock()
	r := Replica{Name: c.node.Name, Answers: true, Leading: c.leading && err == nil, Loss: c.loss.recent(), Slot: c.slot, Deserted: c.deserted}
	r.Deaf, r.Hears, r.Unwitnessed = !c.intake.Summary(c.now(), 0).Settled, c.hears(), unwitnessed
	if err != nil {
		r.Waiting = err.Error()
	} else if c.stopping.Load() {
		r.Waiting = "stopping"
	} else if r.Deaf {
		r.Waiting = "waiting to hear from the links"
	}
	return r
}

// newestPlan falls back on the last one known if the store does not answer.
func (c *Controller) newestPlan(ctx context.Context, stored plan.ID) plan.Plan {
	c.mu.Lock()
	known, leading := c.plan, c.leading
	c.mu.Unlock()
	if leading || !known.ID.Before(stored) {
		return known
	}
	ctx, cancel := context.WithTimeout(ctx, plan.Slot)
	defer cancel()
	read, err := c.store.Plan(ctx)
	c.mu.Lock()
	defer c.mu.Unlock()
	if err == nil && c.plan.ID.Before(read.ID) {
		c.plan = read
	}
	return c.plan
}

func (c *Controller) linkNames() map[plan.LinkID]string {
	c.mu.Lock()
	defer c.mu.Unlock()
	names := map[plan.LinkID]string{}
	for id, edge := range c.callers {
		if own := plan.LinkID(id); c.sessions[id] != nil && len(c.node.Venue().Edges) == 0 && !slices.Contains(c.node.Topology().Edges(), id) {
			names[own] = edge.name
		}
	}
	for _, l := range c.node.Venue().Links {
		for _, id := range c.node.Topology().Shards(l.ID) {
			names[id] = l.Name
		}
	}
	return names
}

// confirmed asks again if a quick round finds fewer of the others well than the last. An election in the store, or a connection that has
// just closed, is over in a moment, and the answer stands for a second.
func confirmed(ctx context.Context, last []Replica, ask func() []Replica) []Replica {
	well := func(all []Replica) int {
		return len(slices.DeleteFunc(slices.Clone(all), func(r Replica) bool { return r.Waiting != "" }))
	}
	began := time.Now()
	others := ask()
	if well(others) < well(last) && time.Since(began) < plan.Slot/2 && sleep.For(ctx, plan.Slot/2) {
		return ask()
	}
	return others
}
