package origin

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/catalog"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/relay"
	"github.com/kestrel-fabric/kestrel/internal/trust"
)

// maxOpen bounds the fetches of one link that wait for a camera and, separately, those that wait for the disk.
const maxOpen = 1024

// client is a link, or another origin, that is connected to this one.
type client struct {
	conn    *relay.Conn
	waiting []proto.Fetch // for parts that are yet to be filmed; guarded by the origin's lock
}

// accept serves one connection.
func (o *origin) accept(ctx context.Context, conn *relay.Conn) (hear func(proto.Message), ended func()) {
	c := &client{conn: conn}
	o.look(func(time.Time) { o.clients = append(o.clients, c) })
	ctx, stop := context.WithCancel(ctx)
	var reads sync.WaitGroup
	reading := make(chan struct{}, maxOpen)
	hear = func(m proto.Message) {
		switch m := m.(type) {
		case *proto.Subscribe:
			o.look(func(time.Time) {
				o.catalog.Unsubscribe(conn)
				o.catalog.Subscribe(conn, conn.Peer.Role == trust.Link)
			})
		case *proto.Recall:
			o.recall(m.Withdrawn)
		case *proto.Fetch:
			if o.fetch(c, *m) != catalog.OnDisk {
				return
			}
			select {
			case reading <- struct{}{}:
			default: // to wait for a disk that may be hung would hold up this link's fetches of live video
				conn.Send(&proto.Missing{Ref: m.Ref})
				return
			}
			reads.Go(func() {
				defer func() { <-reading }()
				if segment, err := o.get(ctx, m.Ref); err == nil {
					c.supply(m, segment.Parts)
				} else {
					conn.Send(&proto.Missing{Ref: m.Ref})
				}
			})
		}
	}
	return hear, func() {
		stop()
		reads.Wait()
		o.look(func(time.Time) {
			o.catalog.Unsubscribe(conn)
			o.clients = slices.DeleteFunc(o.clients, func(other *client) bool { return other == c })
		})
	}
}

// fetch answers as much of a fetch as is in memory, and says where the segment is.
func (o *origin) fetch(c *client, f proto.Fetch) (where catalog.Whereabouts) {
	o.look(func(now time.Time) {
		c.waiting = slices.DeleteFunc(c.waiting, func(earlier proto.Fetch) bool { return earlier.Ref == f.Ref })
		switch where = o.answerFetch(now, c, &f); {
		case where == catalog.Coming && len(c.waiting) < maxOpen:
			c.waiting = append(c.waiting, f)
		case where == catalog.Coming || where == catalog.Nowhere:
			c.conn.Send(&proto.Missing{Ref: f.Ref})
		}
	})
	return where
}

// answerFetch sends the parts that are in memory. It needs the lock.
func (o *origin) answerFetch(now time.Time, c *client, f *proto.Fetch) catalog.Whereabouts {
	segment, where := o.catalog.Find(now, f.Ref)
	if segment != nil {
		c.supply(f, segment.Parts)
	}
	return where
}

func (c *client) supply(f *proto.Fetch, parts []*media.Part) {
	for ; f.From < len(parts); f.From++ {
		c.conn.Supply(parts[f.From])
	}
}

// supplyWaiting sends the parts that links have waited for, and tells them of those that will not come. It needs the lock.
func (o *origin) supplyWaiting(now time.Time) {
	for _, c := range o.clients {
		still := c.waiting[:0]
		for _, f := range c.waiting {
			if where := o.answerFetch(now, c, &f); where == catalog.Coming {
				still = append(still, f)
			} else if where != catalog.InMemory {
				c.conn.Send(&proto.Missing{Ref: f.Ref})
			}
		}
		c.waiting = still
	}
}

// recall takes a link's word for a withdrawal, if an origin has signed it.
func (o *origin) recall(d media.Description) {
	var known bool
	if o.look(func(time.Time) { known = o.catalog.Withdrawn(d.ID()) }); !known && d.Proven(o.node.Keys.ManifestKeys()) {
		o.update(func(now time.Time) { o.catalog.Recall(now, d) })
	}
}
