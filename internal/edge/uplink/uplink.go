// Package uplink keeps an edge's connections to the controllers. It sends each of them every batch, and hands the edge
// the plans that pass its fence.
package uplink

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/edge"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/record"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
)

// Workers is all of an edge's. Its methods are as edge.Worker's, and are called one at a time.
type Workers interface {
	Obey(*proto.Orders)
	Report(*proto.Batch, edge.Rosters)
	// Revoke may be called at any time, and with a list that is older than the last.
	Revoke(*proto.Revocations)
}

type uplink struct {
	node     *node.Node
	started  time.Time
	workers  Workers
	goodbyes *Goodbyes
	briefing *Briefing
	saved    *savedPlan
	planned  chan struct{} // wakes the batch loop, since a plan may move the next batch

	// mu guards session. It is held while the workers obey, so that no batch tells of a plan that some have yet to follow.
	mu      sync.Mutex
	session *edge.Session
}

// Run talks to the venue's controllers until ctx ends, for an edge whose clock counts from started.
func Run(ctx context.Context, n *node.Node, started time.Time, workers Workers, goodbyes *Goodbyes, briefing *Briefing) error {
	u := &uplink{
		node: n, started: started, workers: workers, goodbyes: goodbyes, briefing: briefing,
		saved: newSavedPlan(n), planned: make(chan struct{}, 1), session: edge.NewSession(time.Since(started)),
	}
	var saving sync.WaitGroup
	defer saving.Wait()
	saving.Go(func() { u.saved.file.Run(ctx) })
	u.saved.file.AwaitRead()
	briefing.pulse(time.Now())
	go func() {
		for sleep.For(ctx, edge.PulseEvery*3/4) {
			briefing.pulse(time.Now())
			if u.mu.TryLock() { // while it waits for the workers no plan is read, but the process is not standing still
				u.session.Pulse(time.Since(u.started))
				u.mu.Unlock()
			}
		}
	}()
	lines := lines{uplink: u, open: map[string]*line{}}
	defer lines.close()
	lines.follow(ctx)
	loop := n.Loop("the loop that sends batches")
	defer loop.Rest()
	for ; u.waitForBatch(ctx); loop.Turn() {
		lines.send(u.batch())
		lines.follow(ctx)
	}
	return nil
}

// with lets a function use the session.
func (u *uplink) with(use func(now time.Duration)) {
	u.mu.Lock()
	defer u.mu.Unlock()
	use(time.Since(u.started))
}

// waitForBatch returns when a batch is due, or false when ctx ends.
func (u *uplink) waitForBatch(ctx context.Context) bool {
	for {
		var until time.Duration
		u.with(func(now time.Duration) { until = u.session.BatchDue() - now })
		select {
		case <-ctx.Done():
			return false
		case <-u.planned:
		case <-time.After(until):
			return true
		}
	}
}

func (u *uplink) batch() batch {
	var b *proto.Batch
	rosters := edge.Rosters{}
	u.with(func(now time.Duration) {
		b = u.session.Batch(now)
		u.workers.Report(b, rosters)
	})
	u.saved.show(b)
	b.Lapsed, b.Status.Overloaded = u.node.Keys.Valid(time.Now()) != nil, u.node.Tired()
	next := batch{frame: proto.AppendFramed(nil, b), rosters: rosters}
	if census := b.Census(); census != nil {
		next.later, next.censusAt = rosters.Part(census), time.Now().Add(proto.CensusAfter)
		next.census = sync.OnceValue(func() []byte { return proto.AppendFramed(nil, census) })
	}
	return next
}

func (u *uplink) join() (m *proto.Join) {
	u.with(func(now time.Duration) { m = u.session.Join(now) })
	m.Ladder = u.node.Venue().Ladder
	return m
}

func (u *uplink) receive(m proto.Message) {
	if revocations, ok := m.(*proto.Revocations); ok {
		u.workers.Revoke(revocations)
		return
	}
	orders, isPlan := m.(*proto.Orders)
	if isPlan && !u.saved.admit(orders) {
		slog.Warn("refused a plan", "error", "the link had a newer one before it restarted")
		return
	}
	var err error
	u.with(func(now time.Duration) { err = u.session.Receive(now, m, u.workers.Obey) })
	if at := time.Now(); err != nil {
		slog.Warn("refused a plan", "error", err)
	} else if isPlan {
		u.node.Records.Write(record.Accepted{
			T: u.node.Records.Seconds(at), Link: u.node.Name, Epoch: orders.ID.Epoch, Slot: orders.ID.Slot,
			AgeMs: max(0, at.Sub(u.started)-orders.Born).Seconds() * 1000,
		})
	}
	select {
	case u.planned <- struct{}{}:
	default:
	}
}
