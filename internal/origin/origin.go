// Package origin is the node that takes video in, signs each part and supplies it to links.
//
// Each track of a part is published as it comes, and never changes afterwards. Live feeds are held in memory for a
// bounded window. Replays are also written to disk: they are published at once, and confirmed only when they are
// synced. Origins are equals, and each copies from the others whatever it lacks.
//
// Package catalog makes the decisions. This one gives it calls (api.go), a disk (disk.go), its peers (follow.go),
// the controllers (log.go) and the links (supply.go, attest.go).
package origin

import (
	"cmp"
	"context"
	"encoding/hex"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/singleflight"

	"github.com/kestrel-fabric/kestrel/internal/core/catalog"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/net/relay"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/origin/logbook"
	"github.com/kestrel-fabric/kestrel/internal/origin/replaystore"
	"github.com/kestrel-fabric/kestrel/internal/record"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/internal/walk"
)

const (
	tickEvery = 100 * time.Millisecond
	// memoryBytes bounds the replays in memory. A goal's replay takes a ninth of it.
	memoryBytes = 512 << 20
)

// lag is how a node tells that it is short of processor time.
type lag interface {
	Strained() bool
	Tired() bool
}

type origin struct {
	node      *node.Node
	lag       lag
	ladder    plan.Ladder
	replays   *replaystore.Store
	reads     singleflight.Group // so that one of the many who ask for a segment on the disk reads it
	readers   chan struct{}      // holds a token for each read under way
	partials  partials
	server    relay.Server
	contacts  contacts
	books     map[string]*logbook.Book
	heard     walk.Ear
	founded   sync.Map // has the controllers whose logs have been filled, and whether the disk says so
	published *prometheus.CounterVec
	refused   prometheus.Counter
	// Challenges that ask about expired replays make short rounds, so they wait apart, as inquiries.
	challenges, inquiries *challengeQueue

	mu      sync.Mutex // guards the rest. It is never held across a digest, the disk or a socket.
	catalog *catalog.Catalog
	clients []*client
	thin    []thinSeq
	waiters []*waiter
}

// Run is the role of an origin.
func Run(ctx context.Context, n *node.Node) error {
	go boundHeap(ctx, n)
	return run(ctx, n, n, replaystore.OS{})
}

func run(ctx context.Context, n *node.Node, lag lag, disk replaystore.Disk) error {
	o := &origin{node: n, lag: lag, ladder: n.Venue().Ladder, replays: replaystore.New(disk, n.DataDir), readers: make(chan struct{}, maxReads)}
	o.challenges, o.inquiries, o.books = newChallengeQueue(), newChallengeQueue(), openBooks(n.DataDir)
	config := catalog.Config{
		Name: n.Name, Limits: o.limits(), Life: uint64(ingest.NewTake()), Published: o.record,
		Vouch: func(ref media.Ref, header []byte) []byte { return media.Vouch(n.Keys.ManifestKey(), ref, header) },
		Sign:  func(s *media.Statement) []byte { return s.Sign(n.Keys.ManifestKey()) },
	}
	var peers []venue.Origin
	for _, other := range n.Venue().Origins {
		if other.Name != n.Name {
			peers, config.Peers = append(peers, other), append(config.Peers, other.Name)
		}
	}
	for _, c := range n.Venue().Controllers {
		config.Controllers = append(config.Controllers, c.Name)
	}
	o.catalog = catalog.New(time.Now(), config)
	roles := []trust.Role{trust.Link, trust.Origin, trust.Encoder, trust.Operator, trust.Controller}
	listener, err := n.Listen(relay.Port(n.Keys.ServerTLS(roles...)), addressOf(n.Name))
	if err != nil {
		return err
	}
	o.server.TakesTurns, o.server.Ladder = true, o.ladder
	o.server.Accept = func(conn *relay.Conn) (func(proto.Message), func()) { return o.accept(ctx, conn) }
	o.register(n.Metrics)

	var work sync.WaitGroup
	defer work.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var lines []*relay.Peer
	for i, other := range peers {
		line := o.lineTo(i, other)
		lines = append(lines, line)
		work.Go(func() { o.keepUpWith(ctx, i, line) })
		work.Go(func() { o.copyBooks(ctx, other) })
	}
	work.Go(func() { o.tick(ctx) })
	work.Go(func() { o.keepDisk(ctx) })
	work.Go(func() { o.topUp(ctx) })
	work.Go(func() { o.checkDisk(ctx) })
	work.Go(func() { o.keepSuccessions(ctx) })
	work.Go(func() { o.attest(ctx, o.challenges) })
	work.Go(func() { o.attest(ctx, o.inquiries) })
	n.ReadyWhen(func() (err error) {
		o.look(func(time.Time) { err = o.catalog.Ready() })
		for _, line := range lines {
			err = cmp.Or(line.Mismatch(), err)
		}
		return err
	})
	return relay.Serve(ctx, listener, o.handler())
}

