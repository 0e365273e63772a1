// Package counter keeps a controller's report of the night: it gives package core/audience the phones' tallies, the origins' names for
// feeds and events (origins.go), a disk (disk.go) and the other controllers (peers.go).
//
// Every controller is sent every tally, and counts by itself. Nothing here is in the way of a plan. A tally belongs to the event that its
// edge names, and so to the same one on every controller, however late that reads it or hears of the event.
package counter

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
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
	// Every catchUpEvery a controller compares its counts with the others', and every saveEvery it writes those that have changed.
	catchUpEvery, saveEvery = 2 * time.Second, 15 * time.Second
	// lateWithin is how long after it hears of an event a controller may still be reading what was sent before. An edge that names the
	// last event for longer has not heard of the new one, and its tallies are as good as any.
	lateWithin = 3 * time.Second
)

// ErrNoEvent means that no report is kept of an event so far back.
var ErrNoEvent = errors.New("no report goes back so many events")

// Counter is safe for concurrent use.
type Counter struct {
	node     *node.Node
	peers    *peer.Peers
	counting sync.Mutex // is held by count, and guards origins
	origins  origins
	loaded   chan struct{}    // is closed once the disk has been read
	catching sync.Mutex       // is held while counts are fetched, so that many callers fetch once
	merged   map[source]merge // is guarded by catching

	queueMu sync.Mutex // guards queue and queued, which counts its tallies
	queue   []arrival
	queued  int

	mu sync.Mutex // guards counts, and all that is in them
	// counts has one for each event, in order. The last is the current one's.
	counts []*audience.Count
	alone  solitude
	begun  time.Time // when it heard of the current event
	round  time.Time // when the round began, or zero while it cannot compare with a majority
}

// solitude is what a controller has counted since it last compared its counts with a majority's.
type solitude struct {
	is          bool
	from, until time.Time // the arrivals of the first tally and of the last
	tallies     int64
}

// after is about how many of the tallies came after a time. That may be by another machine's clock, which is why only these are judged so.
func (s solitude) after(t time.Time) int64 {
	if s.until.Sub(t) < inStepWithin {
		return 0
	}
	return int64(float64(s.tallies) * min(1, float64(s.until.Sub(t))/float64(s.until.Sub(s.from))))
}

type arrival struct {
	at      time.Time
	event   media.Instant
	tallies []plan.Tally
}

// New does nothing until Run, but adds its calls to the peer port.
func New(n *node.Node, peers *peer.Peers) *Counter {
	c := &Counter{node: n, peers: peers, origins: newOrigins(n), loaded: make(chan struct{}), merged: map[source]merge{}}
	c.counts = []*audience.Count{audience.New(media.Event{})}
	peer.HandleLarge(peers, marksPath, func(context.Context) (marks, error) {
		if !c.awaitDisk() {
			return nil, errors.New("its disk does not answer")
		}
		return c.marks(), nil
	})
	peer.HandleLargeQuery(peers, countPath, c.serveCount)
	return c
}

// Take keeps the tallies that an edge has sent in an event, and never waits.
func (c *Counter) Take(event media.Instant, tallies []plan.Tally) {
	c.queueMu.Lock()
	defer c.queueMu.Unlock()
	if len(tallies) > 0 && c.queued < maxQueued {
		c.queue, c.queued = append(c.queue, arrival{time.Now(), event, tallies}), c.queued+len(tallies)
	}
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
		c.retitle()
	}
	comparing.Wait()
	stopKeeping()
	select {
	case <-saved:
	case <-time.After(time.Second):
	}
}

// count asks the origins after it has emptied the queue, so they can name every feed that those phones have played.
func (c *Counter) count(ctx context.Context, titlesAge time.Duration) {
	c.counting.Lock()
	defer c.counting.Unlock()
	c.queueMu.Lock()
	queue := c.queue
	c.queue, c.queued = nil, 0
	c.queueMu.Unlock()
	event, everyOrigin := c.origins.ask(ctx, queue, titlesAge)
	c.mu.Lock()
	counted := c.current().Event
	c.mu.Unlock()
	if everyOrigin && counted.Start() > event.Start() {
		c.origins.remind(ctx, counted)
	}
	file := c.node.Venue()
	v := audience.Venue{Ladder: file.Ladder, Feeds: c.origins.feeds, Links: make(map[plan.LinkID]string, len(file.Links))}
	if c.node.Topology().HasRadios() {
		v.Links[unlocated] = topology.UnlocatedName
		joinUnlocated(queue)
	}
	for _, l := range file.Links {
		v.Links[l.ID] = l.Name
	}
	c.take(queue, event, everyOrigin, v)
}

