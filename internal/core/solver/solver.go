// Package solver turns reports, link capacities and the last plan into the next plan. It is pure.
//
// # Fairness
//
// A viewer's fair rate is its rate at the point that maximises the sum of log(rate) under every link's capacity and
// every path's ceiling. Those limits form a polymatroid, so that point is also the max-min fair one, and it is
// reached by raising everyone together. A viewer's fair rung is the highest rung at or under its fair rate. The
// solver gives every viewer at least its fair rung. What is left over buys some viewers one rung more, the odd rung,
// which they hold in turns. Each grant also says how far its phone may go under it (floor.go).
//
// A viewer in slow motion is raised with the others, a rung at a time, but each rung costs it only the rate that it plays at.
//
// # Method
//
// Every solve builds the plan from nothing, one rung at a time (fill.go). Those who held a rung in the last plan go
// first and ask for the split that they had, so a venue in which nothing changed gets the same plan without a search.
// Nobody ever has to be evicted: a higher rung is only handed out from what the lower ones left. When a viewer's
// links are full, room is brought to them by moving other viewers along a route in the small graph of links
// (graph.go). The plan is feasible after every step, so a late solve can simply stop searching.
//
// All of that holds for a plan from cold, and for any plan of up to 25,000 viewers. The later
// plans of a larger venue are made in sectors, side by side, and are as fair only up to their borders (sectors.go).
//
// Viewers on the Wi-Fi are planned apart, by airtime (wifi.go), and most of them only as sums (level.go). A drained link is only for those who would otherwise have no place, or take another's (drains.go).
package solver

import (
	"math"
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/parallel"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// Solver makes one plan after another. It is not safe for concurrent use.
//
// Between plans it remembers only what damps them, so a new Solver can go on from any last plan.
type Solver struct {
	// Late, if set, is asked now and then during a solve, perhaps by several goroutines. Once it says yes, viewers
	// only get the room that their own links have. The plan is still feasible, and the next solve makes up for what it
	// lacks in fairness.
	Late func() bool

	ladder     plan.Ladder
	rate       rates
	sectorSize int
	history    history
	lie        lie
	wifi       wifi

	// The rest is one solve's, and is kept only to save allocations.
	links     []link         // those that have capacity
	index     [1 << 16]int32 // by LinkID: 1 + the index into links, or 0
	homes     []plan.LinkID  // by report
	places    []int32        // by report: the index into viewers
	viewers   []viewer       // sector after sector
	hopes     []rung         // likewise
	standings []standing     // likewise
	lodgers   []bool         // likewise
	sectors   []sector
}

// New returns a solver for a ladder of 1 to plan.MaxRungs rising, positive bitrates.
func New(ladder plan.Ladder) *Solver {
	s := &Solver{ladder: ladder, rate: ratesOf(ladder), sectorSize: sectorSize}
	s.history.absent, s.history.handovers = map[plan.ViewerID]absence{}, map[plan.LinkID]uint64{}
	return s
}

func ratesOf(ladder plan.Ladder) (all rates) {
	for speed := range all {
		for r, rate := range ladder {
			all[speed][r] = kbps(plan.Speed(speed).Of(min(rate, math.MaxInt32)))
		}
	}
	return all
}

// Next makes the plan that follows last, which is the zero Plan for a solve from cold.
//
// The reports are sorted by viewer, one for each viewer that is watching and is in no link's Demand. A link that is not among
// links has no capacity. Next neither keeps nor changes its arguments, and the plan shares no memory with them.
func (s *Solver) Next(id plan.ID, reports []plan.Report, links []plan.Status, last plan.Plan) plan.Plan {
	if !slices.ContainsFunc(links, plan.Status.OnWiFi) {
		return s.overWires(id, reports, nil, links, last)
	}
	grants, levels, others := s.overWiFi(reports, links, last.Grants)
	var wires []plan.Status
	for i := range links {
		if !links[i].OnWiFi() {
			wires = append(wires, links[i])
		}
	}
	rest := make([]plan.Report, len(others))
	var lodgers []int
	for i, place := range others {
		if rest[i] = reports[place]; grants[place].Split != nil {
			lodgers = append(lodgers, i)
		}
	}
	for i, g := range s.overWires(id, rest, lodgers, wires, last).Grants {
		if own := &grants[others[i]]; !g.Waiting || own.Split == nil {
			*own = g
		}
	}
	return plan.Plan{ID: id, Grants: grants, Levels: levels}
}

// overWires is told which of the reports are those of lodgers.
func (s *Solver) overWires(id plan.ID, reports []plan.Report, lodgers []int, links []plan.Status, last plan.Plan) plan.Plan {
	cold := len(last.Grants) == 0
	s.noteHandovers(id.Slot, links)
	s.readLinks(links)
	s.seat(id.Slot, reports, cold)
	s.readViewers(id.Slot, reports, last.Grants)
	clear(s.lodgers)
	for _, i := range lodgers {
		s.lodgers[s.places[i]] = true
	}
	s.shareLinks()
	parallel.Do(len(s.sectors), func(i int) {
		s.sectors[i].fill(rung(s.ladder.Top()))
		s.sectors[i].spread()
		s.sectors[i].lowerHopes(rung(s.ladder.Top()))
	})
	grants := make([]plan.Grant, len(reports))
	s.inParts(len(reports), func(first, end int) { s.writeGrants(grants[first:end], first) })
	return plan.Plan{ID: id, Grants: grants}
}

// writeGrants fills in the grants of the reports from first on. Their splits share one allocation.
func (s *Solver) writeGrants(grants []plan.Grant, first int) {
	memories, paths := s.history.viewers[first:][:len(grants)], 0
	for i := range memories {
		paths += int(memories[i].paths)
	}
	shares := make([]plan.Share, 0, paths)
	for i, place := range s.places[first:][:len(grants)] {
		g, v := &grants[i], &s.viewers[place]
		g.Viewer = memories[i].viewer
		if v.rung == none {
			if g.Waiting = true; v.top != none {
				s.history.turnedAway.Store(true)
			}
			continue
		}
		own := len(shares)
		for p := range v.paths {
			if v.share[p] > 0 {
				shares = append(shares, plan.Share{Link: s.links[v.link[p]].id, Kbps: plan.Kbps(v.share[p])})
			}
		}
		g.Rung, g.Base, g.Split = plan.Rung(v.rung), plan.Rung(v.base), shares[own:len(shares):len(shares)]
		g.Tight = v.base > 0 && s.hopes[place] > v.base
		memories[i].keepFloor(g)
	}
}
