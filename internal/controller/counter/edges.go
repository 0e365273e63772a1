package counter

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/audience"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// An edge that gets no plans keeps its tallies, and repeats them later (core/link/tallies.go). Until then it is waited for as an absent
// controller is, so that they meet the others unfolded, and find their event still open.

const (
	// edgeAwaitedFor bounds that wait, since the edge may be gone for good. What it brings of a report that has been closed is a gap.
	edgeAwaitedFor = time.Hour
	// quietFor is how long an edge has been unheard, or has had no tallies, before that means anything.
	quietFor = 2 * proto.TallyEvery
)

// edge is what its batches have shown.
type edge struct {
	heardAt, talliedAt time.Time
	// keeps says that it has tallies to repeat.
	keeps bool
}

type gap struct {
	from, until time.Time
	why         string
}

// Take keeps the tallies of a batch that an edge sent at some time, and never waits.
func (c *Counter) Take(name string, sent time.Time, b *proto.Batch, tallies []plan.Tally) {
	c.queueMu.Lock()
	defer c.queueMu.Unlock()
	lacks := func(s proto.Stretch, why string) {
		if s != (proto.Stretch{}) && len(c.gaps) < maxQueuedGaps {
			c.gaps = append(c.gaps, gap{sent.Add(-s.FromAgo), sent.Add(-s.UntilAgo), why})
		}
	}
	e := edge{heardAt: sent, talliedAt: c.edges[name].talliedAt}
	for _, s := range b.Lost {
		lacks(s, name+" stopped while it got no plans")
	}
	for _, l := range b.Links {
		e.keeps = e.keeps || l.Kept != proto.Stretch{}
		lacks(l.Dropped, name+" got no plans for too long to keep them all")
	}
	c.edges[name] = e
	c.enqueue(name, sent, tallies)
}

// TakeMore is Take for the tallies that follow a batch in its census.
func (c *Counter) TakeMore(name string, sent time.Time, tallies []plan.Tally) {
	c.queueMu.Lock()
	defer c.queueMu.Unlock()
	c.enqueue(name, sent, tallies)
}

// enqueue needs queueMu.
func (c *Counter) enqueue(name string, sent time.Time, tallies []plan.Tally) {
	if e := c.edges[name]; len(tallies) > 0 && c.queued < maxQueued {
		c.queue, c.queued, e.talliedAt = append(c.queue, arrival{sent, tallies}), c.queued+len(tallies), sent
		c.edges[name] = e
	} else if len(tallies) > 0 && len(c.gaps) < maxQueuedGaps {
		c.gaps = append(c.gaps, gap{sent.Add(-plan.Slot), sent, c.node.Name + " fell behind in counting them"})
	}
}

// awaitsEdge tells whether one of these edges may yet repeat tallies.
func (c *Counter) awaitsEdge(now time.Time, names []string) bool {
	c.queueMu.Lock()
	defer c.queueMu.Unlock()
	return slices.ContainsFunc(names, func(name string) bool {
		e, heard := c.edges[name]
		if !heard {
			e.heardAt = c.started
		}
		silence := now.Sub(e.heardAt)
		return silence < edgeAwaitedFor && (e.keeps || silence > quietFor)
	})
}

// silentEdges words, for one event, the edges that fell silent while they had fans. next is the event after it, or nil.
func (c *Counter) silentEdges(now time.Time, count, next *audience.Count) (doubts []string) {
	c.queueMu.Lock()
	defer c.queueMu.Unlock()
	for _, name := range slices.Sorted(maps.Keys(c.edges)) {
		e := c.edges[name]
		if silence := now.Sub(e.heardAt); quietFor < silence && silence < edgeAwaitedFor && e.heardAt.Sub(e.talliedAt) < quietFor && count.During(e.heardAt, now, next) {
			doubts = append(doubts, fmt.Sprintf("%s has not been heard since %s: if it has served fans meanwhile, they are added when it returns", name, audience.Clock(e.heardAt)))
		}
	}
	return doubts
}
