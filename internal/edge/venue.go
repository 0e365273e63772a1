package edge

import (
	"cmp"
	"net/http"
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/core/topology"
	"github.com/kestrel-fabric/kestrel/internal/discovery"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

func venueFor(asker *http.Request) discovery.Venue { return socketOf(asker).link.Venue() }

// Venue is what a phone on this link is told.
func (l *link) Venue() discovery.Venue {
	orders := cmp.Or(l.orders.Load(), &proto.Orders{})
	told := describe(l.node.Venue(), l.node.Topology(), l.id, l.edge.id, orders.Senders)
	told.ManifestKeys, told.Near = l.node.Keys.ManifestKeys(), orders.Table(l.id).Neighbours
	for i, e := range told.Edges {
		told.Edges[i].Signature = l.node.Keys.EdgeSignature(e.ID)
	}
	return told
}

func describe(v *venue.Venue, network *topology.Topology, asker plan.LinkID, self plan.EdgeID, senders plan.Senders) discovery.Venue {
	told := discovery.Venue{
		Name: v.Name, Background: v.Brand.Background, Accent: v.Brand.Accent, Logo: v.Brand.Logo != "", FrameRate: v.FrameRate,
		Link: asker, Edge: self, Links: []discovery.Link{}, Edges: []discovery.Edge{},
	}
	for _, l := range v.Links {
		if !l.Shared() {
			told.Links = append(told.Links, discovery.Link{ID: l.ID, Name: l.Name, URL: "https://" + l.Public})
		}
	}
	edges, ids := map[plan.EdgeID]venue.Edge{}, make([]plan.EdgeID, len(v.Edges))
	for i, e := range v.Edges {
		edges[e.ID], ids[i] = e, e.ID
	}
	for _, id := range network.Alternate(ids) {
		e := edges[id]
		told.Edges = append(told.Edges, discovery.Edge{ID: e.ID, Name: e.Name, URL: e.URL()})
		if e.ID == self {
			told.Links = []discovery.Link{{ID: asker, Name: v.LinkName(network.Whole(asker)), URL: e.URL(), Shared: true}}
		}
	}
	if sender, named := senders.Of(asker); named {
		merit := func(e discovery.Edge) int { return slices.Index([]plan.EdgeID{sender.Backup, sender.Edge}, e.ID) }
		slices.SortStableFunc(told.Edges, func(a, b discovery.Edge) int { return cmp.Compare(merit(b), merit(a)) })
	}
	return told
}
