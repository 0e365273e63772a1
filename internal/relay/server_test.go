package relay

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// These clients have no writer, as if the node at the far end never read.

func TestANodeThatDoesNotReadHoldsOnlySoManySegments(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		whole := &media.Whole{Bytes: make([]byte, 3<<20)}
		server := &Server{Get: func(context.Context, media.Ref) (*media.Whole, error) { return whole, nil }}
		c := &client{server: server, open: map[int]*answer{}}
		for id := range maxOpenFetches {
			_ = c.fetch(t.Context(), &proto.Fetch{ID: id})
		}
		synctest.Wait()
		if held := len(c.open) * len(whole.Bytes); held == 0 || held > maxOpenBytes+len(whole.Bytes) {
			t.Errorf("it holds %d bytes", held)
		}
	})
}

func TestANodeThatDoesNotReadItsNewsIsDropped(t *testing.T) {
	ctx, end := context.WithCancel(t.Context())
	c, d := &client{end: end}, media.Description{Renditions: []media.Rendition{{Init: make([]byte, proto.MaxInitBytes)}}}
	for range 2 * maxQueuedBytes / proto.MaxInitBytes {
		c.Describe(d, false)
	}
	if !c.Busy() || ctx.Err() == nil || len(c.frames) > maxQueuedBytes+2*proto.MaxInitBytes {
		t.Errorf("with %d bytes queued, its connection has the error %v", len(c.frames), ctx.Err())
	}
}
