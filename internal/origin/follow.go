package origin

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/plan"
	"github.com/kestrel-fabric/kestrel/internal/segment"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/internal/supply"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

const (
	// copyAfter gives the encoder, which sends to every origin, the time to deliver a seq itself.
	copyAfter = 300 * time.Millisecond
	// copyAgain is the pause before a copy that failed is tried again.
	copyAgain = 2 * time.Second
)

// rumour is a seq that another origin has published and this one lacks.
type rumour struct {
	supply.Announcement
	due time.Time // when to copy it
}

// follow copies from another origin whatever this one lacks, until ctx ends. It calls heard once it knows what the
// other holds, or that it is away.
func follow(ctx context.Context, c *catalogue, other venue.Origin, heard func()) {
	peer := &supply.Peer{
		Name: other.Name, Address: other.Address, TLS: c.node.Keys.ClientTLS(trust.Origin), ManifestKeys: c.node.Keys.ManifestKeys,
		Subscribe: func() supply.Subscriber { return &follower{c, map[string]bool{}, heard} },
		Lost:      heard,
	}
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() { peer.Run(ctx) })
	for ctx.Err() == nil {
		if a, ok := c.nextCopy(peer.Healthy()); ok {
			c.copy(ctx, peer, a)
			continue
		}
		sleep.For(ctx, copyAfter/3)
	}
}

// follower hears one connection's news.
type follower struct {
	catalogue *catalogue
	agreed    map[string]bool // the feeds whose media is the same on both origins
	heard     func()
}

func (f *follower) Describe(d segment.Description) { f.agreed[d.Feed] = f.catalogue.adopt(d) }

func (f *follower) CaughtUp() { f.heard() }

func (f *follower) Announce(a supply.Announcement) {
	if f.agreed[a.Feed] {
		f.catalogue.hear(a)
	}
}

func (c *catalogue) hear(a supply.Announcement) {
	c.mu.Lock()
	defer c.mu.Unlock()
	f, err := c.lookUp(a.Feed)
	if err != nil || len(a.Sizes) != len(c.ladder) {
		return
	}
	switch s := f.sets[a.Seq]; {
	case s == nil:
		f.elsewhere[a.Seq] = &rumour{a, a.Born.Add(copyAfter)}
	case s.announcement().Digest != a.Digest:
		slog.Error("the origins were sent different bytes: is the feed pushed by two encoders?", "feed", a.Feed, "seq", a.Seq)
	case a.Born.Before(s.born):
		s.born = a.Born
	}
}

// nextCopy picks the youngest seq that is due to be copied, and forgets those that can no longer be published.
func (c *catalogue) nextCopy(possible bool) (supply.Announcement, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now, window := time.Now(), time.Duration(c.window()+1)*plan.SegmentTime
	var due []*rumour
	for _, f := range c.feeds {
		for seq, r := range f.elsewhere {
			if seq < f.floor || f.Kind == segment.Live && now.Sub(r.Born) > window {
				delete(f.elsewhere, seq)
			} else if possible && now.After(r.due) {
				due = append(due, r)
			}
		}
	}
	if len(due) == 0 {
		return supply.Announcement{}, false
	}
	r := slices.MaxFunc(due, func(a, b *rumour) int { return cmp.Or(a.Born.Compare(b.Born), b.Seq-a.Seq) })
	r.due = now.Add(copyAgain)
	return r.Announcement, true
}

// copy fetches a seq and publishes it. If that fails the rumour stays, and comes due again.
func (c *catalogue) copy(ctx context.Context, peer *supply.Peer, a supply.Announcement) {
	wholes := make([]*segment.Whole, len(a.Sizes))
	var fetches sync.WaitGroup
	for rung, size := range a.Sizes {
		ref := segment.Ref{Feed: a.Feed, Seq: a.Seq, Rung: plan.Rung(rung)}
		fetches.Go(func() { wholes[rung], _, _ = supply.Fetch(ctx, ref, len(a.Sizes)*size, []*supply.Peer{peer}) })
	}
	if fetches.Wait(); slices.Contains(wholes, nil) {
		return
	}
	s := newSet(wholes, a.Born)
	c.mu.Lock()
	defer c.mu.Unlock()
	if f := c.feeds[a.Feed]; f != nil && a.Seq >= f.floor {
		if r := f.elsewhere[a.Seq]; r != nil && r.Digest == s.announcement().Digest {
			c.publish(f, s)
		}
	}
}
