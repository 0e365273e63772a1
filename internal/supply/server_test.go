package supply

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/kestrel-fabric/kestrel/internal/segment"
	"github.com/kestrel-fabric/kestrel/internal/wire"
)

// These clients have no writer, as if the node at the far end never read.

func TestANodeThatDoesNotReadHoldsOnlySoManySegments(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		whole := &segment.Whole{Bytes: make([]byte, 3<<20)}
		server := &Server{Get: func(context.Context, segment.Ref) (*segment.Whole, error) { return whole, nil }}
		c := &client{server: server, open: map[int]*answer{}}
		for id := range maxOpenFetches {
			_ = c.fetch(t.Context(), &wire.Fetch{ID: id})
		}
		synctest.Wait()
		if held := len(c.open) * len(whole.Bytes); held == 0 || held > maxOpenBytes+len(whole.Bytes) {
			t.Errorf("it holds %d bytes", held)
		}
	})
}

func TestANodeThatDoesNotReadItsNewsIsDropped(t *testing.T) {
	ctx, end := context.WithCancel(t.Context())
	c, d := &client{end: end}, segment.Description{Renditions: []segment.Rendition{{Init: make([]byte, wire.MaxInitBytes)}}}
	for range 2 * maxQueuedBytes / wire.MaxInitBytes {
		c.Describe(d, false)
	}
	if !c.Busy() || ctx.Err() == nil || len(c.frames) > maxQueuedBytes+2*wire.MaxInitBytes {
		t.Errorf("with %d bytes queued, its connection has the error %v", len(c.frames), ctx.Err())
	}
}
