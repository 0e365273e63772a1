// Package counter keeps a controller's report of the night: it gives package core/audience the phones' tallies, the origins' names for
// feeds and events (origins.go), what the edges still keep (edges.go), a disk (disk.go) and the other controllers (peers.go).
//
// Every controller is sent every tally, and counts by itself. Nothing here is in the way of a plan.
package counter

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/controller/peer"
	"github.com/kestrel-fabric/kestrel/internal/core/audience"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/topology"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
)

const (
	// maxQueued is the tallies of a stadium in 10 s. A controller that falls further behind drops the rest, and later ones make up for them.
	maxQueued = 500_000
	// maxQueuedGaps may be small, since edges repeat theirs.
	maxQueuedGaps = 1024
	// Every catchUpEvery a controller compares its counts with the others'.
	catchUpEvery = 2 * time.Second
	// lastSaveTime is how long a stop waits for the disk.
	lastSaveTime = 2 * time.Second
	// Reading and saving the ledger are each followed by a rest of restFactor times as long, so a stadium's are done less often than a hall's.
	restFactor = 50
	// That rest is cut short, so that figures stay fresh, but never to under leastRestFactor times as long.
	leastRestFactor = 5
	// A ledger of manyFans takes most of a second to read, so a Summary does not wait for that.
	manyFans = 50_000
)

// ErrNoEvent means that no report is kept of the event that was asked for.
var ErrNoEvent = errors.New("that event has no report")

// Choice finds one event's place among those that are kept, the earliest first. It is negative if that event is not there.
type Choice func(kept []*audience.Count) int

// Back chooses the current event, or the one so many before it.
func Back(events int) Choice {
	return func(kept []*audience.Count) int { return len(kept) - 1 - events }
}

// StartedAt chooses an event by its start, which a new event does not change. Zero is the time before the first.
func StartedAt(start media.Instant) Choice {
	return func(kept []*audience.Count) int {
		return slices.IndexFunc(kept, func(c *audience.Count) bool { return c.Event.Start() == start })
	}
}

// Counter is safe for concurrent use.
type Counter struct {
	node     *node.Node
	peers    *peer.Peers
	counting sync.Mutex // is held by count, and guards origins and stalls
	origins  origins
	stalls   audience.Stalls
	stalling atomic.Int64     // is what stalls last said
	loaded   chan struct{}    // is closed once the disk has been read
	catching sync.Mutex       // is held while counts are fetched, so that many callers fetch once
	merged   map[source]merge // is guarded by catching

	lastMarks   atomic.Pointer[marks]
	lastSummary atomic.Pointer[audience.Report]
	summing     atomic.Bool  // the next is being made
	fans        atomic.Int64 // that the ledger has

	started time.Time
	queueMu sync.Mutex // guards these
	queue   []arrival
	queued  int // counts the queue's tallies
	gaps    []gap
	edges   map[string]edge

	mu     sync.Mutex // guards the rest, and all that is in them
	ledger *audience.Ledger
	// over has the events that have left the ledger, by their starts.
	over map[media.Instant]*audience.Count
	// read has the ledger's events as they were last read, which serves brief reports until readUntil. A merge brings that forward to restUntil.
	read                 []*audience.Count
	readUntil, restUntil time.Time
	round                time.Time // when the round began
}

type arrival struct {
	at      time.Time // when the edge sent them
	tallies []plan.Tally
}

// New does nothing until Run, but adds its calls to the peer port.
func New(n *node.Node, peers *peer.Peers) *Counter {
	c := &Counter{node: n, peers: peers, origins: newOrigins(n), loaded: make(chan struct{}), merged: map[source]merge{}}
	c.ledger, c.over, c.edges, c.started = audience.New(), map[media.Instant]*audience.Count{}, map[string]edge{}, time.Now()
	c.ledger.StartEmpty(c.started)
	peer.HandleLarge(peers, marksPath, func(context.Context) (marks, error) {
		if !c.awaitDisk() {
			return nil, errors.New("its disk does not answer")
		}
		return c.marksAtOnce(), nil
	})
	peer.HandleLargeQuery(peers, countPath, c.serveCount)
	return c
}

