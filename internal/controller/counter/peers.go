package counter

import (
	"cmp"
	"context"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/controller/peer"
	"github.com/kestrel-fabric/kestrel/internal/core/audience"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
)

const (
	marksPath, countPath = "/kestrel/audience/marks", "/kestrel/audience/count"
	// askTime is how long another controller has to say how far it has counted, and fetchTime to begin sending a stadium's count.
	askTime, fetchTime = time.Second, 3 * time.Second
	// inStepWithin is how much later than another a controller that misses nothing may count a tally.
	inStepWithin = plan.Slot + originTime + plan.Slot/5
	// Every mergeEvery it absorbs each other controller's count, since even a smaller one may have what no other has heard.
	// So in a round, as package audience has them, it has done that at least once.
	mergeEvery = 15 * time.Second
	roundTime  = 2 * mergeEvery
	// maxOpen is how many events that are over keep their fans for a controller that is away.
	maxOpen = 4
)

// mark is how far one event has been counted.
type mark struct {
	Started time.Time
	audience.Progress
	// Over says that a later event has begun.
	Over bool
	// Ms is all the time that it has counted.
	Ms int64
}

func markOf(count *audience.Count, over bool) mark {
	return mark{count.Event.Started, count.Progress(), over, count.All.PlayedMs + count.All.WaitedMs}
}

// sameCount tells whether nothing has been counted between two marks of one controller.
func (m mark) sameCount(later mark) bool {
	m.Rounds = later.Rounds
	return m.Progress == later.Progress && m.Ms == later.Ms
}

// source is one controller's count of one event.
type source struct {
	controller string
	event      media.Instant
}

// merge is the last time that a source was fetched.
type merge struct {
	mark
	at time.Time
}

// marks has the newest event's first.
type marks []mark

func (c *Counter) marks() (all marks) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, count := range slices.Backward(c.counts) {
		all = append(all, markOf(count, count != c.current()))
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

// mayAbsorb tells whether it still has the fans of another controller's event, and that one has not missed its end.
func (c *Counter) mayAbsorb(theirs mark) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	i, found := c.find(theirs.Started)
	return found && (c.counts[i] == c.current() || theirs.Over && len(c.counts[i].Fans) > 0)
}

// adopt takes a count from the disk or from another controller, in place of this one's of the same event if it is the better.
// The one that is kept gains the viewings of the other.
func (c *Counter) adopt(count *audience.Count, ladder plan.Ladder) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.place(count, ladder)
	if own := c.counts[0]; c.eventOf(own) != own.Event { // it had gone on to a later event, and never heard of this one
		c.counts[0] = audience.New(media.Event{})
		c.place(own, ladder)
	}
}

// place is adopt, and needs mu.
func (c *Counter) place(count *audience.Count, ladder plan.Ladder) {
	count.Event = c.eventOf(count)
	c.begin(count.Event, ladder)
	i, found := c.find(count.Event.Started)
	if !found {
		c.counts = slices.Insert(c.counts, i, count)
	} else {
		if count.Event = c.counts[i].Event; count.Progress().Beats(c.counts[i].Progress()) {
			c.counts[i], count = count, c.counts[i]
		}
		c.counts[i].Absorb(count, ladder)
	}
	for ; i+1 < len(c.counts); i++ {
		c.counts[i+1].Follow(time.Now(), c.counts[i], ladder)
	}
}

// catchUp takes over every count of which another controller had more at the call, and absorbs each other one that it has not for maxAge.
// It names the controllers that it could not compare with.
func (c *Counter) catchUp(ctx context.Context, maxAge time.Duration) (unheard []string) {
	others := slices.DeleteFunc(c.peers.Names(), func(name string) bool { return name == c.node.Name })
	since, whole := time.Now().Add(-maxAge), c.hasReadDisk()
	all, failures := make([]marks, len(others)), make([]error, len(others))
	var asking sync.WaitGroup
	for i, name := range others {
		asking.Go(func() { all[i], failures[i] = c.catchUpWith(ctx, name, since) })
	}
	asking.Wait()
	for i, name := range others {
		if failures[i] != nil {
			unheard = append(unheard, name)
		}
	}
	c.compared(time.Now(), !c.isMinority(unheard))
	c.closeEvents(whole && len(unheard) == 0, all)
	return unheard
}

// compared takes in whether it has caught up with a majority.
func (c *Counter) compared(now time.Time, majority bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !majority {
		c.alone.is, c.round = true, time.Time{}
		return
	}
	if c.alone, c.round = (solitude{}), cmp.Or(c.round, now); now.Sub(c.round) < roundTime {
		return
	}
	c.round = now
	for i, count := range c.counts {
		if len(count.Fans) > 0 {
			count.EndRound(i > 0 && len(c.counts[i-1].Fans) > 0)
		}
	}
}

// closeEvents forgets the fans of events that are over. whole says that it has just caught up with all other controllers, at those marks.
func (c *Counter) closeEvents(whole bool, all []marks) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for i, count := range c.counts[:len(c.counts)-1] {
		goesOn := func(theirs marks) bool { return len(theirs) == 0 || !theirs[0].Started.After(count.Event.Started) }
		if whole := whole && !slices.ContainsFunc(all, goesOn); len(count.Fans) > 0 && (whole || i+1+maxOpen < len(c.counts)) {
			count.Close(whole)
		}
	}
}

func (c *Counter) isMinority(unheard []string) bool { return 2*len(unheard) >= len(c.peers.Names()) }

func (c *Counter) catchUpWith(ctx context.Context, name string, since time.Time) (marks, error) {
	theirs, err := peer.AskLarge[marks](ctx, c.peers, name, marksPath, askTime)
	if err != nil {
		return nil, err
	}
	for until := time.Now().Add(inStepWithin); slices.ContainsFunc(theirs, c.lacks) && time.Now().Before(until) && sleep.For(ctx, plan.Slot/20); {
	}
	return theirs, c.fetch(name, theirs, since, c.node.Venue().Ladder, func(started time.Time) ([]byte, error) {
		return peer.AskLarge[[]byte](ctx, c.peers, name, fmt.Sprint(countPath, "?started=", started.UnixMilli()), fetchTime)
	})
}

// fetch gets those of another controller's counts that are better, and those that have changed since it last had them.
// For an event that goes on, a copy from after some time will do.
func (c *Counter) fetch(from string, theirs marks, since time.Time, ladder plan.Ladder, get func(started time.Time) ([]byte, error)) error {
	c.catching.Lock()
	defer c.catching.Unlock()
	for _, m := range theirs {
		key, now := source{from, media.InstantOf(m.Started)}, time.Now()
		last := c.merged[key]
		if due := !last.sameCount(m) && (m.Over || last.at.Before(since)); !c.lacks(m) && (!due || !c.mayAbsorb(m)) {
			continue
		}
		encoded, err := get(m.Started)
		if err != nil {
			return err
		}
		count, err := decode(encoded)
		if err != nil {
			return err
		}
		c.merged[key] = merge{markOf(count, m.Over), now}
		c.adopt(count, ladder)
	}
	return nil
}

func (c *Counter) serveCount(_ context.Context, query url.Values) ([]byte, error) {
	started, err := strconv.ParseInt(query.Get("started"), 10, 64)
	if err != nil {
		return nil, err
	}
	return c.encode(time.UnixMilli(started))
}
