// Package origin is the node that takes segments in, signs their manifests and supplies them to links.
//
// A seq is published when all its rungs are in, and never changes afterwards. Live feeds are held in memory for a
// bounded window. Replays are also written to disk: they are published at once, and confirmed only when they are
// synced. Origins are equals, and each copies from the others whatever it lacks.
package origin

import (
	"context"
	"errors"
	"runtime/debug"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/origin/shelf"
	"github.com/kestrel-fabric/kestrel/internal/supply"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

// Run is the role of an origin.
func Run(ctx context.Context, n *node.Node) error {
	debug.SetGCPercent(25) // or the window, which is nearly all of the heap and costs nothing to scan, would count twice
	return run(ctx, n, shelf.OS{})
}

func run(ctx context.Context, n *node.Node, disk shelf.Disk) error {
	c, err := openCatalogue(n, shelf.New(disk, n.DataDir))
	if err != nil {
		return err
	}
	self, _ := n.Venue().Origin(n.Name)
	roles := []trust.Role{trust.Link, trust.Origin, trust.Encoder, trust.Operator, trust.Controller}
	listener, err := supply.Listen(venue.ListenOn(self.Address), n.Keys.ServerTLS(roles...))
	if err != nil {
		return err
	}
	var work sync.WaitGroup
	defer work.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()

	var following sync.WaitGroup // until each other origin has said what it holds, or is found to be away
	for _, other := range n.Venue().Origins {
		if other.Name != n.Name {
			following.Add(1)
			work.Go(func() { follow(ctx, c, other, sync.OnceFunc(following.Done)) })
		}
	}
	a := &api{catalogue: c, supply: &supply.Server{Get: c.get, Subscribe: c.subscribe}, open: make(chan struct{})}
	work.Go(func() { following.Wait(); close(a.open) })
	work.Go(func() { c.keepTidy(ctx) })
	a.register(n.Metrics)
	n.ReadyWhen(func() error {
		select {
		case <-a.open:
			return c.diskFault()
		default:
			return errors.New("asking the other origins what they have published")
		}
	})
	return supply.Serve(ctx, listener, a.handler())
}

func (a *api) register(registry *prometheus.Registry) {
	metrics := promauto.With(registry)
	metrics.NewCounterFunc(prometheus.CounterOpts{Name: "kestrel_origin_sent_bytes_total", Help: "Bytes of segments sent to links and other origins."},
		func() float64 { return float64(a.supply.SentBytes.Load()) })
	a.refused = metrics.NewCounter(prometheus.CounterOpts{Name: "kestrel_origin_refusals_total", Help: "Calls of encoders and operators that were refused."})
	registry.MustRegister(a.catalogue.published)
}

// keepTidy does the work that no call waits for.
func (c *catalogue) keepTidy(ctx context.Context) {
	tick := time.NewTicker(time.Second)
	defer tick.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case now := <-tick.C:
			c.expire(now)
			c.saveAll()
		}
	}
}
