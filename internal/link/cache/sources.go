package cache

import (
	"cmp"
	"context"
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/relay"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

// sources is the nodes that a link keeps connections to, so that a miss never waits for a handshake.
type sources struct {
	venue   *venue.Venue // that they were chosen from
	origins []*relay.Peer
	parents [stripes]*relay.Peer // nil where the stripe comes from the origins
	running map[target]connection
}

type target struct {
	role          trust.Role
	name, address string
}

type connection struct {
	peer *relay.Peer
	stop context.CancelFunc
}

// of lists whom to ask for a segment, in order. Origins stand in for a parent that fails.
func (s *sources) of(ref media.Ref) (peers []*relay.Peer) {
	stripe := stripeOf(ref)
	if s.parents[stripe] != nil {
		peers = append(peers, s.parents[stripe])
	}
	for i := range s.origins {
		peers = append(peers, s.origins[(stripe+i)%len(s.origins)])
	}
	return peers
}

func (s *sources) role(peer *relay.Peer) string {
	if slices.Contains(s.origins, peer) {
		return string(trust.Origin)
	}
	return string(trust.Link)
}

// connect finds this link's place in a venue, and keeps the connections that it still needs. It needs the lock.
func (c *Cache) connect(v *venue.Venue) {
	old := c.sources.running
	c.sources = sources{venue: v, running: map[target]connection{}}
	keep := func(t target) *relay.Peer {
		if _, ok := c.sources.running[t]; !ok {
			if c.sources.running[t], ok = old[t]; !ok {
				c.sources.running[t] = c.dial(t)
			}
			delete(old, t)
		}
		return c.sources.running[t].peer
	}
	for _, o := range v.Origins {
		c.sources.origins = append(c.sources.origins, keep(target{trust.Origin, o.Name, o.Address}))
	}
	// A link with no address for other links stays out of the tree.
	tree := slices.DeleteFunc(slices.Clone(v.Links), func(l venue.Link) bool { return l.Address == "" })
	slices.SortFunc(tree, func(a, b venue.Link) int { return cmp.Compare(a.ID, b.ID) })
	if place := slices.IndexFunc(tree, func(l venue.Link) bool { return l.Name == c.node.Name }); place >= 0 {
		for stripe := range stripes {
			if parent, ok := parentOf(place, len(tree), stripe); ok {
				c.sources.parents[stripe] = keep(target{trust.Link, tree[parent].Name, tree[parent].Address})
			}
		}
	}
	for _, unused := range old {
		unused.stop()
	}
}

func (c *Cache) dial(t target) connection {
	peer := &relay.Peer{Name: t.name, Address: t.address, TLS: c.node.Keys.ClientTLS(t.role), ManifestKeys: c.node.Keys.ManifestKeys}
	if t.role == trust.Origin {
		peer.Subscribe = func() (media.Subscriber, []media.Description) {
			return &subscription{cache: c, origin: t.name, fits: map[media.ID]bool{}}, c.withdrawals()
		}
	}
	ctx, stop := context.WithCancel(c.life)
	c.work.Go(func() { peer.Run(ctx) })
	return connection{peer, stop}
}
