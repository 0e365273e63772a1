package counter

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/controller/peer"
	"github.com/kestrel-fabric/kestrel/internal/core/audience"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
)

const (
	marksPath, countPath = "/kestrel/audience/marks", "/kestrel/audience/count"
	// askTime is how long another controller has to say how far it has counted, and fetchTime to begin sending a stadium's count.
	askTime, fetchTime = time.Second, 3 * time.Second
	// inStepWithin is how much later than another a controller that misses nothing may count a tally.
	inStepWithin = plan.Slot + originTime + plan.Slot/5
)

// mark is how far one event has been counted.
type mark struct {
	Started time.Time
	audience.Progress
	// Over says that a later event has begun.
	Over bool
}

// marks has the newest event's first.
type marks []mark

func (c *Counter) marks() (all marks) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, count := range slices.Backward(c.counts) {
		all = append(all, mark{count.Event.Started, count.Progress(), count != c.current()})
	}
	return all
}

// find needs mu.
func (c *Counter) find(started time.Time) (int, bool) {
	return slices.BinarySearchFunc(c.counts, started, func(count *audience.Count, started time.Time) int { return count.Event.Started.Compare(started) })
}

// lacks tells whether another controller's count is the better. One that has missed the event's end is not, since it has some of the next.
func (c *Counter) lacks(theirs mark) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	i, found := c.find(theirs.Started)
	return !found || theirs.Beats(c.counts[i].Progress()) && (theirs.Over || c.counts[i] == c.current())
}

// adopt takes a count from the disk or from another controller, in place of this one's of the same event if it is the better.
// The one that is kept gains the viewings of the other.
func (c *Counter) adopt(count *audience.Count, ladder plan.Ladder) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.begin(count.Event)
	if i, found := c.find(count.Event.Started); !found {
		c.counts = slices.Insert(c.counts, i, count)
	} else {
		kept, other := c.counts[i], count
		if other.Progress().Beats(kept.Progress()) {
			kept, other = other, kept
		}
		if c.counts[i] = kept; kept == c.current() {
			kept.Absorb(other, ladder)
		}
	}
	if count != c.current() {
		clear(count.Fans)
	}
}

// catchUp takes over every count of which another controller had more at the call. It names those that it could not compare with.
func (c *Counter) catchUp(ctx context.Context) (unheard []string) {
	others := slices.DeleteFunc(c.peers.Names(), func(name string) bool { return name == c.node.Name })
	failures := make([]error, len(others))
	var asking sync.WaitGroup
	for i, name := range others {
		asking.Go(func() { failures[i] = c.catchUpWith(ctx, name) })
	}
	asking.Wait()
	for i, name := range others {
		if failures[i] != nil {
			unheard = append(unheard, name)
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.alone.is = c.isMinority(unheard); !c.alone.is {
		c.alone = solitude{}
	}
	return unheard
}

func (c *Counter) isMinority(unheard []string) bool { return 2*len(unheard) >= len(c.peers.Names()) }

func (c *Counter) catchUpWith(ctx context.Context, name string) error {
	theirs, err := peer.AskLarge[marks](ctx, c.peers, name, marksPath, askTime)
	for until := time.Now().Add(inStepWithin); slices.ContainsFunc(theirs, c.lacks) && time.Now().Before(until) && sleep.For(ctx, plan.Slot/20); {
	}
	for _, m := range theirs {
		err = errors.Join(err, c.fetch(ctx, name, m))
	}
	return err
}

func (c *Counter) fetch(ctx context.Context, from string, m mark) error {
	c.catching.Lock()
	defer c.catching.Unlock()
	if !c.lacks(m) {
		return nil
	}
	encoded, err := peer.AskLarge[[]byte](ctx, c.peers, from, fmt.Sprint(countPath, "?started=", m.Started.UnixMilli()), fetchTime)
	if err != nil {
		return err
	}
	count, err := decode(encoded)
	if err == nil {
		c.adopt(count, c.node.Venue().Ladder)
	}
	return err
}

func (c *Counter) serveCount(_ context.Context, query url.Values) ([]byte, error) {
	started, err := strconv.ParseInt(query.Get("started"), 10, 64)
	if err != nil {
		return nil, err
	}
	return c.encode(time.UnixMilli(started))
}
