package link

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	core "github.com/kestrel-fabric/kestrel/internal/core/link"
	"github.com/kestrel-fabric/kestrel/internal/core/link/meter"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// slowConn takes time over every call, so that events come while a round is under way.
type slowConn struct {
	t     *testing.T
	video int
}

func (c *slowConn) send(send core.Send) {
	time.Sleep(100 * time.Microsecond)
	for _, m := range send.Messages {
		if chunk, ok := m.(*proto.Chunk); ok {
			if chunk.Offset != c.video {
				c.t.Errorf("bytes from %d came after %d", chunk.Offset, c.video)
			}
			c.video += len(chunk.Bytes)
		}
	}
}

func (*slowConn) poll() (meter.Reading, error) {
	time.Sleep(100 * time.Microsecond)
	return meter.Reading{}, nil
}

func (*slowConn) close() {}

// coldCache has to fetch every segment, and notes which fetches were stray.
type coldCache struct {
	oneSegment
	mu     sync.Mutex
	strays []plan.Rung
}

func (*coldCache) Use(media.Ref, bool) *media.Whole { return nil }

func (c *coldCache) Get(ctx context.Context, ref media.Ref, stray bool) (*media.Whole, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if stray {
		c.strays = append(c.strays, ref.Rung)
	}
	return c.oneSegment.Get(ctx, ref, stray)
}

func TestManyReadersAtOnceEachGetTheirBytesInOrder(t *testing.T) {
	n := benchNode(t)
	synctest.Test(t, func(t *testing.T) {
		cache := &coldCache{}
		l := newLink(n, cache)
		go l.run(t.Context())
		_ = l.Control(&proto.Fence{Epoch: 1})
		_ = l.Control(&proto.Part{ID: plan.ID{Epoch: 1, Slot: 1}})
		conns := make([]slowConn, 20)
		for i := range conns {
			conns[i].t = t
			go func() {
				var p *core.Path
				time.Sleep(time.Duration(i) * 3 * time.Millisecond)
				l.tell(func(now time.Duration) { p = l.core.Open(now, plan.ViewerID(i), 0, &conns[i]) })
				request := &proto.Request{Rung: plan.Rung(i / 19), Pieces: 1<<32 - 1} // the last is above its grant
				l.tell(func(now time.Duration) { _ = l.core.Receive(now, p, &proto.Watch{Feed: "main"}, request) })
			}()
		}
		time.Sleep(1900 * time.Millisecond) // the wire needs 1.7 s
		synctest.Wait()
		l.tell(func(time.Duration) { l.core.CloseAll() })
		for i := range conns {
			if conns[i].video != 200_000 {
				t.Errorf("phone %d has %d bytes", i, conns[i].video)
			}
		}
		if !slices.Equal(cache.strays, []plan.Rung{1}) {
			t.Errorf("the stray fetches were of rungs %v", cache.strays)
		}
		l.tell(func(now time.Duration) { l.core.Open(now, 99, 0, &slowConn{}) })
		if time.Sleep(time.Second); l.state().Paths != 0 {
			t.Error("a path opened after all were closed")
		}
	})
}
