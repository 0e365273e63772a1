// Package edge is the server that phones dial. It gives packages core/edge and core/link, which make every decision, a clock and
// sockets: to phones (websocket.go), to stock players (hls.go), to the controllers (control.go, uplink) and to the origins (cache).
//
// A connection belongs to the link of its address (link.go), and a link to one worker. All video is sent on the workers' ticks
// (worker.go), in which nothing waits for a peer: bytes for a phone go to a socket that never blocks, and bytes for a stock player are
// left for its HTTP handler to write.
package edge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	core "github.com/kestrel-fabric/kestrel/internal/core/link"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/discovery"
	"github.com/kestrel-fabric/kestrel/internal/edge/cache"
	"github.com/kestrel-fabric/kestrel/internal/edge/claims"
	"github.com/kestrel-fabric/kestrel/internal/edge/hlsserver"
	"github.com/kestrel-fabric/kestrel/internal/edge/saved"
	"github.com/kestrel-fabric/kestrel/internal/edge/ticketing"
	"github.com/kestrel-fabric/kestrel/internal/edge/uplink"
	"github.com/kestrel-fabric/kestrel/internal/locations"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/record"
)

const (
	// An edge that has been told to stop goes on serving for drainTime, so that phones and plan can leave it. Those of shared links hang
	// up once they have, so it waits for them, but no longer than mostDrainTime.
	drainTime, mostDrainTime = 2 * time.Second, 8 * time.Second
	// unheardFor is how long an edge may be out of touch with every origin and still be ready. It outlasts a reconnection.
	unheardFor = 10 * time.Second
)

// store is where an edge gets its video.
type store interface {
	core.Store
	View(worker int) cache.View
	// Heard is when it was last in touch with an origin, and zero until it has caught up with one.
	Heard() time.Time
}

type edge struct {
	node       *node.Node
	id         plan.EdgeID
	started    time.Time // the zero of its clock
	store      store
	describe   func(name string) (media.Description, bool) // as the store knows it
	workers    []*worker
	handshakes *handshakes
	refusals   *refusals
	metrics    metrics
	links      links
	locations  *locations.Server
	slots      record.Slots
	goodbyes   uplink.Goodbyes

	mostFiles uint64
	open      atomic.Int64 // connections that carry HTTP
	unasked   atomic.Int64 // those that have brought no request yet

	checked     checkedTickets
	keySet      *ticketing.KeySet
	revocations *ticketing.Revocations
	briefing    uplink.Briefing
	cannotJudge func() error  // nil while it knows enough to judge tickets
	walkIns     atomic.Uint32 // numbers the tickets that it makes

	sponsors  sync.Map                     // has each plan.EdgeID that a plan has named as one
	orders    atomic.Pointer[proto.Orders] // the newest that the workers have obeyed
	obeying   sync.Mutex                   // is held for that
	moving    sync.RWMutex                 // keeps a link from changing worker while all get an event, which it would then get twice or never
	dismissal *saved.File
	unsent    *unsent
	obeyed    chan struct{} // wakes the telling of claims
}

