package controller

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/controller/store"
	"github.com/kestrel-fabric/kestrel/internal/core/controller/intake"
	"github.com/kestrel-fabric/kestrel/internal/core/controller/leadership"
	"github.com/kestrel-fabric/kestrel/internal/core/controller/parts"
	"github.com/kestrel-fabric/kestrel/internal/core/controller/placement"
	"github.com/kestrel-fabric/kestrel/internal/core/controller/spares"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/solver"
	"github.com/kestrel-fabric/kestrel/internal/core/topology"
	"github.com/kestrel-fabric/kestrel/internal/record"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
)

const (
	tickEvery = 10 * time.Millisecond
	// searchTime is when the solver stops looking for better, and settles for a plan that fits.
	searchTime = 150 * time.Millisecond
)

// leader carries out the steps of the leadership machine, one at a time.
type leader struct {
	*Controller
	machine *leadership.Machine

	// These are set by a claim, and last as long as its epoch.
	reign      *store.Reign
	placer     *placement.Placer
	neighbours spares.Learned
	solver     *solver.Solver

	draft      draft
	counted    int // the intake's count of reports at the last plan
	postcommit sync.WaitGroup
}

// gathered is the reports that a solve began with.
type gathered struct {
	reports []plan.Report
	at      time.Duration
}

// draft is the plan under way.
type draft struct {
	plan      plan.Plan
	reports   []plan.Report
	dealt     map[plan.LinkID]intake.Dealt
	venue     *topology.Topology
	parts     func() parts.Parts // ready by the time that the commit is
	taken     int
	receipt   store.Receipt
	signature string // made once the store has the plan
	// unconfirmed is as in Slot.
	unconfirmed bool
	// These are on the controller's clock.
	began, solved, committing, committed time.Duration
}

func (c *Controller) lead(ctx context.Context) {
	l := &leader{Controller: c, machine: leadership.New(c.node.Name, c.peers.Names(), c.now())}
	defer l.postcommit.Wait()
	loop := c.node.Loop("the leadership loop")
	defer loop.Rest()
	// A step that has begun is finished, so that a leader that is told to stop leaves no commit in doubt.
	finishing := context.WithoutCancel(ctx)
	for sleep.For(ctx, l.pause()) {
		view := l.view()
		if step := l.machine.Tick(c.now(), view); step.Action != leadership.Wait {
			stop := c.pulse(finishing, step.Head.Epoch)
			for ; step.Action != leadership.Wait; loop.Turn() {
				step = l.do(finishing, step)
			}
			stop()
		}
		l.noteLeading()
		loop.Turn()
	}
	if mine, leading := l.machine.Leading(); leading {
		ctx, cancel := context.WithTimeout(finishing, leadership.CallTime)
		defer cancel()
		slog.Info("handing over", "epoch", mine.Epoch, "error", c.store.Resign(ctx, mine))
	}
}

func (l *leader) pause() time.Duration {
	if untilDue := l.machine.Due() - l.now(); untilDue > -time.Millisecond {
		return min(untilDue, tickEvery)
	}
	return tickEvery
}

func (l *leader) view() leadership.View {
	unlock := l.lockCaughtUp() // first, since the wait for it may be long, and a Head from before that would seem to have stood still
	links := l.intake.Summary(l.now(), len(l.node.Topology().Edges()))
	unlock()
	state, err := l.store.State()
	return leadership.View{
		StoreReady: err == nil, Head: state.Head, Pulse: state.Pulse, WonTerm: l.store.WonTerm(), ResumedIn: state.ResumedIn, Links: links, Tired: l.node.Tired(),
	}
}

func (l *leader) noteLeading() {
	mine, leading := l.machine.Leading()
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.leading && !leading {
		slog.Info("no longer leading", "epoch", mine.Epoch)
		l.reign, l.placer, l.solver, l.draft = nil, nil, nil, draft{}
	}
	l.leading = leading
	l.metrics.setLeading(leading)
}

