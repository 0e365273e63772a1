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
	"github.com/kestrel-fabric/kestrel/internal/sleep"
)

// The origins' time must never go back (media.Statement), though they lose their disks while their clocks are set back, or cannot
// hear each other. So a link keeps the latest statement that an origin or a phone has brought, and shows it to every origin.

const (
	latestFile = "latest-statement"
	// saveLatestEvery spares the disk. After a power cut with the clocks set back, a thief's statements may be later by that much.
	saveLatestEvery = 10 * time.Second
)

// Latest implements link.Store.
func (c *Cache) Latest() []byte {
	defer c.lock()()
	return c.core.Latest()
}

// Offer implements link.Store.
func (c *Cache) Offer(signed []byte) {
	c.mu.Lock()
	later := c.core.IsLater(signed)
	c.mu.Unlock()
	if later && c.counts(signed) {
		defer c.lock()()
		c.core.Note(signed)
		c.showLatest()
	}
}

// showLatest passes a new one on to the origins. It needs the lock.
func (c *Cache) showLatest() {
	if latest := c.core.Latest(); !bytes.Equal(latest, c.shown) {
		c.shown = latest
		for _, origin := range c.origins() {
			origin.Send(&proto.Latest{Statement: latest})
		}
	}
}

// counts tells whether a statement is signed, and has a time that origins can catch up with. Any later one would have phones take every camera for old.
func (c *Cache) counts(statement []byte) bool {
	_, err := media.OpenHeader(statement, c.node.Keys.ManifestKeys())
	s := media.ReadStatement(statement)
	return err == nil && s != nil && s.AsOf <= media.MostAsOf(time.Now())
}

// loadLatest does without a file that is missing or damaged, since any other link's will do.
func (c *Cache) loadLatest() {
	if saved, _ := os.ReadFile(filepath.Join(c.node.DataDir, latestFile)); c.counts(saved) {
		c.core.Note(saved)
	}
}

// saveLatest also saves when ctx ends.
func (c *Cache) saveLatest(ctx context.Context) {
	saved := c.Latest()
	for running, warned := true, false; running; {
		running = sleep.For(ctx, saveLatestEvery)
		latest := c.Latest()
		if bytes.Equal(latest, saved) {
			continue
		}
		err := atomicfile.WriteDurably(filepath.Join(c.node.DataDir, latestFile), latest)
		if err == nil {
			saved = latest
		} else if !warned {
			slog.Warn("cannot save the latest statement", "error", err)
		}
		warned = err != nil
	}
}
