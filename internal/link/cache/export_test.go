package cache

import (
	"errors"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// Holds looks without noting a demand.
func (c *Cache) Holds(ref media.Ref) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.store.Holds(ref)
}

// Connected is nil once every origin and parent is healthy.
func (c *Cache) Connected() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	for t, connection := range c.sources.running {
		if !connection.peer.Healthy() {
			return errors.New(t.name + " is not healthy")
		}
	}
	if c.sources.venue == nil {
		return errors.New("not running")
	}
	return nil
}
