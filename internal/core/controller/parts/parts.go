// Package parts divides a plan into the part that each edge is sent.
package parts

import (
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/core/topology"
)

// Parts is a divided plan. It does not change, so each edge's part can be gathered when its connection is ready for it.
type Parts struct {
	plan.Plan
	Estimates map[plan.LinkID]proto.Estimates // the caller adds any
	links     map[plan.EdgeID][]plan.LinkID   // that each sends on
	places    [][]int32                       // by link: the positions of its grants
}

// Divide gives a viewer's grant to every link among its paths, share or no share, so that any one of them can tell it.
// Both the plan and the reports that it was made from are sorted by viewer.
func Divide(p plan.Plan, reports []plan.Report) Parts {
	var places [][]int32
	for i, g := range p.Grants {
		for len(reports) > 0 && reports[0].Viewer < g.Viewer {
			reports = reports[1:]
		}
		if len(reports) == 0 {
			break
		}
		for _, path := range reports[0].Paths {
			if g.Waiting && (path.State == plan.Down || path.State == plan.Elsewhere) { // a link turns newcomers away while it has viewers who wait
				continue
			}
			if missing := int(path.Link) + 1 - len(places); missing > 0 {
				places = append(places, make([][]int32, missing)...)
			}
			if mine := places[path.Link]; len(mine) == 0 || mine[len(mine)-1] != int32(i) { // a phone may list a link twice
				places[path.Link] = append(mine, int32(i))
			}
		}
	}
	links := map[plan.EdgeID][]plan.LinkID{}
	for _, s := range p.Senders {
		links[s.Edge] = append(links[s.Edge], s.Link)
	}
	return Parts{Plan: p, links: links, places: places}
}

// Orders is an edge's part, as far as the plan has it. It uses the memory of spent orders again.
func (ps Parts) Orders(edge plan.EdgeID, venue *topology.Topology, spent *proto.Orders) *proto.Orders {
	orders, links := &proto.Orders{ID: ps.ID}, ps.links[edge]
	if own := venue.Link(plan.LinkID(edge)); !own.Shared && len(venue.SharedBy(edge)) == 0 {
		links = []plan.LinkID{own.ID}
	}
	for _, link := range links {
		sender, _ := ps.Senders.Of(link)
		table := proto.Table{Link: link, Withheld: sender.Pending, Estimates: ps.Estimates[link]}
		if !sender.Pending {
			table.Grants = ps.Append(spent.Table(link).Grants[:0], link)
		}
		orders.Tables = append(orders.Tables, table)
	}
	for _, link := range venue.SharedBy(edge) {
		sender, _ := ps.Senders.Of(link)
		orders.Senders = append(orders.Senders, sender)
	}
	return orders
}

// Append adds a link's part to some grants.
func (ps Parts) Append(grants []plan.Grant, link plan.LinkID) []plan.Grant {
	if int(link) < len(ps.places) {
		grants = slices.Grow(grants, len(ps.places[link]))
		for _, i := range ps.places[link] {
			grants = append(grants, ps.Grants[i])
		}
	}
	return grants
}
