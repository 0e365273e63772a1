package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/lag"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
)

// A node is healthy while its loops turn, and a restart is the cure for one that is not. A node that waits, for a
// majority or a camera for instance, is healthy but not ready: a restart would not help it.
//
// A loop's standstill is counted in the checks that it has missed, and not read from a clock. When the whole process
// is paused the checks stop too, so a node that resumes is not taken for a stuck one.
const (
	checkEvery = 250 * time.Millisecond
	// stuckAfter is 5 s of checks. The longest honest turn is a controller's, which may wait 1 s for its store.
	stuckAfter = 20
)

// Loop is how one of a role's loops shows that it turns. Its methods never block, and are safe for concurrent use.
type Loop struct {
	name    string
	missed  atomic.Int64 // checks since the last Turn
	resting atomic.Bool
}

// Loop adds a loop that must Turn every few seconds from now on, except while it rests. The name is the subject of
// a sentence, such as "the pump".
func (n *Node) Loop(name string) *Loop {
	l := &Loop{name: name}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.loops = append(n.loops, l)
	return l
}

// Turn says that the loop has come round.
func (l *Loop) Turn() {
	l.missed.Store(0)
	l.resting.Store(false)
}

// Rest says that the loop has ended, or waits for something outside the node. It is excused until its next Turn.
func (l *Loop) Rest() { l.resting.Store(true) }

// Probe is the Loop of a part that only answers requests. Until ctx ends it calls touch, which should take and
// release the locks that those requests need.
func (n *Node) Probe(ctx context.Context, name string, touch func()) {
	l := n.Loop(name)
	defer l.Rest()
	for sleep.For(ctx, checkEvery) {
		touch()
		l.Turn()
	}
}

// Healthy is nil unless a loop is stuck. It takes none of the role's locks.
func (n *Node) Healthy() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	var stuck []error
	for _, l := range n.loops {
		if missed := l.missed.Load(); missed >= stuckAfter && !l.resting.Load() {
			stuck = append(stuck, fmt.Errorf("%s has been stuck for %v", l.name, (time.Duration(missed)*checkEvery).Truncate(time.Second)))
		}
	}
	return errors.Join(stuck...)
}

// checkLoops counts the checks, and logs each change of health, until ctx ends.
func (n *Node) checkLoops(ctx context.Context) {
	for was := true; sleep.For(ctx, checkEvery); {
		n.mu.Lock()
		for _, l := range n.loops {
			l.missed.Add(1)
		}
		n.mu.Unlock()
		err := n.Healthy()
		if was && err != nil {
			slog.Error("not healthy", "node", n.Name, "why", err)
		} else if !was && err == nil {
			slog.Info("healthy again", "node", n.Name)
		}
		was = err == nil
	}
}

// Tired tells whether the process is short of processor time, as package lag decides. A restart would not cure that, so
// a tired node stays healthy and ready, and leaves to other nodes what they can do for it.
func (n *Node) Tired() bool { return n.tired.Load() }

// Strained is an early sign of that.
func (n *Node) Strained() bool { return n.strained.Load() }

func (n *Node) watchLag(ctx context.Context) {
	var meter lag.Meter
	for began := time.Now(); sleep.For(ctx, lag.Every); {
		meter.Woke(time.Since(began))
		n.strained.Store(meter.Strained())
		if was := n.tired.Swap(meter.Tired()); !was && meter.Tired() {
			slog.Warn("short of processor time", "node", n.Name)
		} else if was && !meter.Tired() {
			slog.Info("no longer short of processor time", "node", n.Name)
		}
	}
}
