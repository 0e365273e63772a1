package moment

import (
	"cmp"
	"runtime"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/solver"
)

// radio is one with the viewers who have no other link.
type radio struct {
	status   *plan.Status
	dealer   *solver.Dealer
	stations []*solver.Station
	grants   []plan.Grant
}

// solve takes the steps of a slot: edges sum up their radios, the leader solves, and edges deal. Edges are servers of their own, so the time
// of each of their steps is that of the slowest, on one core.
func (m *Moment) solve() {
	edges, rest := m.onEdges()
	runtime.GC() // of the scenario's garbage, which no node has
	bySlowest := func(step func(*radio)) (slowest time.Duration) {
		for _, radios := range edges {
			began := time.Now()
			for _, r := range radios {
				step(r)
			}
			slowest = max(slowest, time.Since(began))
		}
		return slowest
	}
	leader := solver.New(m.scenario.Ladder)
	m.took = bySlowest(func(r *radio) { r.status.Demand = r.dealer.Demand(r.status, r.stations) })
	began := time.Now()
	m.plan = leader.Next(plan.ID{Epoch: 1}, rest, m.links, plan.Plan{})
	m.took += time.Since(began)
	m.took += bySlowest(func(r *radio) { r.grants = r.dealer.Deal(*m.plan.Levels.Of(r.status.Link), false, r.stations) })
	for _, r := range slices.Concat(edges...) {
		m.plan.Grants = append(m.plan.Grants, r.grants...)
	}
	slices.SortFunc(m.plan.Grants, func(a, b plan.Grant) int { return cmp.Compare(a.Viewer, b.Viewer) })
}

// onEdges deals the radios out to the edges in turn, and returns the reports that are the leader's.
func (m *Moment) onEdges() (edges [][]*radio, rest []plan.Report) {
	edges, byLink := make([][]*radio, max(1, m.scenario.Edges)), make([]*radio, len(m.links))
	for i := range m.links {
		if m.links[i].OnWiFi() {
			byLink[i] = &radio{status: &m.links[i], dealer: solver.NewDealer(m.scenario.Ladder)}
			edges[i%len(edges)] = append(edges[i%len(edges)], byLink[i])
		}
	}
	for _, r := range m.reports {
		if len(r.Paths) != 1 || r.Paths[0].State != plan.Up || byLink[r.Paths[0].Link] == nil {
			rest = append(rest, r)
			continue
		}
		s, on := solver.NewStation(r), byLink[r.Paths[0].Link]
		s.Path, on.stations = r.Paths[0], append(on.stations, &s)
	}
	return edges, rest
}
