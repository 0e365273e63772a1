package cache

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	core "github.com/kestrel-fabric/kestrel/internal/core/relay"
	"github.com/kestrel-fabric/kestrel/internal/net/relay"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

type target struct {
	role          trust.Role
	name, address string
}

// source is a node that this link fetches from.
type source struct {
	target
	stop context.CancelFunc
	peer *relay.Peer

	// These are guarded by the cache's lock.
	place core.Source // it has none any more unless Cache.sources agrees
	conn  *relay.Conn // nil while there is none
	// owed has the index of the next part that conn will bring, of each segment that it has been asked for.
	owed map[media.Ref]int
	// listed says that it is an origin which has told of all that it holds, on its present connection.
	listed bool
}

// ask subscribes to a segment. A source that is only slow may be asked again, and must not then send everything twice.
func (s *source) ask(r core.Request) {
	if next, owes := s.owed[r.Ref]; !owes || next > r.From {
		s.owed[r.Ref] = r.From
		s.conn.Send(&proto.Fetch{Ref: r.Ref, From: r.From, Orphan: r.Orphan})
	}
}

func (s *source) cancel(ref media.Ref) {
	if _, owes := s.owed[ref]; owes && s.conn != nil {
		delete(s.owed, ref)
		s.conn.Send(&proto.Cancel{Ref: ref})
	}
}

func (s *source) brought(h *media.Header) {
	if _, owes := s.owed[h.Ref]; owes && !h.Last() {
		s.owed[h.Ref] = h.Index + 1
	} else {
		delete(s.owed, h.Ref)
	}
}

// connect finds this link's place in a venue, and keeps the connections that it still needs. It needs the lock.
func (c *Cache) connect(ctx context.Context, now time.Duration, v *venue.Venue) {
	tree := v.TreeOf(c.node.Name)
	config := core.Config{Links: 1, Origins: len(v.Origins), Ladder: v.Ladder, MaxBytes: v.CacheBytes(c.node.Topology().Carried(c.node.Keys.Identity().Edge))}
	if place := slices.IndexFunc(tree, func(l venue.Edge) bool { return l.Name == c.node.Name }); place >= 0 {
		config.Place, config.Links = place, len(tree)
	}
	for _, o := range v.Origins {
		config.Names = append(config.Names, o.Name)
	}
	c.core.Configure(now, config)
	if !slices.EqualFunc(tree, c.tree, func(a, b venue.Edge) bool { return a.Name == b.Name }) {
		for place, child := range c.children { // its place may now be another's, so it has to dial and ask again
			child.Close()
			c.core.Gone(place)
		}
		clear(c.children)
	}
	c.tree = tree

	unused := map[target]*source{}
	for _, s := range c.sources {
		unused[s.target] = s
	}
	c.venue, c.sources = v, map[core.Source]*source{}
	for _, place := range c.core.Sources() {
		var t target
		if place.Origin {
			t = target{trust.Origin, v.Origins[place.Place].Name, v.Origins[place.Place].Address}
		} else {
			t = target{trust.Link, tree[place.Place].Name, tree[place.Place].Address}
		}
		s := unused[t]
		if delete(unused, t); s == nil {
			s = c.dial(ctx, t)
		}
		s.place, c.sources[place] = place, s
	}
	for _, s := range unused {
		s.stop()
	}
}

// origins lists the connections to origins. It needs the lock.
func (c *Cache) origins() (all []*relay.Conn) {
	for place, s := range c.sources {
		if place.Origin && s.conn != nil {
			all = append(all, s.conn)
		}
	}
	return all
}

func (c *Cache) dial(ctx context.Context, t target) *source {
	ctx, stop := context.WithCancel(ctx)
	s := &source{target: t, stop: stop}
	s.peer = &relay.Peer{
		Name: t.name, Address: t.address, TLS: c.node.Keys.ClientTLS(t.role), Ladder: c.server.Ladder,
		Connected: func(conn *relay.Conn) func(proto.Message) error { return c.connected(s, conn) },
		Lost: func() {
			c.updateFor(s, func(now time.Duration) {
				if s.conn != nil {
					s.conn, s.listed = nil, false
					c.core.Lost(now, s.place)
					if s.place.Origin {
						c.core.Disconnected(s.name)
					}
				}
			})
		},
	}
	if t.role == trust.Origin {
		s.peer.Carriers = c.carriers
	}
	c.work.Go(func() { s.peer.Run(ctx) })
	return s
}