// Run returns soon after ctx has ended, even if the disk hangs.
func (c *Counter) Run(ctx context.Context) {
	defer c.origins.http.CloseIdleConnections()
	keeping, stopKeeping := context.WithCancel(context.WithoutCancel(ctx))
	saved := make(chan struct{})
	go func() { defer close(saved); c.keepOnDisk(keeping) }()
	var comparing sync.WaitGroup
	comparing.Go(func() {
		for ok := true; ok; ok = sleep.For(ctx, catchUpEvery) {
			c.catchUp(ctx, mergeEvery)
		}
	})
	for ok := true; ok; {
		ok = sleep.For(ctx, plan.Slot)
		c.count(ctx, listEvery)
	}
	comparing.Wait()
	stopKeeping()
	select {
	case <-saved:
	case <-time.After(lastSaveTime):
	}
}

// count asks the origins after it has emptied the queue, so they can name every feed that those phones have played.
func (c *Counter) count(ctx context.Context, titlesAge time.Duration) {
	c.counting.Lock()
	defer c.counting.Unlock()
	c.queueMu.Lock()
	queue, gaps := c.queue, c.gaps
	c.queue, c.queued, c.gaps = nil, 0, nil
	c.queueMu.Unlock()
	c.countStalls(queue)
	event, everyOrigin := c.origins.ask(ctx, queue, titlesAge)
	c.mu.Lock()
	for _, g := range gaps {
		c.ledger.NoteGap(g.from, g.until, g.why)
	}
	counted := c.ledger.Event()
	c.mu.Unlock()
	if everyOrigin && counted.Start() > event.Start() {
		c.origins.remind(ctx, counted)
	}
	file := c.node.Venue()
	v := audience.Venue{Ladder: file.Ladder, Feeds: c.origins.feeds, Links: make(map[plan.LinkID]string, len(file.Links))}
	if c.node.Topology().HasRadios() {
		v.Links[unlocated] = topology.UnlocatedName
	}
	joinLinks(queue, c.node.Topology())
	for _, l := range file.Links {
		v.Links[l.ID] = l.Name
	}
	c.take(queue, event, v)
}

func (c *Counter) countStalls(queue []arrival) {
	for _, a := range queue {
		for _, t := range a.tallies {
			c.stalls.Take(a.at.Add(-t.Age), t)
		}
	}
	c.stalling.Store(int64(c.stalls.Fans(time.Now())))
}

// Stalling is as in audience.Stalls, and never waits.
func (c *Counter) Stalling() int { return int(c.stalling.Load()) }

// retitle gives the replays of the events that are over the titles that the origins last gave.
func (c *Counter) retitle() {
	c.counting.Lock()
	defer c.counting.Unlock()
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, count := range c.over {
		count.Retitle(c.origins.feeds)
	}
}

// take is given the newest event that the origins have named.
func (c *Counter) take(queue []arrival, event datedEvent, v audience.Venue) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.ledger.Name(v)
	c.ledger.Begin(event.Event, event.began, time.Now())
	for _, a := range queue {
		for _, t := range a.tallies {
			c.ledger.Take(a.at.Add(-t.Age), t, v)
		}
	}
	c.fans.Store(int64(c.ledger.Fans()))
}

// unlocated stands for all the links that are no radio's.
const unlocated = topology.MaxWiFiLinkID + 1

// joinLinks has tallies name links as the venue file does.
func joinLinks(queue []arrival, network *topology.Topology) {
	for _, a := range queue {
		for _, t := range a.tallies {
			for i, link := range t.Links {
				if t.Links[i] = network.Whole(link); network.HasRadios() {
					t.Links[i] = min(t.Links[i], unlocated)
				}
			}
		}
	}
}