// retitle gives the replays in every count the titles that the origins last gave.
func (c *Counter) retitle() {
	c.counting.Lock()
	defer c.counting.Unlock()
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, count := range c.counts {
		count.Retitle(c.origins.feeds)
	}
}

// take is given the newest event that the origins have named, and whether all have answered. An edge's word begins no event. Tallies
// that name an unknown one are left out while it may be true, and later ones make up for them.
func (c *Counter) take(queue []arrival, event media.Event, everyOrigin bool, v audience.Venue) {
	c.mu.Lock()
	defer c.mu.Unlock()
	slices.SortStableFunc(queue, func(a, b arrival) int { return cmp.Compare(min(a.event, event.Start()), min(b.event, event.Start())) })
	for _, a := range queue {
		if a.event >= event.Start() {
			c.begin(event, v.Ladder)
		}
		count := c.current()
		take, had := count.Take, count.Taken
		if a.event > count.Event.Start() && !everyOrigin {
			continue
		} else if a.event < count.Event.Start() && a.at.Sub(c.begun) < lateWithin {
			take = count.TakeLate
		}
		for _, t := range a.tallies {
			take(a.at, t, v)
		}
		if c.alone.is {
			c.alone.from, c.alone.until, c.alone.tallies = cmp.Or(c.alone.from, a.at), a.at, c.alone.tallies+count.Taken-had
		}
	}
	c.begin(event, v.Ladder)
}

// unlocated stands for all the links that are no radio's.
const unlocated = topology.MaxWiFiLinkID + 1

func joinUnlocated(queue []arrival) {
	for _, a := range queue {
		for _, t := range a.tallies {
			for i, link := range t.Links {
				t.Links[i] = min(link, unlocated)
			}
		}
	}
}

// current needs mu.
func (c *Counter) current() *audience.Count { return c.counts[len(c.counts)-1] }

// begin starts the count of a new event. A known one only takes its number, which origins that were apart may have raised. It needs mu.
func (c *Counter) begin(event media.Event, ladder plan.Ladder) {
	if i, known := c.find(event.Started); known {
		c.counts[i].Event = c.counts[i].Event.Newer(event)
	} else if liesWithin(c.current(), event) {
		c.current().Event = event
		c.counts = slices.Insert(c.counts, 0, audience.New(media.Event{})) // as every controller has
	} else if event.Started.After(c.current().Event.Started) {
		next := c.current().Next(time.Now(), event)
		if strays := c.alone.after(event.Started); strays > 0 { // it was cut off together with an edge
			c.current().Overrun(next, slices.MaxFunc([]time.Time{event.Started, c.alone.from}, time.Time.Compare), strays, ladder)
		}
		c.counts, c.alone, c.begun = append(c.counts, next), solitude{is: c.alone.is}, time.Now()
	}
}

// Summary is this controller's own of the current event, and so may be incomplete.
func (c *Counter) Summary() audience.Report {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.current().Summary(time.Now())
}

// Report is that of the current event, or of one so many back. It first catches up with the origins and the other controllers.
// A brief one is only its Summary, and is asked for often. So it may lack what only another controller has heard in the last mergeEvery.
func (c *Counter) Report(ctx context.Context, back int, brief bool) (audience.Report, error) {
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
	r, err := c.render(back, brief, unheard)
	if err != nil {
		return r, err
	}
	if r.Venue = c.node.Venue().Name; c.isMinority(unheard) {
		r.Doubts = append(r.Doubts, fmt.Sprintf("%s may have missed some of the event, or a later one, and cannot compare with %s", c.node.Name, strings.Join(unheard, " or ")))
	}
	return r, nil
}

// render denies that a report exists only if none is unheard, since a single controller may have counted a whole event.
func (c *Counter) render(back int, brief bool, unheard []string) (audience.Report, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	kept := c.counts
	if len(kept) > 1 && len(kept[0].Periods) == 0 { // nobody watched before the first event
		kept = kept[1:]
	}
	earlier := len(kept) - 1 - back
	if earlier < 0 && len(unheard) > 0 {
		return audience.Report{}, fmt.Errorf("this controller has %d reports before the current one, and cannot ask %s for more", len(kept)-1, strings.Join(unheard, " or "))
	} else if back < 0 || earlier < 0 {
		return audience.Report{}, fmt.Errorf("%w: %d are kept before the current one", ErrNoEvent, len(kept)-1)
	}
	render := kept[earlier].Report
	if brief {
		render = kept[earlier].Summary
	}
	r := render(time.Now())
	r.Earlier = earlier
	return r, nil
}
