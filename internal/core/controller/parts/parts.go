// Package parts divides a plan into the part that each edge is sent.
//
// Few grants change in a slot, and an edge is sent only those. Who is on which link is known before the solve, so that is worked out
// beside it. What is left for afterwards is one pass to mark the grants that differ, and no other is then read again.
package parts

import (
	"maps"
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/core/topology"
)

// Seats has the viewers of each link, in order.
type Seats [][]seat

type seat struct {
	viewer plan.ViewerID
	report int32
	// away says that the path is down, or at another edge.
	away bool
}

// Seat puts a viewer on every link among its paths, share or no share, so that any one of them can tell it its grant. The reports are sorted by viewer.
func Seat(reports []plan.Report) Seats {
	var counts []int
	all := 0
	for i := range reports {
		for _, path := range reports[i].Paths {
			if missing := int(path.Link) + 1 - len(counts); missing > 0 {
				counts = append(counts, make([]int, missing)...)
			}
			counts[path.Link]++
			all++
		}
	}
	seats, memory := make(Seats, len(counts)), make([]seat, all)
	for link, count := range counts {
		seats[link], memory = memory[:0:count], memory[count:]
	}
	for i := range reports {
		for _, path := range reports[i].Paths {
			mine, away := seats[path.Link], path.State == plan.Down || path.State == plan.Elsewhere
			if last := len(mine) - 1; last >= 0 && mine[last].report == int32(i) { // a phone may list a link twice
				mine[last].away = mine[last].away && away
			} else {
				seats[path.Link] = append(mine, seat{reports[i].Viewer, int32(i), away})
			}
		}
	}
	return seats
}

func (s Seats) of(link plan.LinkID) []seat {
	if int(link) < len(s) {
		return s[link]
	}
	return nil
}

// Parts is a divided plan. It does not change, so each edge's part can be gathered when its connection is ready for it.
type Parts struct {
	plan.Plan
	// The caller adds these.
	Estimates map[plan.LinkID]proto.Estimates
	CensusGap int

	links map[plan.EdgeID][]plan.LinkID // that each sends on
	seats Seats
	marks []mark // by grant
	base  plan.ID
}

type mark struct{ waiting, changed bool }

// Divide is given a plan with a grant for each of the reports that were seated, and the plan before it.
func Divide(p plan.Plan, seats Seats, base plan.Plan) Parts {
	marks, old := make([]mark, len(p.Grants)), base.Grants
	for i := range p.Grants {
		g := &p.Grants[i]
		for len(old) > 0 && old[0].Viewer < g.Viewer {
			old = old[1:]
		}
		marks[i] = mark{g.Waiting, len(old) == 0 || !old[0].Equal(*g)}
	}
	links := map[plan.EdgeID][]plan.LinkID{}
	for _, s := range p.Senders {
		links[s.Edge] = append(links[s.Edge], s.Link)
	}
	return Parts{Plan: p, links: links, seats: seats, marks: marks, base: base.ID}
}

// tells is false where a link would turn newcomers away for a viewer who waits, and is not even there.
func (ps Parts) tells(s seat) bool { return !s.away || !ps.marks[s.report].waiting }

// Told is what an edge has been sent on one connection. The zero Told is nothing.
type Told struct {
	parts   Parts
	senders plan.Senders
	granted []plan.LinkID // sorted
}

// Orders is an edge's whole part, as far as the plan has it.
func (ps Parts) Orders(edge plan.EdgeID, venue *topology.Topology) *proto.Orders {
	return &ps.Change(edge, venue, &Told{}).Orders
}

// Change is what an edge lacks of its part. It is then taken to have been told.
func (ps Parts) Change(edge plan.EdgeID, venue *topology.Topology, told *Told) *proto.Change {
	change, links := &proto.Change{Orders: proto.Orders{ID: ps.ID, CensusGap: ps.CensusGap}, Since: told.parts.ID}, ps.links[edge]
	if own := venue.Link(plan.LinkID(edge)); !own.Shared && len(venue.SharedBy(edge)) == 0 {
		links = []plan.LinkID{own.ID}
	}
	next := Told{parts: ps}
	for _, link := range links {
		sender, _ := ps.Senders.Of(link)
		var had, has []seat
		if _, granted := slices.BinarySearch(told.granted, link); granted {
			had = told.parts.seats.of(link)
		}
		if !sender.Pending {
			has, next.granted = ps.seats.of(link), append(next.granted, link)
		}
		grants, gone := ps.differences(has, told.parts, had)
		change.Tables = append(change.Tables, proto.Table{Link: link, Withheld: sender.Pending, Estimates: ps.Estimates[link], Grants: grants, Level: ps.Levels.Of(link)})
		change.Gone = append(change.Gone, gone)
	}
	if next.senders = ps.Senders; len(venue.SharedBy(edge)) < len(ps.Senders) {
		next.senders = nil
		for _, link := range venue.SharedBy(edge) {
			sender, _ := ps.Senders.Of(link)
			next.senders = append(next.senders, sender)
		}
	}
	for _, link := range slices.Sorted(maps.Keys(ps.Estimates)) {
		if kbps := ps.Estimates[link].Loans[edge]; kbps > 0 {
			change.Loans = append(change.Loans, plan.Share{Link: link, Kbps: kbps})
		}
		for _, viewer := range ps.Estimates[link].Seated[edge] {
			if g, _ := ps.Grant(viewer); g.Waiting && len(change.Unplaced) < proto.MaxViewersPerLink {
				change.Unplaced = append(change.Unplaced, viewer)
			}
		}
	}
	if _, listed := slices.BinarySearch(venue.Edges(), edge); !listed { // only it knows whether it is a link's own edge, or shared the others
		change.Dismissed, next.senders = true, ps.Senders
	}
	slices.Sort(change.Unplaced)
	change.Senders, change.SameLinks = next.senders.Since(told.senders)
	*told = next
	return change
}

// Dismissal is in place of Change for a process that has the number of an edge which another process is. It sends that edge's phones to the backups.
func (ps Parts) Dismissal(edge plan.EdgeID, told *Told) *proto.Change {
	change := &proto.Change{Orders: proto.Orders{ID: ps.ID, Dismissed: true}, Since: told.parts.ID}
	for _, s := range ps.Senders {
		if s.Edge == edge {
			s = plan.Sender{Link: s.Link, Edge: s.Backup, Backup: s.Backup}
		}
		if s.Edge != edge {
			change.Senders = append(change.Senders, s)
		}
	}
	*told = Told{parts: ps, senders: change.Senders}
	return change
}

// differences compares one link's seats with those that it had in an earlier plan. If that is not the base, any grant may differ.
func (ps Parts) differences(has []seat, earlier Parts, had []seat) (grants []plan.Grant, gone []plan.ViewerID) {
	leave := func() {
		if earlier.tells(had[0]) {
			gone = append(gone, had[0].viewer)
		}
		had = had[1:]
	}
	for _, s := range has {
		if !ps.tells(s) {
			continue
		}
		for len(had) > 0 && had[0].viewer < s.viewer {
			leave()
		}
		held := false
		if len(had) > 0 && had[0].viewer == s.viewer {
			held, had = earlier.tells(had[0]), had[1:]
		}
		if !held || earlier.ID != ps.base || ps.marks[s.report].changed {
			grants = append(grants, ps.Grants[s.report])
		}
	}
	for len(had) > 0 {
		leave()
	}
	return grants, gone
}
