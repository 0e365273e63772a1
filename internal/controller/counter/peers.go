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
)

const (
	marksPath, countPath = "/kestrel/audience/marks", "/kestrel/audience/count"
	// askTime is how long another controller has to say how far it has counted, and fetchTime to begin sending a stadium's count.
	askTime, fetchTime = time.Second, 8 * time.Second
	// Every mergeEvery it merges each other controller's ledger, since even a smaller one may have what no other has heard.
	// So in a round, as package audience has them, it has done that at least once.
	mergeEvery = 15 * time.Second
	roundTime  = 2 * mergeEvery
)

// mark says whether a count has changed.
type mark struct {
	Started time.Time
	// Over says that its event has left the ledger. Otherwise it is the ledger itself.
	Over, Closed bool
	// Ms is all the time that it has folded. Changes and Rounds are the ledger's.
	Ms, Changes, Rounds int64
}

func markOf(over *audience.Count) mark {
	return mark{Started: over.Event.Started, Over: true, Closed: over.Closed, Ms: over.Ms()}
}

// sameCount tells whether nothing has been counted between two marks of one controller.
func (m mark) sameCount(later mark) bool {
	m.Started, m.Rounds = later.Started, later.Rounds
	return m == later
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

func (c *Counter) marks() marks {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.markAll()
}

// marksAtOnce does not wait while a full house's ledger is merged or read, which can take longer than askTime. It then says that the
// ledger has changed, and the asker waits for that instead.
func (c *Counter) marksAtOnce() marks {
	last := c.lastMarks.Load()
	if last == nil {
		return c.marks()
	} else if c.mu.TryLock() {
		defer c.mu.Unlock()
		return c.markAll()
	}
	changed := slices.Clone(*last)
	changed[0].Changes = -time.Now().UnixNano()
	return changed
}

// markAll needs mu.
func (c *Counter) markAll() (all marks) {
	defer c.lastMarks.Store(&all)
	for _, count := range c.over {
		all = append(all, markOf(count))
	}
	slices.SortFunc(all, func(a, b mark) int { return b.Started.Compare(a.Started) })
	l := c.ledger
	return slices.Insert(all, 0, mark{Started: l.Event().Started, Ms: l.Stored().Ms(), Changes: l.Changes(), Rounds: l.Rounds()})
}

// has tells whether another controller's count is of an event that is over, and adds nothing to this one's.
func (c *Counter) has(theirs mark) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	own := c.over[media.Event{Started: theirs.Started}.Start()]
	return theirs.Over && own != nil && own.Ms() == theirs.Ms
}

// adopt takes in a ledger, or the count of an event that is over, from the disk or from another controller.
func (c *Counter) adopt(count *audience.Count) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if isLedger := len(count.Fans) > 0 || count.Ms() == 0 || !count.Event.Started.Before(c.ledger.Event().Started); count.Closed || !isLedger {
		c.keep(count)
		return
	}
	rounds := c.ledger.Rounds()
	if c.keep(c.ledger.Merge(audience.Open(count))...); c.ledger.Rounds() > rounds {
		c.round = time.Time{} // another has ended it
	}
	c.readUntil = c.restUntil
}

// keep takes the counts of events that are over. It needs mu.
func (c *Counter) keep(over ...*audience.Count) {
	for _, count := range over {
		c.over[count.Event.Start()] = audience.Join(count, c.over[count.Event.Start()])
	}
}

// catchUp merges each other controller's counts, unless it has within maxAge.
// It names the controllers that it could not compare with.
func (c *Counter) catchUp(ctx context.Context, maxAge time.Duration) (unheard []string) {
	others := slices.DeleteFunc(c.peers.Names(), func(name string) bool { return name == c.node.Name })
	since, whole := time.Now().Add(-maxAge), c.hasReadDisk()
	failures := make([]error, len(others))
	var asking sync.WaitGroup
	for i, name := range others {
		asking.Go(func() { failures[i] = c.catchUpWith(ctx, name, since) })
	}
	asking.Wait()
	for i, name := range others {
		if failures[i] != nil {
			unheard = append(unheard, name)
		}
	}
	var edges []string
	for _, e := range c.node.Venue().AllEdges() {
		edges = append(edges, e.Name)
	}
	c.compared(time.Now(), !c.isMinority(unheard), whole && len(unheard) == 0 && !c.awaitsEdge(time.Now(), edges))
	return unheard
}

// compared takes in whether it has caught up with a majority, and with all controllers and edges.
func (c *Counter) compared(now time.Time, majority, all bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.round = cmp.Or(c.round, now); majority && now.Sub(c.round) >= roundTime {
		c.round = now
		c.keep(c.ledger.EndRound(now, all)...)
	}
}

func (c *Counter) isMinority(unheard []string) bool { return 2*len(unheard) >= len(c.peers.Names()) }

func (c *Counter) catchUpWith(ctx context.Context, name string, since time.Time) error {
	theirs, err := peer.AskLarge[marks](ctx, c.peers, name, marksPath, askTime)
	if err != nil {
		return err
	}
	return c.fetch(name, theirs, since, func(started time.Time) ([]byte, error) {
		return peer.AskLarge[[]byte](ctx, c.peers, name, fmt.Sprint(countPath, "?started=", started.UnixMilli()), fetchTime)
	})
}

// fetch gets those of another controller's counts that have changed since it last had them.
// For an event that goes on, a copy from after some time will do.
func (c *Counter) fetch(from string, theirs marks, since time.Time, get func(started time.Time) ([]byte, error)) error {
	c.catching.Lock()
	defer c.catching.Unlock()
	for _, m := range theirs {
		key, now := source{from, media.InstantOf(m.Started)}, time.Now()
		if last, had := c.merged[key]; had && (last.sameCount(m) || !m.Over && !last.at.Before(since)) || c.has(m) {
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
		c.merged[key] = merge{m, now}
		c.adopt(count)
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