func (l *leader) do(ctx context.Context, step leadership.Step) (next leadership.Step) {
	ctx, cancel := context.WithTimeout(ctx, l.machine.CallTime())
	defer cancel()
	switch step.Action {
	case leadership.Claim:
		err := l.claim(ctx, step)
		l.machine.Claimed(l.now(), outcome("claim", err))
	case leadership.Solve:
		recovered := l.recoverRecords(ctx)
		l.solve(step.Head.Plan, step.Born)
		<-recovered
		next = l.machine.Solved(l.now())
		time.Sleep(step.Born - l.now())
	case leadership.Commit:
		var err error
		l.draft.committing = l.now()
		before := l.reign.Last().ID
		l.draft.receipt, err = l.reign.Commit(ctx, step.Head, l.draft.plan)
		if err == nil {
			l.draft.signature = l.node.Keys.SignPlan(l.draft.plan.ID)
			l.tellWitnesses(ctx, l.draft.plan.ID, l.draft.signature)
			l.draft.unconfirmed = !l.store.Witnesses.HasPlan(before) // which the slowest has had a slot for
		}
		l.draft.committed = l.now()
		next = l.machine.Committed(l.draft.committed, outcome("commit", err))
	case leadership.Send:
		l.send(step.Born, step.Dated, step.Prompt)
	case leadership.Campaign:
		l.store.Campaign(ctx)
	}
	return next
}

func outcome(call string, err error) leadership.Outcome {
	switch {
	case err == nil:
		return leadership.Acknowledged
	case errors.Is(err, store.ErrRefused):
		return leadership.Refused
	}
	slog.Warn("the store did not answer", "call", call, "error", err)
	return leadership.Unknown
}

func (l *leader) claim(ctx context.Context, step leadership.Step) error {
	l.mu.Lock()
	acknowledged := l.intake.NewestPlan()
	l.mu.Unlock()
	reign, err := l.store.Claim(ctx, step)
	if err != nil {
		return err
	}
	l.reign, l.solver = reign, solver.New(l.node.Venue().Ladder)
	l.mu.Lock()
	l.counted = l.intake.Taken() - l.intake.Viewers() // the earlier ones were the last leader's to count
	l.mu.Unlock()
	found := reign.Last()
	l.neighbours = spares.Learned{}
	l.placer = placement.New(l.now(), reign.Unreadable != nil || found.ID.Before(acknowledged))
	if reign.Unreadable != nil {
		l.loss.write(reign.Unreadable.Error())
	} else if found.ID.Before(acknowledged) && !l.mover.LeftBehind(acknowledged) {
		l.loss.write(fmt.Sprintf("a link or a witness knows of plan %v, but the store ended at plan %v", acknowledged, found.ID))
	}
	if l.node.Records != nil { // the digest is a pass over every grant
		l.node.Records.Write(record.Takeover{
			T: l.node.Records.Seconds(time.Now()), Node: l.node.Name, Epoch: step.Head.Epoch,
			FromEpoch: found.ID.Epoch, FromSlot: found.ID.Slot, FromDigest: store.Digest(found),
		})
	}
	l.metrics.takeovers.Inc()
	slog.Info("leading", "epoch", step.Head.Epoch, "from", found.ID.String(), "why", step.Why)
	return nil
}

func (l *leader) solve(id plan.ID, born time.Duration) {
	state, _ := l.store.State()
	l.placer.Drained = state.DrainedEdges
	unlock := l.lockCaughtUp() // so that the plan has every batch that came in time
	began := l.now()
	venue := l.node.Topology()
	problem, taken := l.placer.Pose(max(began, born), id, &l.intake, venue, l.reign.Last()), l.intake.Taken()
	l.gathered = gathered{problem.Reports, began}
	unlock()
	seats, last := sync.OnceValue(func() parts.Seats { return parts.Seat(problem.Reports) }), l.reign.Last()
	go seats()
	l.solver.Late = func() bool { return l.now()-began > searchTime }
	p := l.solver.Next(id, problem.Reports, problem.Links, last)
	p.Senders = problem.Senders
	l.draft = draft{plan: p, reports: problem.Reports, dealt: problem.Dealt, venue: venue, taken: taken, began: began, solved: l.now(), parts: sync.OnceValue(func() parts.Parts {
		divided := parts.Divide(p, seats(), last)
		divided.Estimates, divided.CensusGap = problem.Estimates, problem.CensusGap
		return divided
	})}
	go l.draft.parts()
}

