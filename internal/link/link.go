// Package link is the edge node. It gives package core/link, which makes every decision, a clock and sockets: to phones
// (websocket.go), to stock players (hls.go), to the controllers (control.go, uplink) and to the origins (cache).
//
// Nothing waits for a peer: bytes for a phone go to a socket that never blocks, and bytes for a stock player are left for
// its HTTP handler to write.
package link

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	core "github.com/kestrel-fabric/kestrel/internal/core/link"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/discovery"
	"github.com/kestrel-fabric/kestrel/internal/link/cache"
	"github.com/kestrel-fabric/kestrel/internal/link/hlsserver"
	"github.com/kestrel-fabric/kestrel/internal/link/uplink"
	"github.com/kestrel-fabric/kestrel/internal/node"
)

const (
	// drainTime is how long a link that has been told to stop goes on serving, so that phones and plan can leave it.
	drainTime = 2 * time.Second
	// unheardFor is how long a link may be out of touch with every origin and still be ready. It outlasts a reconnection.
	unheardFor = 10 * time.Second
)

// segments is where a link gets its segments.
type segments interface {
	core.Segments
	Get(ctx context.Context, ref media.Ref, stray bool) (*media.Whole, error)
	// Heard is when it was last in touch with an origin, and zero until it has caught up with one.
	Heard() time.Time
}

type link struct {
	node      *node.Node
	segments  segments
	admission *admission
	metrics   metrics
	driver
}

// Run runs a link until ctx ends and it has drained.
func Run(ctx context.Context, n *node.Node) error {
	var l *link
	var players *hlsserver.Server
	var programme *discovery.Server
	segments := cache.New(n, func(feed string) {
		l.tell(func(now time.Duration) { l.core.Published(now, feed) })
		players.Published(feed)
		programme.Changed()
	})
	l = newLink(n, segments)
	players, programme = hlsserver.New(l, segments, n.Venue().Ladder), discovery.NewServer(l.Venue, segments)
	n.ReadyWhen(l.ready)

	running, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	group, running := errgroup.WithContext(running)
	group.Go(func() error { return segments.Run(running) })
	group.Go(func() error { return uplink.Run(running, n, l) })
	group.Go(func() error { return l.serve(running, l.site(programme, players)) })
	go paceCollector(running)
	pumping, stopPump := context.WithCancel(context.WithoutCancel(ctx))
	defer stopPump()
	go l.run(pumping)
	select {
	case <-running.Done():
	case <-ctx.Done():
		if l.tell(l.core.Stop); l.state().Paths > 0 {
			time.Sleep(drainTime)
		}
		stop()
	}
	l.tell(func(time.Duration) { l.core.CloseAll() })
	defer l.endLastSlot()
	if err := group.Wait(); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

func newLink(n *node.Node, segments segments) *link {
	l := &link{node: n, segments: segments, admission: newAdmission(), driver: driver{started: time.Now(), timer: time.NewTimer(0)}}
	l.core = core.New(0, core.Config{ID: n.Keys.Identity().Link, Ladder: n.Venue().Ladder, Segments: segments, Seed: rand.Uint64()}, l.settle())
	l.metrics = l.newMetrics()
	return l
}

// settle applies the venue file to admission, and returns what the core needs of it.
func (l *link) settle() core.Settings {
	v := l.node.Venue()
	l.admission.expect(int(l.told() / v.Ladder[0]))
	return core.Settings{Kbps: l.told(), BookPercent: v.BookPercent}
}

func (l *link) told() plan.Kbps {
	me, _ := l.node.Venue().Link(l.node.Name)
	return me.Kbps
}

func (l *link) state() core.State { return ask(l, l.core.State) }

func (l *link) ready() error {
	var planned, informed error
	if state := l.state(); !state.Fresh {
		planned = fmt.Errorf("no fresh plan (the last was %v): serving the lowest rung", state.Accepted)
	}
	if heard := l.segments.Heard(); heard.IsZero() {
		informed = errors.New("it has not caught up with any origin: offering nothing")
	} else if since := time.Since(heard); since > unheardFor {
		informed = fmt.Errorf("it has heard no origin for %v: serving what it and other links hold", since.Round(time.Second))
	}
	return errors.Join(informed, planned)
}

// endLastSlot waits until the slot has ended and been recorded, so that the next life's first slot does not overlap it.
func (l *link) endLastSlot() {
	time.Sleep(l.state().SlotEnd - l.now())
	for recorded := false; !recorded; time.Sleep(time.Millisecond) {
		l.tell(func(time.Duration) { recorded = !l.working })
	}
}
