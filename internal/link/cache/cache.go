// Package cache connects a link's segstore, which decides what to hold and to fetch, to the origins and to other links.
//
// News comes from every origin directly, and the first to tell wins. Bytes come down a tree of links, so that the
// origins' traffic does not grow with the venue. A segment is fetched once however many ask, and is checked against
// its origin's signature whoever sent it.
package cache

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"iter"
	"net/http"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/kestrel-fabric/kestrel/internal/core/link/segstore"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/relay"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

// Cache is safe for concurrent use.
type Cache struct {
	node      *node.Node
	onPublish func(feed string)
	life      context.Context // of all fetches and connections
	end       context.CancelFunc
	work      sync.WaitGroup
	server    relay.Server
	fetched   *prometheus.CounterVec
	misses    prometheus.Counter
	withdrawn chan struct{}             // wakes the saving of withdrawals
	heard     atomic.Pointer[time.Time] // see Heard

	mu      sync.Mutex // guards the rest
	store   *segstore.Store
	flights map[media.Ref]*flight
	sources sources
	keys    []ed25519.PublicKey // that what is held was checked with
}

// flight is a fetch under way.
type flight struct {
	done  chan struct{} // closed once whole and err are set
	whole *media.Whole
	err   error
}

// New makes an empty cache. It calls onPublish with a feed's short name, and no lock held, whenever a listing of that
// feed has changed.
func New(n *node.Node, onPublish func(feed string)) *Cache {
	c := &Cache{node: n, onPublish: onPublish, store: segstore.New(n.Venue().Ladder, n.Venue().CacheMB<<20), flights: map[media.Ref]*flight{}}
	c.withdrawn = make(chan struct{}, 1)
	c.loadWithdrawals()
	c.life, c.end = context.WithCancel(context.Background())
	c.server.Tired = n.Tired
	c.server.Get = func(ctx context.Context, ref media.Ref) (*media.Whole, error) { return c.Get(ctx, ref, true) }

	metrics := promauto.With(n.Metrics)
	c.fetched = metrics.NewCounterVec(prometheus.CounterOpts{Name: "kestrel_cache_fetched_bytes_total",
		Help: "Bytes of segments fetched, from an origin or from a link."}, []string{"from"})
	c.misses = metrics.NewCounter(prometheus.CounterOpts{Name: "kestrel_cache_misses_total",
		Help: "Segments that a phone asked for before their fetch had begun."})
	metrics.NewCounterFunc(prometheus.CounterOpts{Name: "kestrel_cache_relayed_bytes_total", Help: "Bytes of segments sent to other links."},
		func() float64 { return float64(c.server.SentBytes.Load()) })
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "kestrel_cache_bytes", Help: "Bytes of segments held."}, func() float64 {
		c.mu.Lock()
		defer c.mu.Unlock()
		return float64(c.store.Bytes())
	})
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "kestrel_cache_healthy_origins", Help: "Origins that this link hears."}, func() float64 {
		c.mu.Lock()
		defer c.mu.Unlock()
		return float64(len(slices.DeleteFunc(slices.Clone(c.sources.origins), func(p *relay.Peer) bool { return !p.Healthy() })))
	})
	return c
}

// Run follows the origins and serves other links until ctx ends. It may be called once.
func (c *Cache) Run(ctx context.Context) error {
	defer c.stop()
	failed := make(chan error, 1)
	if self, _ := c.node.Venue().Link(c.node.Name); self.Address != "" {
		listener, err := relay.Listen(venue.ListenOn(self.Address), c.node.Keys.ServerTLS(trust.Link))
		if err != nil {
			return err
		}
		mux := http.NewServeMux()
		mux.Handle("GET "+relay.URL, &c.server)
		c.work.Go(func() { failed <- relay.Serve(c.life, listener, mux) })
	}
	c.work.Go(c.saveWithdrawals)
	tick := time.NewTicker(segstore.TidyEvery)
	defer tick.Stop()
	for {
		c.tidy()
		select {
		case <-ctx.Done():
			return nil
		case err := <-failed:
			return err
		case <-tick.C:
		}
	}
}

