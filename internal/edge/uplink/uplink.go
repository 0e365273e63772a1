// Package uplink keeps a link's connections to the controllers. It sends each of them every batch, and hands the link
// what any of them says.
package uplink

import (
	"context"
	"log/slog"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/link"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/node"
)

// Link is a core/link.Link with a lock and a clock.
type Link interface {
	Join() *proto.Join
	// UntilBatch is how long it is until Batch is due.
	UntilBatch() time.Duration
	Batch() *proto.Batch
	// Roster returns a map that the caller may keep, and will not change.
	Roster() link.Roster
	Control(proto.Message) error
}

type uplink struct {
	node    *node.Node
	link    Link
	saved   *savedPlan
	planned chan struct{} // wakes the batch loop, since a plan may move the next batch
}

// Run talks to the venue's controllers until ctx ends.
func Run(ctx context.Context, n *node.Node, link Link) error {
	u := &uplink{node: n, link: link, saved: openSavedPlan(n), planned: make(chan struct{}, 1)}
	saving := make(chan struct{})
	go func() { defer close(saving); u.saved.keep(ctx) }()
	defer func() {
		select {
		case <-saving:
		case <-time.After(plan.Slot): // a disk that hangs does not keep the link from stopping
		}
	}()
	lines := lines{uplink: u, open: map[string]*line{}}
	defer lines.close()
	lines.follow(ctx)
	loop := n.Loop("the loop that sends batches")
	defer loop.Rest()
	for ; u.waitForBatch(ctx); loop.Turn() {
		b := link.Batch()
		u.saved.show(b)
		b.Lapsed = n.Keys.Valid(time.Now()) != nil
		lines.send(batch{frame: proto.AppendFramed(nil, b), roster: link.Roster()})
		lines.follow(ctx)
	}
	return nil
}

// waitForBatch returns when a batch is due, or false when ctx ends.
func (u *uplink) waitForBatch(ctx context.Context) bool {
	for {
		select {
		case <-ctx.Done():
			return false
		case <-u.planned:
		case <-time.After(u.link.UntilBatch()):
			return true
		}
	}
}

func (u *uplink) receive(m proto.Message) {
	if table, ok := m.(*proto.Table); ok && !u.saved.admit(table) {
		slog.Warn("refused a plan", "error", "the link had a newer one before it restarted")
		return
	}
	if err := u.link.Control(m); err != nil {
		slog.Warn("refused a plan", "error", err)
	}
	select {
	case u.planned <- struct{}{}:
	default:
	}
}
