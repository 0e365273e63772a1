// Package edge is the edge node. It gives package core/link, which makes every decision, a clock and sockets: to phones
// (websocket.go), to stock players (hls.go), to the controllers (control.go, uplink) and to the origins (cache).
//
// All video is sent on one tick (driver.go), in which nothing waits for a peer: bytes for a phone go to a socket that never
// blocks, and bytes for a stock player are left for its HTTP handler to write.
package edge

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	core "github.com/kestrel-fabric/kestrel/internal/core/link"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/discovery"
	"github.com/kestrel-fabric/kestrel/internal/edge/cache"
	"github.com/kestrel-fabric/kestrel/internal/edge/hlsserver"
	"github.com/kestrel-fabric/kestrel/internal/edge/uplink"
	"github.com/kestrel-fabric/kestrel/internal/net/rawsock"
	"github.com/kestrel-fabric/kestrel/internal/node"
)

const (
	// drainTime is how long a link that has been told to stop goes on serving, so that phones and plan can leave it.
	drainTime = 2 * time.Second
	// unheardFor is how long a link may be out of touch with every origin and still be ready. It outlasts a reconnection.
	unheardFor = 10 * time.Second
)

// store is where a link gets its video.
type store interface {
	core.Store
	// Advance is called on every tick, and lists the segments that have gained a part.
	Advance(now time.Duration) []media.Ref
	// Heard is when it was last in touch with an origin, and zero until it has caught up with one.
	Heard() time.Time
}

type link struct {
	node      *node.Node
	store     store
	admission *admission
	pages     *pageAllowance
	metrics   metrics
	driver
}

// Run runs a link until ctx ends and it has drained.
func Run(ctx context.Context, n *node.Node) error {
	var players *hlsserver.Server
	var programme *discovery.Server
	started := time.Now()
	store := cache.New(n, started, func(feed string) {
		players.Published(feed)
		programme.Changed()
	})
	l := newLink(n, started, store)
	players, programme = hlsserver.New(l, store, n.Venue().Ladder), discovery.NewServer(l.Venue, store)
	site := l.site(programme.Mount, programme.ServePicture)
	players.Mount(site)
	n.ReadyWhen(l.ready)

	running, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	group, running := errgroup.WithContext(running)
	group.Go(func() error { return store.Run(running) })
	group.Go(func() error { return uplink.Run(running, n, l) })
	group.Go(func() error { return l.serve(running, site) })
	group.Go(func() error { l.run(running); return nil })
	go paceCollector(running)
	select {
	case <-running.Done():
	case <-ctx.Done():
		l.tell(func(time.Duration) { l.core.Stop() })
		if l.state().Paths > 0 {
			time.Sleep(drainTime)
		}
		stop()
	}
	if err := group.Wait(); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

func newLink(n *node.Node, started time.Time, store store) *link {
	l := &link{node: n, store: store, admission: newAdmission(), driver: driver{started: started, phones: map[rawsock.FD]*webSocket{}}}
	l.core = core.New(0, core.Config{ID: n.Keys.Identity().Link, Ladder: n.Venue().Ladder, Store: store}, l.settle())
	l.pages, l.metrics = newPageAllowance(l.told()), l.newMetrics()
	return l
}

// settle applies the venue file to admission, and returns what the core needs of it.
func (l *link) settle() core.Settings {
	v := l.node.Venue()
	l.admission.expect(int(l.told() / v.Ladder[0]))
	return core.Settings{Kbps: l.told(), BookPercent: v.BookPercent, LiveDelay: v.LiveDelay()}
}

func (l *link) told() plan.Kbps {
	me, _ := l.node.Venue().Link(l.node.Name)
	return me.Kbps
}

func (l *link) state() core.State { return ask(l, l.core.State) }

func (l *link) ready() error {
	var planned, informed error
	state := l.state()
	if !state.Fresh {
		planned = fmt.Errorf("no fresh plan (the last was %v): serving the lowest rung", state.Accepted)
	}
	if heard := l.store.Heard(); heard.IsZero() {
		informed = errors.New("it has not caught up with any origin: offering nothing")
	} else if since := time.Since(heard); since > unheardFor {
		informed = fmt.Errorf("it has heard no origin for %v: serving what it and other links hold", since.Round(time.Second))
	} else if state.ShortOfSupply {
		informed = errors.New("video reaches it slower than it plays: serving the lowest rung")
	}
	return errors.Join(informed, planned)
}
