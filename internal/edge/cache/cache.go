// Package cache gives a link its video. It connects package core/relay, which decides what to fetch, from whom and how
// long to keep it, to the origins and to other links.
//
// News comes from every origin directly, and the first to tell wins. Parts come down a tree of links. Each is checked
// against its origin's signature, or the fingerprint in the news of it, once, by the connection that brought it and with no lock held. From then on phones
// and other links are all sent the same bytes in memory.
package cache

import (
	"context"
	"crypto/ed25519"
	"iter"
	"net/http"
	"path/filepath"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/kestrel-fabric/kestrel/internal/core/link/directory"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	core "github.com/kestrel-fabric/kestrel/internal/core/relay"
	"github.com/kestrel-fabric/kestrel/internal/edge/saved"
	"github.com/kestrel-fabric/kestrel/internal/net/relay"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

// Cache is safe for concurrent use. Its times are readings of the link's clock.
type Cache struct {
	// Mux is served at the edge's address, to other edges and to the locator.
	Mux http.ServeMux

	node    *node.Node
	started time.Time
	notify  func(feed string)
	work    sync.WaitGroup
	server  relay.Server
	fetched *prometheus.CounterVec
	files   struct{ withdrawals, latest *saved.File }
	event   atomic.Pointer[proto.EventStarted] // the newest that an origin has signed
	heard   atomic.Pointer[time.Time]          // see Heard

	mu         sync.Mutex // guards the rest. It is never held across a digest, the disk or a socket.
	core       *core.Relay
	grown      [][]media.Ref // by worker
	news       [][]string    // likewise: the short names of the feeds that there has been news of, or an empty one for any
	advancedAt time.Duration
	sources    map[core.Source]*source
	children   map[int]*relay.Conn // the links that fetch from this one, by their places in tree
	tree       []venue.Edge
	venue      *venue.Venue        // that the sources were chosen from
	keys       []ed25519.PublicKey // that what is held was checked with
	shown      []byte              // the latest statement that the origins were shown
	// knowsWithdrawals says that the disk or every origin has told them.
	knowsWithdrawals bool
	// The cameras' fingerprints are kept apart, or they would soon push out the replays', which are wanted for longer.
	live, replays media.Fingerprints
}

// These are 5 s of 30 cameras, and half an hour of replays.
const liveFingerprints, replayFingerprints = 4096, 49152

// advanceEvery keeps the relay's work from growing with the workers. It looks at every segment, for waits of a tenth of a second or more.
const advanceEvery = 8 * time.Millisecond

// New makes an empty cache, for so many workers, whose clock counts from started. It calls changed with a feed's short name, and no
// lock held, whenever there is news of that feed. For a new event, or a change of Deaf or Partial, the name is empty.
func New(n *node.Node, started time.Time, workers int, changed func(feed string)) *Cache {
	c := &Cache{node: n, started: started, notify: changed, children: map[int]*relay.Conn{}}
	c.grown, c.news = make([][]media.Ref, workers), make([][]string, workers)
	c.core, c.server.Accept = core.New(core.Config{Ladder: n.Venue().Ladder, Links: 1, DelayOf: c.delayOf}), c.acceptChild
	c.server.Ladder = n.Venue().Ladder
	c.live.Least, c.replays.Least = liveFingerprints, replayFingerprints
	c.files.withdrawals = saved.New(filepath.Join(n.DataDir, withdrawalsFile), c.restoreWithdrawals, c.saveWithdrawals)
	c.files.latest = saved.New(filepath.Join(n.DataDir, latestFile), c.Offer, c.saveLatest)

	metrics := promauto.With(n.Metrics)
	c.fetched = metrics.NewCounterVec(prometheus.CounterOpts{Name: "kestrel_cache_fetched_bytes_total",
		Help: "Bytes of video fetched, from an origin or from a link."}, []string{"from"})
	metrics.NewCounterFunc(prometheus.CounterOpts{Name: "kestrel_cache_relayed_bytes_total", Help: "Bytes of video sent to other links."},
		func() float64 { return float64(c.server.SentBytes.Load()) })
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "kestrel_cache_bytes", Help: "Bytes of video held."},
		func() float64 { defer c.lock()(); return float64(c.core.Bytes()) })
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "kestrel_cache_healthy_origins", Help: "Origins that this link hears."},
		func() float64 { defer c.lock()(); return float64(len(c.origins())) })
	return c
}

