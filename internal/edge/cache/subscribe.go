package cache

import (
	"bytes"
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/atomicfile"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// subscription hears one connection to an origin.
type subscription struct {
	cache  *Cache
	source *source
	// fits has the takes that the origin has described as this link knows them.
	fits map[media.ID]bool
}

func (s *subscription) Describe(d media.Description, _ bool) {
	c := s.cache
	c.mu.Lock()
	changed, fits := c.core.Describe(time.Since(c.started), s.source.name, d)
	if changed && d.Removal == media.Withdrawn {
		for _, origin := range c.origins() { // one of them may be cut off from the others
			origin.Send(&proto.Recall{Withdrawn: d})
		}
		select {
		case c.withdrawn <- struct{}{}:
		default:
		}
	}
	c.mu.Unlock()
	if s.fits[d.ID()] = fits; !fits {
		delete(s.fits, d.ID())
	}
	if changed {
		c.changed(d.Feed)
	}
}

func (s *subscription) Announce(a media.Announcement) {
	if c := s.cache; s.fits[a.ID] {
		c.update(func(now time.Duration) {
			if take := c.core.Take(a.ID); take != nil && take.Kind == media.Replay {
				c.replays.Add(a.Fingerprints)
			} else {
				c.live.Add(a.Fingerprints)
			}
			a.Fingerprints = nil
			c.core.Announced(now, time.Since(a.Born), s.source.name, a)
		})
		c.changed(a.Feed)
	}
}

// CaughtUp counts as heard even if it is not whole, since live video must not wait for an origin's disk.
func (s *subscription) CaughtUp(whole bool) {
	c := s.cache
	var gone []media.ID
	c.update(func(time.Duration) {
		if c.core.CaughtUp(); whole {
			gone, s.source.listed = c.core.Sweep(s.source.name, s.fits), true
		}
	})
	if c.heard.Swap(new(time.Now())) == nil {
		c.changed("")
	}
	for _, id := range gone {
		c.changed(id.Feed)
	}
}

// withdrawalsFile keeps them on the link's disk. An origin that missed a withdrawal would otherwise show the
// replay again after a power cut, for as long as the origin that knows better stays down.
const withdrawalsFile = "withdrawals"

func (c *Cache) withdrawals() []media.Description {
	defer c.lock()()
	return c.core.Withdrawals()
}

// loadWithdrawals takes what it can from a file that is missing or damaged, since the origins tell all of it again.
func (c *Cache) loadWithdrawals() {
	saved, _ := os.ReadFile(filepath.Join(c.node.DataDir, withdrawalsFile))
	_ = proto.ReadControl(bytes.NewReader(saved), func(m proto.Message) error {
		if m, ok := m.(*proto.Recall); ok && m.Withdrawn.Proven(c.node.Keys.ManifestKeys()) {
			m.Withdrawn.Proof = bytes.Clone(m.Withdrawn.Proof) // the reader uses its frame again
			c.core.Describe(0, "", m.Withdrawn)
		}
		return nil
	})
}

func (c *Cache) saveWithdrawals(ctx context.Context) {
	for again := (<-chan time.Time)(nil); ; {
		select {
		case <-ctx.Done():
			return
		case <-c.withdrawn:
		case <-again:
		}
		var file []byte
		for _, d := range c.withdrawals() {
			file = proto.AppendFramed(file, &proto.Recall{Withdrawn: d})
		}
		if err := atomicfile.WriteDurably(filepath.Join(c.node.DataDir, withdrawalsFile), file); err != nil {
			slog.Warn("cannot save the withdrawals", "error", err)
			again = time.After(10 * time.Second)
		}
	}
}
