// Package controller is the replicated controller: it takes in the links' batches, and while it leads it solves a plan
// every slot, commits it, and only then sends each link its part.
//
// The decisions are in pure packages: leadership (when to claim, solve, commit and send), intake (what the links have
// said) and rejoin (how a replica comes back). This package gives them sockets, a clock and the store.
package controller

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-fabric/kestrel/internal/controller/counter"
	"github.com/kestrel-fabric/kestrel/internal/controller/peer"
	"github.com/kestrel-fabric/kestrel/internal/controller/store"
	"github.com/kestrel-fabric/kestrel/internal/core/controller/intake"
	"github.com/kestrel-fabric/kestrel/internal/core/controller/rejoin"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/internal/witness"
)

// Controller is one replica.
type Controller struct {
	revocations heardRevocations
	revoking    revocationQueue

	node    *node.Node
	peers   *peer.Peers
	store   *store.Store
	mover   *store.Mover
	metrics metrics
	loss    *lossNote
	counter *counter.Counter
	started time.Time // the zero of the controller's monotonic clock

	stopping atomic.Bool
	folder   atomic.Int32 // a folderState
	inbox    inbox
	sieve    *intake.Sieve
	// reportTurns has a place for each core, which a connection holds while its reports are taken in.
	reportTurns chan struct{}

	mu       sync.Mutex // guards the rest
	intake   intake.Intake
	sessions map[plan.EdgeID]*session // the connections that are open
	rivals   map[plan.EdgeID]*session // see callers.go
	callers  map[plan.EdgeID]caller   // all edges that ever connected
	leading  bool
	climbed  bool // see climbOver
	gathered gathered
	roll     *intake.Roll // the last that a snapshot made, at rolledAt
	rolledAt time.Duration
	slot     Slot          // the last that this controller led
	plan     plan.Plan     // the newest that it made or read
	deserted []plan.EdgeID // as of slot
	others   []Replica     // what the other controllers last said of themselves
	askedAt  time.Time     // when they were asked for that
}

// New makes a controller that does nothing until Run.
func New(n *node.Node) (*Controller, error) {
	c := &Controller{
		node: n, peers: peer.New(n), metrics: newMetrics(n.Metrics), loss: newLossNote(n.DataDir), started: time.Now(),
		sieve:    intake.NewSieve(rand.Uint64()),
		sessions: map[plan.EdgeID]*session{}, rivals: map[plan.EdgeID]*session{}, callers: map[plan.EdgeID]caller{},
		reportTurns: make(chan struct{}, runtime.GOMAXPROCS(0)),
	}
	c.intake.SealKey, c.counter = n.Keys.SealKey, counter.New(n, c.peers)
	peer.Handle(c.peers, replicaPath, func(context.Context) (Replica, error) { return c.replica(), nil })
	peer.Handle(c.peers, folderPath, func(context.Context) (folderState, error) { return folderState(c.folder.Load()), nil })
	peer.HandleLarge(c.peers, contactsPath, c.contacts)
	peer.HandleLarge(c.peers, missedWitnessesPath, c.missedWitnesses)
	peer.HandleLargeQuery(c.peers, silencesPath, c.tellSilences)
	var err error
	if c.store, err = c.openStore(); err != nil {
		return nil, err
	}
	c.mover = store.NewMover(c.store, n.Venue().Etcd.StoreName(), n.DataDir, c.peers)
	c.store.Witnesses = witness.NewPanel(n)
	c.peers.Mux.Handle(witness.Route, witness.Open(n.DataDir))
	n.ReadyWhen(c.waiting)
	n.Metrics.MustRegister(storeTrouble{c})
	return c, nil
}

func (c *Controller) openStore() (*store.Store, error) {
	v := c.node.Venue()
	if len(v.Etcd.Endpoints) > 0 {
		return store.External(v.Etcd)
	}
	for i, other := range v.Controllers {
		if other.Peer == "" {
			return nil, fmt.Errorf("controllers[%d].peer: is empty, but the embedded store needs it", i)
		}
	}
	return store.Embedded(c.node.DataDir, c.peers, storeHost{c}), nil
}

// Run returns when ctx has ended and the controller has handed over, or when a part of it cannot start.
func (c *Controller) Run(ctx context.Context) error {
	// The hand-over needs the store, and the store needs the peer port, so each outlives the one before.
	lasting, stopPeers := context.WithCancel(context.WithoutCancel(ctx))
	defer stopPeers()
	storing, stopStore := context.WithCancel(lasting)
	defer stopStore()
	parts, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, func() { c.stopping.Store(true) })
	parts.Go(func() error { c.loss.load(ctx); return nil })
	parts.Go(func() error { return c.peers.Serve(lasting) })
	parts.Go(func() error { defer stopPeers(); return c.store.Run(storing) })
	parts.Go(func() error { defer stopStore(); c.lead(ctx); return nil })
	parts.Go(func() error { return c.serveEdges(ctx) })
	parts.Go(func() error { c.store.Compact(ctx, c.isLeading); return nil })
	parts.Go(func() error { c.keepHouse(ctx); return nil })
	parts.Go(func() error { c.mergeSilences(ctx); return nil })
	parts.Go(func() error { c.keepWitnesses(ctx); return nil })
	parts.Go(func() error { return c.followRevocations(ctx) })
	go c.restoreRecords(ctx)  // which a disk that hangs would keep from ending
	go c.watchForRestore(ctx) // likewise
	parts.Go(func() error { c.counter.Run(ctx); return nil })
	return parts.Wait()
}

// Counter keeps the report of the night.
func (c *Controller) Counter() *counter.Counter { return c.counter }

func (c *Controller) now() time.Duration { return time.Since(c.started) }

func (c *Controller) isLeading() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.leading
}

// waiting is nil while this controller could lead, given links.
func (c *Controller) waiting() error {
	_, err := c.store.State()
	return err
}

// storeHost is what the embedded store sees of its controller.
type storeHost struct{ *Controller }

func (c storeHost) NoteLoss(why string) { c.loss.write(why) }

func (c storeHost) Testimony(ctx context.Context) rejoin.Testimony {
	return rejoin.Testimony{Witnesses: len(c.node.Venue().Witnesses()), Newest: c.store.Witnesses.NewestPlans(ctx)}
}

func (c storeHost) Links() rejoin.Links {
	c.mu.Lock()
	defer c.mu.Unlock()
	return rejoin.Links{Newest: c.intake.NewestPlan()}
}

// keepHouse does what a standby needs done too, once a second.
func (c *Controller) keepHouse(ctx context.Context) {
	for sleep.For(ctx, time.Second) {
		c.askOthers(ctx)
		c.mu.Lock()
		if !c.leading || c.now() > c.gathered.at+plan.GrantLife { // a leader sweeps after each plan
			c.intake.Sweep(c.now())
		}
		c.mu.Unlock()
	}
}

// askOthers returns the word of those that answer, and keeps it unless a later round has ended first.
func (c *Controller) askOthers(ctx context.Context) []Replica {
	asked, heard := time.Now(), c.replica().Hears // first, or an edge that dies meanwhile would seem to be missed only here
	c.mu.Lock()
	last := c.others
	c.mu.Unlock()
	others := confirmed(ctx, last, func() []Replica {
		answers, _ := peer.AskAll[Replica](ctx, c.peers, replicaPath, time.Second)
		return answers
	})
	for i, other := range others {
		others[i].Missed = slices.DeleteFunc(slices.Clone(other.Hears), func(edge string) bool { return slices.Contains(heard, edge) })
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if asked.After(c.askedAt) && ctx.Err() == nil {
		c.others, c.askedAt = others, asked
	}
	return others
}