func (c *Cache) stop() {
	c.mu.Lock()
	c.end() // under the lock, so that no fetch starts during the wait
	c.mu.Unlock()
	c.work.Wait()
}

func (c *Cache) tidy() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if v := c.node.Venue(); v != c.sources.venue {
		c.store.MaxBytes = v.CacheMB << 20
		c.connect(v)
	}
	if c.heard.Load() != nil && slices.ContainsFunc(c.sources.origins, (*relay.Peer).Healthy) {
		c.hear()
	}
	if keys := c.node.Keys.ManifestKeys(); !reflect.DeepEqual(keys, c.keys) {
		c.keys = keys
		c.store.DropUnsigned(keys)
	}
	c.store.Tidy(time.Now())
	c.launch()
}

// Heard is when the cache was last in touch with an origin. It is zero until one has told all that it has published.
func (c *Cache) Heard() time.Time {
	if at := c.heard.Load(); at != nil {
		return *at
	}
	return time.Time{}
}

func (c *Cache) hear() {
	now := time.Now()
	c.heard.Store(&now)
}

// Informed implements link.Segments.
func (c *Cache) Informed() bool { return c.heard.Load() != nil }

// Listing implements link.Segments.
func (c *Cache) Listing(name string) media.Listing {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.store.Listing(time.Now(), name)
}

// Feeds yields what a fan can pick, each with the name to watch: the cameras by name, and then the replays, the
// newest first. The loop runs under the cache's lock, so its body must neither wait nor call the cache.
func (c *Cache) Feeds() iter.Seq2[string, media.Description] {
	return func(yield func(string, media.Description) bool) {
		c.mu.Lock()
		defer c.mu.Unlock()
		for _, t := range c.store.Shown() {
			if !yield(c.store.Name(t), t.Description) {
				return
			}
		}
	}
}

// Describe returns what a player must know of the take that a short or a full name stands for. It must not be changed.
func (c *Cache) Describe(name string) (media.Description, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if t := c.store.Find(name); t != nil {
		return t.Description, true
	}
	return media.Description{}, false
}

// Use implements link.Segments.
func (c *Cache) Use(ref media.Ref, stray bool) *media.Whole {
	c.mu.Lock()
	defer c.mu.Unlock()
	defer c.launch()
	return c.store.Use(time.Now(), ref, !stray)
}

// Get is Use, but fetches the segment if need be. The fetch outlives ctx.
func (c *Cache) Get(ctx context.Context, ref media.Ref, stray bool) (*media.Whole, error) {
	c.mu.Lock()
	whole := c.store.Use(time.Now(), ref, !stray)
	if whole == nil && c.flights[ref] == nil && c.store.Fetch(ref) && !stray {
		c.misses.Inc()
	}
	c.launch()
	f := c.flights[ref]
	c.mu.Unlock()
	switch {
	case whole != nil:
		return whole, nil
	case f == nil:
		return nil, relay.ErrMissing
	}
	select {
	case <-f.done:
		return f.whole, f.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// launch starts the fetches that the store has asked for. It needs the lock.
func (c *Cache) launch() {
	for _, want := range c.store.Fetches() {
		if c.life.Err() != nil {
			return
		}
		f, peers := &flight{done: make(chan struct{})}, c.sources.of(want.Ref)
		c.flights[want.Ref] = f
		c.work.Go(func() {
			defer close(f.done)
			var from *relay.Peer
			f.whole, from, f.err = relay.Fetch(c.life, want, peers)
			c.mu.Lock()
			defer c.mu.Unlock()
			if delete(c.flights, want.Ref); f.err == nil {
				c.fetched.WithLabelValues(c.sources.role(from)).Add(float64(len(f.whole.Bytes)))
			}
			if !c.store.Fetched(time.Now(), want.Ref, f.whole) {
				f.whole, f.err = nil, cmp.Or(f.err, relay.ErrMissing)
			}
		})
	}
}