// counts has every event's, in order. If stale, they may be some seconds old. It needs mu.
func (c *Counter) counts(stale bool) []*audience.Count {
	if now := time.Now(); !stale || !now.Before(c.readUntil) || c.read[len(c.read)-1].Event != c.ledger.Event() {
		c.read = c.ledger.Counts(now)
		took := time.Since(now)
		if c.restUntil = now; c.ledger.Fans() >= manyFans {
			c.restUntil = now.Add((1 + leastRestFactor) * took)
		}
		c.readUntil = now.Add(max(min(restFactor*took, mergeEvery/2), c.restUntil.Sub(now)))
	}
	all := maps.Clone(c.over)
	for _, count := range c.read {
		all[count.Event.Start()] = audience.Join(all[count.Event.Start()], count)
	}
	return slices.SortedFunc(maps.Values(all), func(a, b *audience.Count) int { return a.Event.Started.Compare(b.Event.Started) })
}

// Summary is this controller's own of the current event, and so may be incomplete. In a stadium it is the one that the call before began.
func (c *Counter) Summary() audience.Report {
	last := c.lastSummary.Load()
	if c.fans.Load() < manyFans || last == nil {
		return c.sumUp()
	}
	if c.summing.CompareAndSwap(false, true) {
		go func() {
			defer c.summing.Store(false)
			c.sumUp()
		}()
	}
	return *last
}

func (c *Counter) sumUp() audience.Report {
	r, _ := c.render(Back(0), true, nil) // there is always a current one
	c.lastSummary.Store(&r)
	return r
}

// Report is that of one event. It first catches up with the origins and the other controllers.
// A brief one is only its Summary, and is asked for often. So it may lack what only another controller has heard in the last mergeEvery.
func (c *Counter) Report(ctx context.Context, choice Choice, brief bool) (audience.Report, error) {
	var maxAge time.Duration
	if brief {
		maxAge = mergeEvery
	}
	c.count(context.WithoutCancel(ctx), maxAge)
	unheard := c.catchUp(ctx, maxAge)
	if !c.awaitDisk() {
		unheard = append(unheard, "its own disk")
	}
	c.retitle()
	r, err := c.render(choice, brief, unheard)
	if err != nil {
		return r, err
	}
	if r.Venue = c.node.Venue().Name; c.isMinority(unheard) {
		r.Doubts = append(r.Doubts, fmt.Sprintf("%s may have missed some of the event, or a later one, and cannot compare with %s", c.node.Name, strings.Join(unheard, " or ")))
	}
	return r, nil
}

// render denies that a report exists only if none is unheard, since a single controller may have counted a whole event.
func (c *Counter) render(choice Choice, brief bool, unheard []string) (audience.Report, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	kept := c.counts(brief)
	if len(kept) > 1 && len(kept[0].Periods) == 0 { // nobody watched before the first event
		kept = kept[1:]
	}
	earlier := choice(kept)
	if earlier < 0 && len(unheard) > 0 {
		return audience.Report{}, fmt.Errorf("this controller has %d reports before the current one, and cannot ask %s for more", len(kept)-1, strings.Join(unheard, " or "))
	} else if earlier < 0 {
		return audience.Report{}, fmt.Errorf("%w: %d are kept before the current one", ErrNoEvent, len(kept)-1)
	}
	render := kept[earlier].Report
	if brief {
		render = kept[earlier].Summary
	}
	r := render()
	var next *audience.Count
	if earlier+1 < len(kept) {
		next = kept[earlier+1]
	}
	r.Doubts = slices.Concat(r.Doubts, c.ledger.Doubts(kept[earlier], next), kept[earlier].Strays(kept[0], next), c.silentEdges(time.Now(), kept[earlier], next))
	if r.Earlier = earlier; brief {
		for _, count := range slices.Backward(kept[:earlier]) {
			r.EarlierEvents = append(r.EarlierEvents, count.Event)
		}
	}
	return r, nil
}
