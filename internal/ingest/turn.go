package ingest

import (
	"context"
	"sync"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// A caller goes on once one origin has a part, so its next call to a slower origin would overtake the last. That origin would
// refuse it, and be sent the whole segment again, which makes it slower still. So the calls to each origin take turns.

// turn is one call's first try at one origin.
type turn struct {
	over <-chan struct{}
	end  func()
}

// turns has one for each origin, by name.
type turns map[string]turn

// takeTurns returns those of a feed's last call, and those of a new one.
func (c *Client) takeTurns(f Feed) (before, mine turns) {
	mine = turns{}
	for _, o := range c.origins() {
		over := make(chan struct{})
		mine[o.Name] = turn{over, sync.OnceFunc(func() { close(over) })}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	lane := f.Name
	if id := media.ParseID(f.Name); id.Take != 0 { // so that a camera's old takes leave nothing behind
		lane = id.Feed + "~"
	}
	if before = c.newest[lane]; f.Length == 0 {
		c.newest[lane] = mine
	}
	return before, mine
}

// await returns when the turn is over, if there is one.
func (t turn) await(ctx context.Context) {
	if t.over != nil {
		select {
		case <-t.over:
		case <-ctx.Done():
		}
	}
}
