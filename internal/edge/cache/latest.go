package cache

import (
	"bytes"
	"context"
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

// keepLatest also saves when ctx ends. A file that is damaged is done without, since any other link's will do.
func (c *Cache) keepLatest(ctx context.Context) {
	saving, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	c.work.Go(func() { c.files.latest.Run(saving) })
	var kept []byte
	for running := true; running; {
		running = sleep.For(ctx, saveLatestEvery)
		if latest := c.Latest(); !bytes.Equal(latest, kept) {
			kept = latest
			c.files.latest.Changed()
		}
	}
}

func (c *Cache) saveLatest(path string) error { return atomicfile.WriteDurably(path, c.Latest()) }