// carriers are the other edges. There are none while this one hears no origin at all: its links are then moved, which serves fans better.
func (c *Cache) carriers() (all []relay.Carrier) {
	if c.Deaf() {
		return nil
	}
	config := c.node.Keys.ClientTLS(trust.Link)
	for _, e := range c.node.Venue().Relays() {
		if e.Name != c.node.Name {
			all = append(all, relay.Carrier{Address: e.Address, TLS: config})
		}
	}
	return all
}

// addressOf is that of an origin.
func (c *Cache) addressOf(name string) (string, bool) {
	origin, listed := c.node.Venue().Origin(name)
	return origin.Address, listed
}

// Mismatch is nil unless the link has no origin, and one refuses it for its ladder.
func (c *Cache) Mismatch() (err error) {
	defer c.lock()()
	for place, s := range c.sources {
		if place.Origin && len(c.origins()) == 0 {
			err = cmp.Or(err, s.peer.Mismatch())
		}
	}
	return err
}

// Unsure tells whether a name that the link does not know may be that of a feed all the same, since some origin has yet to tell what it holds,
// or is not heard now.
func (c *Cache) Unsure(name string) bool {
	return c.Partial() && !c.HeardOf(media.ParseID(name))
}

// HeardOf implements link.Store.
func (c *Cache) HeardOf(name media.ID) bool {
	defer c.lock()()
	return c.core.HeardOf(name)
}

// Partial tells whether the link is Unsure of any name.
func (c *Cache) Partial() bool {
	defer c.lock()()
	unheard := len(c.sources) == 0 || !c.knowsWithdrawals
	for place, s := range c.sources {
		unheard = unheard || place.Origin && (!s.listed || !c.core.Hears(time.Since(c.started), place))
	}
	return unheard
}

// updateFor is update, unless the source has left the venue.
func (c *Cache) updateFor(s *source, f func(now time.Duration)) {
	c.update(func(now time.Duration) {
		if c.sources[s.place] == s {
			f(now)
		}
	})
}

var errAltered = errors.New("it sent a part that no origin has signed")

// open checks a header's signature only if no origin has told its fingerprint.
func (c *Cache) open(signed []byte) (*media.Header, error) {
	keys := c.node.Keys.ManifestKeys()
	c.mu.Lock()
	h := cmp.Or(c.live.Open(signed, keys), c.replays.Open(signed, keys))
	c.mu.Unlock()
	if h != nil {
		return h, nil
	}
	return media.OpenHeader(signed, keys)
}

func (c *Cache) connected(s *source, conn *relay.Conn) (hear func(proto.Message) error) {
	c.update(func(time.Duration) { s.conn, s.owed = conn, map[media.Ref]int{} }) // first, so that no withdrawal falls between the list and the connection
	var news *relay.News
	if s.role == trust.Origin {
		for _, camera := range c.numbered() { // first, since the origin takes video again within half a second
			conn.Send(camera)
		}
		for _, d := range c.Withdrawals() {
			conn.Send(&proto.Recall{Withdrawn: d})
		}
		for _, statement := range c.rivals() {
			conn.Send(&proto.Rival{Statement: statement})
		}
		conn.Send(&proto.Latest{Statement: c.Latest()})
		if event := c.event.Load(); event != nil { // the origins may have been restored from before it
			conn.Send(event)
		}
		news = conn.Subscribe(&subscription{cache: c, source: s, fits: map[media.ID]bool{}})
	}
	fetched := c.fetched.WithLabelValues(string(s.role))
	return func(m proto.Message) error {
		if news != nil {
			c.updateFor(s, func(now time.Duration) { c.core.Pulsed(now, s.place) })
		}
		switch m := m.(type) {
		case *proto.Supplied:
			h, err := c.open(m.Signed)
			if err != nil || !h.Matches([][]byte{m.Video}) {
				return errAltered
			}
			fetched.Add(float64(len(m.Video)))
			c.updateFor(s, func(now time.Duration) {
				s.brought(h)
				c.core.Keep(now, s.place, &media.Part{Header: *h, Signed: m.Signed, Video: m.Video})
			})
		case *proto.Attestation:
			if s.role == trust.Origin {
				c.updateFor(s, func(time.Duration) { c.core.Attested(m) })
			}
		case *proto.EventStarted:
			if s.role == trust.Origin {
				c.updateFor(s, func(time.Duration) { c.startEvent(m) })
				c.changed("")
			}
		case *proto.Working:
			c.updateFor(s, func(time.Duration) { c.core.Answered(s.place) })
		case *proto.Missing:
			c.updateFor(s, func(now time.Duration) {
				delete(s.owed, m.Ref)
				c.core.Refused(now, s.place, m.Ref)
			})
		default:
			if news != nil {
				news.Hear(m)
			}
		}
		return nil
	}
}
