// Package uplink is a link's side of the talk with the controllers.
//
// A link keeps a connection to every controller and sends each the same batch. So a standby is as well informed as the
// leader, and no link has to find out who leads: it takes plans from whoever sends them, and its ledger judges them.
package uplink

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/node"
)

const (
	// batchLead is how long before the leader's next solve a batch is sent.
	batchLead = 50 * time.Millisecond
	// starvedAfter is how long a link goes without a plan before it tells the standbys.
	starvedAfter = plan.Slot * 3 / 2
)

// Link is what the uplink needs of a link. Fence, Accept and Drain are called one at a time.
type Link interface {
	// Batch is the link's status, and the newest report of each viewer since the last call.
	Batch() (plan.Status, []plan.Report)
	// Tickets has the ticket of every viewer that uses the link. The caller may keep the map, and will not change it.
	Tickets() map[plan.ViewerID]string
	// Fence gives the epoch learned from a majority since this process started. It comes once, before any Accept.
	Fence(epoch plan.Epoch)
	// Accept offers the link's whole table of grants, which the link may keep. born is on this process's monotonic
	// clock, and before the plan's solve.
	Accept(id plan.ID, born time.Time, grants []plan.Grant) error
	// Drain tells of a change in an operator's wish.
	Drain(on bool)
}

type uplink struct {
	node    *node.Node
	link    Link
	started time.Time     // the zero of the clock that batches carry
	planned chan struct{} // wakes the batch loop when born changes

	mu        sync.Mutex // guards the rest, and is held while the link is told anything
	newest    plan.ID    // the newest plan that arrived, accepted or not, or the fence with slot 0; zero until fenced
	signature string     // the controller's, of newest
	born      time.Time  // of newest
	arrived   time.Time  // of newest
	draining  bool
}

// Run talks to the venue's controllers until ctx ends.
func Run(ctx context.Context, n *node.Node, link Link) error {
	u := &uplink{node: n, link: link, started: time.Now(), planned: make(chan struct{}, 1)}
	lines := lines{uplink: u, open: map[string]*line{}}
	defer lines.close()
	lines.follow(ctx)
	loop := n.Loop("the loop that sends batches")
	defer loop.Rest()
	for last := u.started; u.waitForBatch(ctx, last); loop.Turn() {
		last = time.Now()
		b := u.batch()
		b.Lapsed = n.Keys.Valid(last) != nil
		lines.send(batch{frame: proto.AppendFramed(nil, b), tickets: link.Tickets()})
		lines.follow(ctx)
	}
	return nil
}

// waitForBatch returns when the batch after the one at last is due, or false when ctx ends.
func (u *uplink) waitForBatch(ctx context.Context, last time.Time) bool {
	for {
		u.mu.Lock()
		due := nextBatch(last, u.born)
		u.mu.Unlock()
		select {
		case <-ctx.Done():
			return false
		case <-u.planned:
		case <-time.After(time.Until(due)):
			return true
		}
	}
}

// nextBatch is just ahead of one of the leader's solves, which come a slot apart from born. While the link falls into
// step with a new leader, batches come sooner than a slot apart, never much later.
func nextBatch(last, born time.Time) time.Time {
	if born.IsZero() {
		return last.Add(plan.Slot)
	}
	earliest := last.Add(batchLead)
	return earliest.Add((born.Add(-batchLead).Sub(earliest)%plan.Slot + plan.Slot) % plan.Slot)
}

func (u *uplink) batch() *proto.Batch {
	clock := time.Since(u.started)
	status, reports := u.link.Batch()
	u.mu.Lock()
	defer u.mu.Unlock()
	return &proto.Batch{
		Clock:     clock,
		Epoch:     u.newest.Epoch,
		Slot:      u.newest.Slot,
		Signature: u.signature,
		Starved:   time.Since(u.arrived) > starvedAfter,
		Status:    status,
		Reports:   reports,
	}
}

func (u *uplink) join() *proto.Join {
	u.mu.Lock()
	defer u.mu.Unlock()
	return &proto.Join{Version: proto.Version, Clock: time.Since(u.started), WantsFence: u.newest.Epoch == 0}
}

func (u *uplink) receive(m proto.Message) {
	u.mu.Lock()
	defer u.mu.Unlock()
	switch m := m.(type) {
	case *proto.Fence:
		if u.newest.Epoch == 0 && m.Epoch > 0 {
			u.newest, u.signature = plan.ID{Epoch: m.Epoch}, m.Signature
			u.link.Fence(m.Epoch)
		}
	case *proto.Part:
		if u.newest.Epoch > 0 {
			u.offer(m)
		}
	}
}

func (u *uplink) offer(part *proto.Part) {
	born := u.started.Add(min(part.Born, time.Since(u.started)))
	if err := u.link.Accept(part.ID, born, part.Grants); err != nil {
		slog.Warn("refused a plan", "plan", part.ID, "error", err)
	}
	if !u.newest.Before(part.ID) {
		return
	}
	u.newest, u.signature, u.born, u.arrived = part.ID, part.Signature, born, time.Now()
	if part.Drain != u.draining {
		u.draining = part.Drain
		u.link.Drain(part.Drain)
	}
	select {
	case u.planned <- struct{}{}:
	default:
	}
}