// Run follows the origins and serves other links until ctx ends. It may be called once.
func (c *Cache) Run(ctx context.Context) error {
	defer c.work.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	failed := make(chan error, 1)
	c.work.Go(func() { c.files.withdrawals.Run(ctx) })
	c.work.Go(func() { c.keepLatest(ctx) })
	c.files.withdrawals.AwaitRead()
	c.files.latest.AwaitRead()
	c.reviewWithdrawals()
	c.review(ctx) // so that the links that dial have their places
	port := relay.Port(c.node.Keys.ServerTLS(trust.Link, trust.Locator))
	listener, err := c.node.Listen(port, func(v *venue.Venue) string { self, _ := v.Edge(c.node.Name); return self.Address })
	if err != nil {
		return err
	}
	c.Mux.Handle("GET "+relay.URL, trust.Only(&c.server, trust.Link))
	c.Mux.Handle(relay.TunnelPattern, trust.Only(&relay.Tunnels{AddressOf: c.addressOf}, trust.Link))
	c.work.Go(func() { failed <- relay.Serve(ctx, listener, &c.Mux) })
	for review, deaf, partial := time.Tick(plan.Slot), true, true; ; {
		if isDeaf, isPartial := c.Deaf(), c.Partial(); deaf != isDeaf || partial != isPartial {
			deaf, partial = isDeaf, isPartial
			c.changed("")
		}
		for _, feed := range c.unlisted() {
			c.changed(feed)
		}
		select {
		case <-ctx.Done():
			return nil
		case err := <-failed:
			return err
		case <-review:
			c.reviewWithdrawals()
			c.review(ctx)
		}
	}
}

// review follows changes of the venue file and of the keys.
func (c *Cache) review(ctx context.Context) {
	v, keys := c.node.Venue(), c.node.Keys.ManifestKeys()
	c.update(func(now time.Duration) {
		if v != c.venue {
			c.connect(ctx, now, v)
			c.core.OrderCameras(v.CompareCameras)
		}
		if !reflect.DeepEqual(keys, c.keys) {
			c.keys = keys
			c.core.DropAll()
			if !c.counts(c.core.Latest()) {
				c.core.ForgetLatest()
			}
		}
		c.showLatest()
		if c.core.Informed() && len(c.origins()) > 0 {
			c.heard.Store(new(time.Now()))
		}
	})
}

// changed tells of news of a feed, or of any if the name is empty. It needs the lock to be free.
func (c *Cache) changed(feed string) {
	c.mu.Lock()
	for i, news := range c.news {
		if !slices.Contains(news, feed) {
			c.news[i] = append(news, feed)
		}
	}
	c.mu.Unlock()
	c.notify(feed)
}

func (c *Cache) unlisted() []string {
	defer c.lock()()
	return c.core.Unlisted()
}

func (c *Cache) lock() (unlock func()) {
	c.mu.Lock()
	return c.mu.Unlock
}

func (c *Cache) update(f func(now time.Duration)) {
	defer c.lock()()
	f(time.Since(c.started))
	c.carryOut()
}

// carryOut does the core's work, which only queues messages. It needs the lock.
func (c *Cache) carryOut() {
	for again := true; again; {
		work := c.core.Work()
		again = false
		for i := 0; len(work.Grown) > 0 && i < len(c.grown); i++ {
			c.grown[i] = append(c.grown[i], work.Grown...)
		}
		for _, r := range work.Replies {
			if child := c.children[r.To]; child != nil && r.Part != nil {
				child.Supply(r.Part)
			} else if child != nil {
				child.Send(&proto.Missing{Ref: r.Ref})
			}
		}
		for _, parent := range work.Probes {
			if conn := c.sources[parent].conn; conn != nil {
				conn.Send(&proto.Probe{})
			}
		}
		for _, m := range work.Challenges {
			for _, origin := range c.origins() {
				origin.Send(m.Shortest())
			}
		}
		for _, r := range work.Cancels {
			c.sources[r.To].cancel(r.Ref)
		}
		for _, r := range work.Requests {
			if s := c.sources[r.To]; s.conn != nil {
				s.ask(r)
			} else {
				c.core.Unsent(time.Since(c.started), r)
				again = true
			}
		}
	}
}

func (c *Cache) acceptChild(conn *relay.Conn) (hear func(proto.Message), ended func()) {
	var place int
	c.update(func(time.Duration) {
		if place = slices.IndexFunc(c.tree, func(l venue.Edge) bool { return l.Name == conn.Peer.Name }); place < 0 {
			conn.Close() // it may be in a venue file that has yet to be read here
			return
		}
		c.core.Gone(place)
		c.children[place] = conn
	})
	hear = func(m proto.Message) {
		c.update(func(now time.Duration) {
			if c.children[place] != conn {
				return
			}
			switch m := m.(type) {
			case *proto.Fetch:
				c.core.Serve(now, place, m.Ref, m.From)
			case *proto.Cancel:
				c.core.Cancelled(place, m.Ref)
			case *proto.Probe:
				if c.core.Working(now) {
					conn.Send(&proto.Working{})
				}
			}
		})
	}
	return hear, func() {
		defer c.lock()()
		if c.children[place] == conn {
			delete(c.children, place)
			c.core.Gone(place)
		}
	}
}

// advance returns the segments that have gained a part since a worker's last tick. It needs the lock.
func (c *Cache) advance(now time.Duration, worker int) (grown []media.Ref) {
	if now >= c.advancedAt+advanceEvery {
		c.advancedAt = now
		c.core.Advance(now)
		c.carryOut()
	}
	grown, c.grown[worker] = c.grown[worker], nil
	return grown
}