// notes lacks the links that have none. The caller holds mu.
func (l *leader) notes(now time.Duration, drained map[plan.LinkID]bool) map[plan.LinkID]note {
	notes, open := map[plan.LinkID]note{}, map[plan.LinkID]bool{}
	var own []plan.LinkID
	for _, link := range l.node.Venue().Links {
		for _, id := range l.node.Topology().Shards(link.ID) {
			if drain, setAside := drained[link.ID], l.intake.SetAside(now, id); drain || setAside {
				notes[id] = note{drain: drain, setAside: setAside}
			}
		}
		if !link.Shared() {
			own = append(own, link.ID)
		}
	}
	if own == nil {
		return notes
	}
	for _, link := range l.intake.Links() {
		open[link.Link] = link.Alive(now) && !link.Draining && !drained[link.Link] && !notes[link.Link].setAside
	}
	for id, around := range l.neighbours.Follow(own, l.placer.Crowd()) {
		n := notes[id]
		n.neighbours, n.sponsors = around.Neighbours, around.Sponsors
		n.spares = slices.DeleteFunc(slices.Clone(n.neighbours), func(other plan.LinkID) bool { return !open[other] })
		notes[id] = n
	}
	l.dropFullSpares(now, notes)
	return notes
}

// dropFullSpares leaves a drained link only the spares that have places for all who may be sent there, and for one more. The plan cannot see to that,
// since a stock player has no path to a spare until it has moved.
func (l *leader) dropFullSpares(now time.Duration, notes map[plan.LinkID]note) {
	senders := maps.Clone(notes)
	if maps.DeleteFunc(senders, func(_ plan.LinkID, n note) bool { return !n.drain || len(n.spares) == 0 }); len(senders) == 0 {
		return
	}
	ladder := l.node.Venue().Ladder
	taken, free := solver.Places(ladder, l.intake.Statuses(now), l.draft.plan)
	for id, n := range senders {
		for _, spare := range n.spares {
			free[spare] -= taken[id] + ladder[0]
		}
	}
	for id, n := range senders {
		n.spares = slices.DeleteFunc(n.spares, func(spare plan.LinkID) bool { return free[spare] < 0 })
		notes[id] = n
	}
}

func (l *leader) send(born, dated time.Duration, prompt bool) {
	l.placer.Sending(dated)
	d := l.draft
	slot := Slot{Plan: d.plan.ID, Solve: d.solved - d.began, Commit: d.committed - d.committing, CommitBytes: d.receipt.Bytes, Reports: d.taken - l.counted}
	l.counted, slot.Unconfirmed = d.taken, d.unconfirmed
	l.node.Records.Write(record.Plan{
		T: l.node.Records.Seconds(l.started.Add(d.committed)), Node: l.node.Name, Epoch: slot.Plan.Epoch, Slot: slot.Plan.Slot,
		Digest: d.receipt.Digest, SolveMs: slot.Solve.Seconds() * 1000, Reports: slot.Reports,
		CommitMs: slot.Commit.Seconds() * 1000, CommitBytes: slot.CommitBytes,
	})
	l.node.Records.Sync()
	divided := d.parts()
	state, _ := l.store.State()

	l.mu.Lock()
	notes := l.notes(born, state.Draining)
	for _, s := range l.sessions {
		s.offer(part{of: divided, venue: d.venue, signature: d.signature, born: s.clock.OnPeer(dated), prompt: prompt, notes: notes})
	}
	for _, s := range l.rivals {
		s.offer(part{of: divided, signature: d.signature, born: s.clock.OnPeer(dated), rival: true})
	}
	slot.Whole = l.now() - d.began
	l.slot, l.plan, l.deserted = slot, d.plan, l.placer.Deserted()
	l.mu.Unlock()

	l.metrics.observe(slot, d.plan, d.reports, d.dealt)
	whole := record.Whole(d.plan.ID) && l.node.Records != nil
	restate := l.reign.Restatement()
	l.postcommit.Go(func() {
		if time.Sleep(partsLeaveIn); whole {
			names := l.linkNames()
			for _, link := range d.venue.Links() {
				if link.Unlocated {
					names[link.ID] = topology.UnlocatedName
				}
			}
			l.node.Records.Write(record.WholePlan("", d.plan, func(link plan.LinkID) string { return names[link] }))
		}
		restate()
		l.mu.Lock()
		l.intake.Sweep(l.now())
		l.mu.Unlock()
		collectEarly()
	})
}
