package origin

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/kestrel-fabric/kestrel/internal/core/catalog"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	core "github.com/kestrel-fabric/kestrel/internal/core/relay"
	"github.com/kestrel-fabric/kestrel/internal/net/relay"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

// maxOpen bounds the fetches of one link that wait for a camera and, separately, those that wait for the disk.
const maxOpen = 1024

// client is a link, or another origin, that is connected to this one.
type client struct {
	conn    *relay.Conn
	route   func(*proto.Fetch) core.Route
	waiting []proto.Fetch // for parts that are yet to be filmed; guarded by the origin's lock
}

// subscriber is a connection that is told of events with their proofs.
type subscriber struct {
	*relay.Conn
	origin *origin
}

func (s subscriber) StartEvent(e media.Event) {
	s.Send(&proto.EventStarted{Event: e, Proof: e.Prove(s.origin.node.Keys.ManifestKey())})
}

// accept serves one connection.
func (o *origin) accept(ctx context.Context, conn *relay.Conn) (hear func(proto.Message), ended func()) {
	c := &client{conn: conn, route: o.routesOf(conn.Peer)}
	o.look(func(time.Time) { o.clients = append(o.clients, c) })
	ctx, stop := context.WithCancel(ctx)
	var reads sync.WaitGroup
	reading := make(chan struct{}, maxOpen)
	var subscribe sync.Once // since it has all that is held listed, under the lock
	challenges := rate.NewLimiter(rate.Every(proto.ChallengeEvery), catalog.ChallengeBurst)
	hear = func(m proto.Message) {
		o.contacts.hear(conn.Peer.Name)
		switch m := m.(type) {
		case *proto.Subscribe:
			subscribe.Do(func() {
				o.look(func(time.Time) { o.catalog.Subscribe(subscriber{conn, o}, conn.Peer.Role == trust.Link) })
			})
		case *proto.Cancel:
			o.look(func(time.Time) { c.forget(m.Ref) })
		case *proto.Recall:
			o.recall(m.Withdrawn)
		case *proto.EventStarted:
			if m.Proven(o.node.Keys.ManifestKeys(), m.Proof) {
				o.update(func(time.Time) { o.catalog.StartEvent(m.Event) })
			}
		case *proto.Numbered:
			o.numbered(m)
		case *proto.Rival:
			o.rival(m.Statement)
		case *proto.Latest:
			o.shown(m.Statement)
		case *proto.Challenge:
			if challenges.Allow() {
				o.challenged(conn, *m, nil)
			}
		case *proto.Inquiry:
			if challenges.Allow() {
				o.challenged(conn, m.Challenge, m.Replays)
			}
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
			o.catalog.Unsubscribe(subscriber{conn, o})
			o.clients = slices.DeleteFunc(o.clients, func(other *client) bool { return other == c })
		})
	}
}

// fetch answers as much of a fetch as is in memory, and says where the segment is.
func (o *origin) fetch(c *client, f proto.Fetch) (where catalog.Whereabouts) {
	o.look(func(now time.Time) {
		c.forget(f.Ref)
		o.catalog.Asked(now, f.Ref)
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
	if o.catalog.Withholds(f.Ref.ID()) {
		return catalog.Nowhere
	}
	segment, where := o.catalog.Find(now, f.Ref)
	if segment != nil {
		c.supply(f, segment.Parts)
	}
	return where
}

// forget ends the wait for a segment. It needs the lock.
func (c *client) forget(ref media.Ref) {
	c.waiting = slices.DeleteFunc(c.waiting, func(f proto.Fetch) bool { return f.Ref == ref })
}

func (c *client) supply(f *proto.Fetch, parts []*media.Part) {
	for ; f.From < len(parts); f.From++ {
		c.conn.SupplyBy(c.route(f), parts[f.From])
	}
}

// routesOf goes by the origin's own venue file, so no link can claim a place at the top of the tree. One that is listed with no
// address stays out of the tree, and has no other source.
func (o *origin) routesOf(peer trust.Identity) func(*proto.Fetch) core.Route {
	var mu sync.Mutex // guards the rest
	var known *venue.Venue
	var listed bool
	var place, links int
	return func(f *proto.Fetch) core.Route {
		mu.Lock()
		defer mu.Unlock()
		if v := o.node.Venue(); v != known {
			tree := v.TreeOf(peer.Name)
			_, listed = v.Edge(peer.Name)
			known, place, links = v, slices.IndexFunc(tree, func(l venue.Edge) bool { return l.Name == peer.Name }), len(tree)
		}
		switch {
		case !listed:
			return core.Detour
		case place < 0:
			return core.Tree
		}
		return core.RouteOf(place, links, f.Ref, f.Orphan)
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

// shown takes a link's word for the origins' time, if an origin has signed it.
func (o *origin) shown(signed []byte) {
	s, behind := media.ReadStatement(signed), false
	if o.look(func(now time.Time) { behind = o.catalog.Behind(now, s) }); !behind {
		return
	}
	if _, err := media.OpenHeader(signed, o.node.Keys.ManifestKeys()); err == nil {
		o.look(func(now time.Time) { o.catalog.Shown(now, s) })
	}
}

// rival takes a link's word for a replay, if an origin has signed it.
func (o *origin) rival(signed []byte) {
	s := media.ReadStatement(signed)
	if _, err := media.OpenHeader(signed, o.node.Keys.ManifestKeys()); err == nil && s != nil {
		o.look(func(time.Time) { o.catalog.Rival(s) })
	}
}

// recall takes a link's word for a withdrawal, if an origin has signed it.
func (o *origin) recall(d media.Description) {
	var known bool
	if o.look(func(time.Time) { known = o.catalog.Withdrawn(d.ID()) }); !known && d.Proven(o.node.Keys.ManifestKeys()) {
		o.update(func(now time.Time) { o.catalog.Recall(now, d) })
	}
}