// Heard is when the cache was last in touch with an origin. It is zero until one has told all that it has published.
func (c *Cache) Heard() time.Time {
	if at := c.heard.Load(); at != nil {
		return *at
	}
	return time.Time{}
}

// Informed implements link.Store.
func (c *Cache) Informed() bool { return c.heard.Load() != nil }

// Trouble implements link.Store.
func (c *Cache) Trouble() (deaf, slow bool) {
	defer c.lock()()
	return c.core.Trouble()
}

// Deaf tells whether the edge has ceased to hear any origin, or has yet to hear one.
func (c *Cache) Deaf() bool {
	deaf, _ := c.Trouble()
	return deaf || !c.Informed()
}

func (c *Cache) delayOf(camera string) time.Duration { return c.node.Venue().DelayOf(camera) }

// Feed implements link.Store.
func (c *Cache) Feed(name string) proto.Feed {
	defer c.lock()()
	return c.core.Feed(name)
}

// Statement implements link.Store.
func (c *Cache) Statement(name media.ID) []byte {
	defer c.lock()()
	return c.core.Statement(name)
}

// Dissent implements link.Store.
func (c *Cache) Dissent(id media.ID) []byte {
	defer c.lock()()
	return c.core.Dissent(id)
}

// After implements link.Store.
func (c *Cache) After(id media.ID) []byte {
	defer c.lock()()
	return c.core.After(id)
}

// Cameras implements link.Store.
func (c *Cache) Cameras() []proto.Camera {
	defer c.lock()()
	return c.core.Cameras()
}

// MissesOrigins implements link.Store.
func (c *Cache) MissesOrigins() (some, all bool) {
	defer c.lock()()
	return c.core.MissesOrigins()
}

// Challenge implements link.Store.
func (c *Cache) Challenge(now time.Duration, from plan.LinkID, root proto.Inquiry) {
	c.update(func(time.Duration) { c.core.Challenge(now, from, root) })
}

// Attestations implements link.Store.
func (c *Cache) Attestations(link plan.LinkID) []*proto.Attestation {
	defer c.lock()()
	return c.core.Attestations(link)
}

// Knows implements link.Store.
func (c *Cache) Knows(id media.ID) bool {
	defer c.lock()()
	return c.core.Knows(id)
}

// Expects implements link.Store.
func (c *Cache) Expects(ref media.Ref) bool {
	defer c.lock()()
	return c.core.Expects(ref)
}

// Weight implements link.Store.
func (c *Cache) Weight(id media.ID, seq int) float64 {
	defer c.lock()()
	return c.core.Weight(id, seq)
}

// Missing implements link.Store.
func (c *Cache) Missing(id media.ID, seq int) media.Tracks {
	defer c.lock()()
	return c.core.Missing(id, seq)
}

// Parts implements link.Store.
func (c *Cache) Parts(now time.Duration, ref media.Ref) ([]*media.Part, bool) {
	defer c.lock()()
	return c.core.Parts(now, ref)
}

// Fetch implements link.Store. The request leaves at once, since a fan who has tapped may be waiting.
func (c *Cache) Fetch(now time.Duration, ref media.Ref) bool {
	defer c.lock()()
	defer c.carryOut()
	return c.core.Fetch(now, ref)
}

// Listing lists the segments of the take that a short or a full name stands for.
func (c *Cache) Listing(name string) media.Listing {
	defer c.lock()()
	return c.core.Listing(time.Since(c.started), name)
}

// Feeds yields what a fan can pick, each with the name to watch: the cameras in the venue's order, and then the replays, the
// newest first, each just after its other angles. The loop runs under the cache's lock, so its body must neither wait nor call the cache.
// A camera that is blacked out has its blackout's mark, with its title from the venue file.
func (c *Cache) Feeds() iter.Seq2[string, media.Description] { return c.feeds(c.core.WithBlackouts) }

// Earlier yields the replays of earlier events in the same way.
func (c *Cache) Earlier() iter.Seq2[string, media.Description] { return c.feeds(c.core.Earlier) }

// Before yields the takes that a camera has left, the newest first.
func (c *Cache) Before(camera string) iter.Seq2[media.Description, *media.Statement] {
	return func(yield func(media.Description, *media.Statement) bool) {
		defer c.lock()()
		for _, t := range c.core.Before(camera) {
			if !yield(t.Description, t.Stated) {
				return
			}
		}
	}
}

func (c *Cache) feeds(list func() []*directory.Take) iter.Seq2[string, media.Description] {
	return func(yield func(string, media.Description) bool) {
		defer c.lock()()
		for _, t := range list() {
			name, d := c.core.Name(t), t.Current()
			if d.IsMark() {
				camera, _ := c.node.Venue().Feed(d.Feed)
				name, d.Title = d.Feed, camera.Title
			}
			if !yield(name, d) {
				return
			}
		}
	}
}

// Describe returns what a player must know of the take that a short or a full name stands for. It must not be changed.
func (c *Cache) Describe(name string) (media.Description, bool) {
	defer c.lock()()
	if t := c.core.Find(name); t != nil {
		return t.Description, true
	}
	return media.Description{}, false
}
