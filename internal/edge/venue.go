package edge

import (
	"cmp"
	"net/http"
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/discovery"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

func venueFor(asker *http.Request) discovery.Venue { return socketOf(asker).link.Venue() }

// Venue is what a phone on this link is told.
func (l *link) Venue() discovery.Venue {
	var senders plan.Senders
	if orders := l.orders.Load(); orders != nil {
		senders = orders.Senders
	}
	told := describe(l.node.Venue(), l.id, senders)
	told.Edge, told.ManifestKeys = l.edge.id, l.node.Keys.ManifestKeys()
	return told
}

func describe(v *venue.Venue, asker plan.LinkID, senders plan.Senders) discovery.Venue {
	told := discovery.Venue{
		Name: v.Name, Background: v.Brand.Background, Accent: v.Brand.Accent, Logo: v.Brand.Logo != "",
		Link: asker, Links: []discovery.Link{}, Edges: []discovery.Edge{},
	}
	for _, l := range v.Links {
		if !l.Shared() {
			told.Links = append(told.Links, discovery.Link{ID: l.ID, Name: l.Name, URL: "https://" + l.Public})
		}
	}
	for _, e := range v.Edges {
		told.Edges = append(told.Edges, discovery.Edge{ID: e.ID, Name: e.Name, URL: "https://" + e.Public})
	}
	if sender, named := senders.Of(asker); named {
		merit := func(e discovery.Edge) int { return slices.Index([]plan.EdgeID{sender.Backup, sender.Edge}, e.ID) }
		slices.SortStableFunc(told.Edges, func(a, b discovery.Edge) int { return cmp.Compare(merit(b), merit(a)) })
	}
	return told
}