func (o *origin) limits() catalog.Limits {
	v := o.node.Venue()
	limits := v.Window()
	limits.Ladder, limits.Replays, limits.ReplayBytes, limits.MemoryBytes = o.ladder, v.MaxReplays, v.ReplaysMB<<20, memoryBytes
	limits.BoundsSetAt, limits.Cameras = v.BoundsSetAt, ingest.CameraNames(v.Feeds)
	return limits
}

// look gives f the catalog, for a call that nobody waits on.
func (o *origin) look(f func(now time.Time)) {
	o.mu.Lock()
	defer o.mu.Unlock()
	f(time.Now())
}

// update gives f the catalog, and then all who await it. It wakes only those that are done, since waking costs more than a part does.
func (o *origin) update(f func(now time.Time)) {
	o.look(func(now time.Time) {
		f(now)
		o.waiters = slices.DeleteFunc(o.waiters, func(w *waiter) bool { return w.ends(now) })
	})
}

// waiter is a call of await.
type waiter struct {
	look  func(now time.Time) (done bool, err error)
	ended chan error
}

func (w *waiter) ends(now time.Time) bool {
	done, err := w.look(now)
	if done = done || err != nil; done {
		w.ended <- err
	}
	return done
}

// await gives f the catalog now and after each update, until f is done or fails, or ctx ends.
func (o *origin) await(ctx context.Context, f func(now time.Time) (done bool, err error)) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	w := &waiter{f, make(chan error, 1)}
	o.look(func(now time.Time) {
		if !w.ends(now) {
			o.waiters = append(o.waiters, w)
		}
	})
	select {
	case err := <-w.ended:
		return err
	case <-ctx.Done():
	}
	o.look(func(time.Time) {
		if i := slices.Index(o.waiters, w); i >= 0 { // or else it has just ended, and may have taken work
			o.waiters = slices.Delete(o.waiters, i, i+1)
			w.ended <- ctx.Err()
		}
	})
	return <-w.ended
}

func (o *origin) tick(ctx context.Context) {
	loop := o.node.Loop("the catalog")
	defer loop.Rest()
	for sleep.For(ctx, tickEvery) {
		o.update(func(now time.Time) {
			if o.catalog.Tick(now, o.limits()); o.lag.Tired() {
				o.catalog.Tired(now)
			}
			o.supplyWaiting(now)
		})
		o.partials.expire(time.Now())
		loop.Turn()
	}
}

func (o *origin) record(kind media.Kind, tracks []*media.Segment, had media.Announcement) {
	a := media.Announce(tracks)
	if kind == media.Live && !a.Open() && (len(had.Sizes) == 0 || had.Open()) {
		o.published.WithLabelValues(a.Feed).Inc()
	}
	if o.node.Records == nil {
		return
	}
	for rung := range (a.Reaching(1) & media.AllRungs).All() {
		from := had.Count(rung)
		if a.Sides.Has(media.FirstSound) {
			from = min(from, had.Count(media.FirstSound))
		}
		for index, played := range media.PlayedDigests(tracks[rung], media.OfTrack(tracks, media.FirstSound))[from:] {
			line := record.Published{
				T: o.node.Records.Seconds(time.Now()), Node: o.node.Name, Feed: a.Feed, Seq: a.Seq, Rung: plan.Rung(rung),
				Bytes: played.Bytes, SHA256: hex.EncodeToString(played.Digest[:]),
			}
			if from+index < a.Cadence.Parts()-1 {
				o.node.Records.Write(record.Part{Published: line, Part: from + index})
			} else {
				o.node.Records.Write(line)
			}
		}
	}
}

func (o *origin) register(registry *prometheus.Registry) {
	metrics := promauto.With(registry)
	metrics.NewCounterFunc(prometheus.CounterOpts{Name: "kestrel_origin_sent_bytes_total", Help: "Bytes of video sent to links and other origins."},
		func() float64 { return float64(o.server.SentBytes.Load()) })
	o.refused = metrics.NewCounter(prometheus.CounterOpts{Name: "kestrel_origin_refusals_total", Help: "Calls of encoders and operators that were refused."})
	o.published = metrics.NewCounterVec(prometheus.CounterOpts{Name: "kestrel_origin_published_total", Help: "Seqs of a live feed that were published."}, []string{"feed"})
}