// Run runs an edge until ctx ends and it has drained.
func Run(ctx context.Context, n *node.Node) error {
	useHugePages(ctx, n.Topology().Carried(n.Keys.Identity().Edge))
	var players *hlsserver.Server
	var programme *discovery.Server
	started, workers := time.Now(), workersFor(n)
	store := cache.New(n, started, workers, func(feed string) {
		players.Published(feed)
		programme.Changed()
	})
	e := newEdge(n, started, store, workers)
	players, programme = hlsserver.New(e.links.unplaced, store, n.Venue().Ladder), discovery.NewServer(venueFor, store)
	e.describe, programme.Viewers = store.Describe, viewerOf
	n.ReadyWhen(func() error { return errors.Join(store.Mismatch(), e.ready(), e.cannotJudge(), e.keysOverdue()) })
	e.checkFiles()
	e.checkTrains()
	e.locations.Mount(&store.Mux)
	claims.Mount(&store.Mux, n, e.claim, e.hearClaims)
	mountLists := func(mux *http.ServeMux) {
		programme.Mount(mux)
		discovery.MountSegments(mux, store)
	}
	siteOf := func(l *link) *http.ServeMux {
		site := l.site(mountLists, programme.ServePicture)
		players.For(l).Mount(site)
		return site
	}

	running, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	group, running := errgroup.WithContext(running)
	group.Go(func() error { return store.Run(running) })
	group.Go(func() error { e.keySet.Run(running); return nil })
	group.Go(func() error { e.revocations.Run(running); return nil })
	group.Go(func() error { return uplink.Run(running, n, started, e, &e.goodbyes, &e.briefing) })
	group.Go(func() error { e.dismissal.Run(running); return nil })
	group.Go(func() error { e.unsent.Run(running); return nil })
	passes := e.newSavedPasses()
	group.Go(func() error { passes.run(running); return nil })
	group.Go(func() error { return e.serve(running, siteOf) })
	group.Go(func() error { e.run(running); return nil })
	group.Go(func() error { e.locations.Run(running); return nil })
	group.Go(func() error { e.tellHeard(running); return nil })
	group.Go(func() error { claims.Tell(running, n, e.obeyed, e.claim, e.hearClaims); return nil })
	go paceCollector(running, e.phones, e.thrifty)
	select {
	case <-running.Done():
	case <-ctx.Done():
		e.drain()
		stop()
	}
	if err := group.Wait(); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

// workersFor is one for each core, unless the edge could never have links for them all.
func workersFor(n *node.Node) int {
	return min(runtime.GOMAXPROCS(0), max(1, len(n.Topology().SharedBy(n.Keys.Identity().Edge))))
}

func newEdge(n *node.Node, started time.Time, store store, workers int) *edge {
	e := &edge{
		node: n, id: n.Keys.Identity().Edge, started: started, store: store, mostFiles: mostFiles(), obeyed: make(chan struct{}, 1),
		handshakes: &handshakes{free: runtime.GOMAXPROCS(0)}, refusals: newRefusals(),
	}
	e.locations = locations.NewServer(n, e.ratedRadios)
	e.keySet = ticketing.NewKeySet(n.DataDir, func() string { return n.Venue().Doors.JWKS }, n.Keys.SetPublishedKeys)
	e.revocations, e.cannotJudge = ticketing.NewRevocations(n.DataDir, n.Keys.SetRevocations), e.missingFacts
	e.dismissal, e.unsent = e.newSavedDismissal(), newUnsent(n.DataDir)
	e.walkIns.Store(rand.Uint32())
	for index := range workers {
		e.workers = append(e.workers, newWorker(e, index))
	}
	e.metrics, e.links.unplaced = e.newMetrics(), newLink(e, 0, nil)
	if own, has := e.ownLink(); has {
		own.wake() // it has no sender to wait for
	}
	return e
}

func (e *edge) now() time.Duration { return time.Since(e.started) }

// run runs the workers until ctx ends.
func (e *edge) run(ctx context.Context) {
	var running sync.WaitGroup
	for _, w := range e.workers {
		running.Go(func() { w.run(ctx) })
	}
	e.dealLinks(ctx)
	running.Wait()
}

// eachWorker gives the workers an event side by side, and returns when all have had it. In turn, a plan would wait for the sum of their ticks.
func (e *edge) eachWorker(event func(now time.Duration, w *worker)) {
	e.moving.RLock()
	defer e.moving.RUnlock()
	var told sync.WaitGroup
	for _, w := range e.workers {
		told.Go(func() { w.tell(func(now time.Duration) { event(now, w) }) })
	}
	told.Wait()
}

// askWorkers is eachWorker for a question.
func askWorkers[T any](e *edge, question func(now time.Duration, w *worker) T) []T {
	answers := make([]T, len(e.workers))
	e.eachWorker(func(now time.Duration, w *worker) { answers[w.index] = question(now, w) })
	return answers
}

// states describes the links that the edge sends on, or has phones of.
func (e *edge) states() []core.State {
	return slices.Concat(askWorkers(e, func(now time.Duration, w *worker) (own []core.State) {
		for _, l := range w.core.Links() {
			own = append(own, l.State(now))
		}
		return own
	})...)
}

func (e *edge) paths() (count int) {
	for _, s := range e.states() {
		count += s.Paths
	}
	return count
}

// phones counts their paths as of the last ticks, and takes no worker's lock.
func (e *edge) phones() (count int) {
	for _, w := range e.workers {
		count += int(w.watched.Load())
	}
	return count
}

// thrifty tells likewise whether any worker is short of processor time.
func (e *edge) thrifty() bool {
	return slices.ContainsFunc(e.workers, func(w *worker) bool { return w.thrifty.Load() })
}

func (e *edge) drain() {
	e.eachWorker(func(_ time.Duration, w *worker) { w.core.Stop() })
	until := time.Now().Add(mostDrainTime)
	if e.paths() > 0 {
		time.Sleep(drainTime)
	}
	for _, own := e.ownLink(); !own && e.paths() > 0 && time.Now().Before(until); {
		time.Sleep(plan.Slot / 5)
	}
}

func (e *edge) ready() error {
	var planned, informed error
	states := e.states() // which also finds a worker that is stuck
	last := cmp.Or(e.orders.Load(), &proto.Orders{Born: -plan.GrantLife})
	if _, own := e.ownLink(); last.Dismissed && !own {
		planned = errors.New("the controllers' venue file does not list it, or another process has its id: sending phones to the other edges")
	} else if e.now() >= last.Born+plan.GrantLife {
		planned = fmt.Errorf("no fresh plan (the last was %v): serving the lowest rung", last.ID)
	}
	if heard := e.store.Heard(); heard.IsZero() {
		informed = errors.New("it has not caught up with any origin: offering nothing")
	} else if since := time.Since(heard); since > unheardFor {
		informed = fmt.Errorf("it has heard no origin for %v: serving what it and other links hold", since.Round(time.Second))
	} else if slices.ContainsFunc(states, func(s core.State) bool { return s.ShortOfSupply }) {
		informed = errors.New("video reaches it slower than it plays: serving the lowest rung")
	}
	return errors.Join(informed, planned)
}
