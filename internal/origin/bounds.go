package origin

import (
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/plan"
	"github.com/kestrel-fabric/kestrel/internal/segment"
)

const (
	// leastWindow is the seqs that a fan may start at, and those that one who is late still needs.
	leastWindow = 4
	// idleTime is how long a replay's seq stays in memory unasked for, and how long a seq may wait for its other rungs.
	idleTime = 30 * time.Second
	// hotBytes bounds the saved replays that are in memory too. A goal's replay takes a ninth of it.
	hotBytes = 512 << 20
	// maxWithdrawn bounds the marks of withdrawn feeds. An origin that is away for more withdrawals brings feeds back.
	maxWithdrawn = 1000
)

// window is how many seqs of a live feed are kept. It goes by nominal sizes, so that all origins keep the same. It
// needs the lock.
func (c *catalogue) window() int {
	var kbps plan.Kbps
	for _, f := range c.feeds {
		if f.Kind == segment.Live && !f.Withdrawn {
			for _, rung := range c.ladder {
				kbps += rung
			}
		}
	}
	v := c.node.Venue()
	return max(leastWindow, min((v.WindowSeconds+1)/2, v.WindowMB<<20/max(1, kbps.Bytes(plan.SegmentTime))))
}

// trim drops a live feed's seqs that have left the window.
func (f *feed) trim(window int) {
	for seqs := f.seqs(); len(seqs) > window; seqs = seqs[1:] {
		delete(f.sets, seqs[0])
		f.floor = seqs[0] + 1
	}
}

// expire keeps memory and disk bounded.
func (c *catalogue) expire(now time.Time) {
	c.mu.Lock()
	c.withdrawOldReplays()
	c.cool(now)
	window := c.window()
	var withdrawn []string
	for _, f := range c.byAge() {
		maps.DeleteFunc(f.partials, func(_ int, p *partial) bool { return now.Sub(p.since) > idleTime })
		if f.Kind == segment.Live {
			f.trim(window)
		}
		if f.Withdrawn && f.saved {
			withdrawn = append(withdrawn, f.Feed)
		}
	}
	c.mu.Unlock()
	for _, name := range withdrawn[:max(0, len(withdrawn)-maxWithdrawn)] {
		c.forget(name)
	}
}

// withdrawOldReplays keeps the newest that fit the venue's bounds, and always one. It needs the lock.
func (c *catalogue) withdrawOldReplays() {
	v, kept, bytes := c.node.Venue(), 0, 0
	for _, f := range slices.Backward(c.current(segment.Replay)) {
		for _, s := range f.sets {
			for _, size := range s.Sizes {
				bytes += size
			}
		}
		if kept++; kept > v.MaxReplays || kept > 1 && bytes > v.ReplaysMB<<20 {
			slog.Info("withdrawing the oldest replay", "feed", f.Feed)
			c.markWithdrawn(f)
		}
	}
}

// cool leaves on the shelf alone the saved seqs that are idle, or were asked for too long ago to fit. It needs the lock.
func (c *catalogue) cool(now time.Time) {
	var saved []*set
	for _, f := range c.feeds {
		for _, s := range f.sets {
			if s.saved {
				saved = append(saved, s)
			}
		}
	}
	slices.SortFunc(saved, func(a, b *set) int { return b.used.Compare(a.used) })
	bytes := 0
	for _, s := range saved {
		for _, whole := range s.wholes {
			if whole != nil {
				bytes += len(whole.Bytes)
			}
		}
		if bytes > hotBytes || now.Sub(s.used) > idleTime {
			clear(s.wholes)
		}
	}
}

// forget frees the name of a withdrawn feed.
func (c *catalogue) forget(name string) {
	if err := c.shelf.RemoveFeed(name); err != nil {
		slog.Error("cannot remove a withdrawn feed", "feed", name, "error", err)
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if f := c.feeds[name]; f.Withdrawn {
		delete(c.feeds, name)
	} else {
		f.saved = false // a live feed came back meanwhile
	}
}
