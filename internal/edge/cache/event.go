package cache

import (
	"bytes"

	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// startEvent takes in an origin's word of an event, and passes a newer one on to the others. It needs the lock.
func (c *Cache) startEvent(m *proto.EventStarted) {
	c.core.StartEvent(m.Event)
	last := c.event.Load()
	if len(m.Proof) == 0 || last != nil && m.Newer(last.Event) != m.Event {
		return
	}
	m = &proto.EventStarted{Event: m.Event, Proof: bytes.Clone(m.Proof)}
	if c.event.Store(m); last == nil || last.Event != m.Event {
		for _, origin := range c.origins() {
			origin.Send(m)
		}
	}
}
