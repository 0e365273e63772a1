package solver

import (
	"math/bits"
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/parallel"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/topology"
)

const (
	// sectorSize is the most viewers in a sector. So many fit a core's cache. A search costs by the links that it passes, so a venue that is
	// cut at all gets a sector for every sectorLinks too.
	sectorSize, sectorLinks = 25_000, 100
	// samples is how many viewers are looked at to see whether a cut follows the lie of the venue.
	samples = 1000
	// The lie is learned from so many viewers a link, and again after so many slots.
	lieSamples, lieSlots = 12, 120
)

// lie is an order of the links in which those that share viewers are near each other.
type lie struct {
	order []plan.LinkID
	slot  uint64
}

// learn leaves out no link that has a group.
func (l *lie) learn(slot uint64, reports []plan.Report, links int, groups []group) {
	if len(l.order) >= len(groups) && slot-l.slot < lieSlots {
		return
	}
	var crowd topology.Crowd
	for i := 0; i < len(reports); i += 1 + len(reports)/(1+links*lieSamples) {
		crowd.Add(reports[i].Paths)
	}
	l.order, l.slot = slices.DeleteFunc(crowd.Order(), func(link plan.LinkID) bool { return int(link) >= len(groups) }), slot
	for link := range groups {
		if crowd.Viewers(plan.LinkID(link)) == 0 {
			l.order = append(l.order, plan.LinkID(link))
		}
	}
}

// cut puts each group in a sector, and returns the number of sectors.
//
// Sectors are runs of the lie with equally many viewers, and are solved side by side. Room cannot cross their borders, so the borders
// move by half a sector in every slot: what one plan could not even out, the next can. If too many viewers would straddle them, there are fewer.
func (s *Solver) cut(groups []group, slot uint64, reports []plan.Report) int {
	if len(reports) <= s.sectorSize {
		return 1
	}
	s.lie.learn(slot, reports, len(s.links), groups)
	for sectors := max((len(reports)+s.sectorSize-1)/s.sectorSize, len(s.links)/sectorLinks); ; sectors = sectors * 3 / 4 {
		before := int(slot%2) * len(reports) / sectors / 2
		for _, link := range s.lie.order {
			if int(link) < len(groups) {
				groups[link].sector = int32(before * sectors / len(reports) % sectors)
				before += int(groups[link].size)
			}
		}
		if sectors == 1 || s.straddling(groups, reports) <= samples/4 {
			return sectors
		}
	}
}

// straddling counts the samples that reach a link of another sector.
func (s *Solver) straddling(groups []group, reports []plan.Report) (count int) {
	for i := range samples {
		r := i * len(reports) / samples
		if slices.ContainsFunc(reports[r].Paths, func(p plan.Path) bool {
			return int(p.Link) < len(groups) && groups[p.Link].sector != groups[s.homes[r]].sector
		}) {
			count++
		}
	}
	return count
}

// claim is what one sector's viewers ask of one link.
type claim struct{ wishedKbps, paths int64 }

// shareLinks readies each sector, with its part of every link.
func (s *Solver) shareLinks() {
	for i := range s.sectors {
		n := &s.sectors[i]
		n.rate, n.late, n.graph.built, n.graph.anyShut = s.rate, lateness{ask: s.Late}, false, false
		n.links = resize(n.links, len(s.links))
	}
	if len(s.sectors) == 1 {
		for l, whole := range s.links {
			s.sectors[0].links[l] = emptyLink(whole, whole.capacityKbps)
		}
		return
	}
	claims := make([][]claim, len(s.sectors))
	parallel.Do(len(s.sectors), func(i int) { claims[i] = s.sectors[i].claims() })
	for l, whole := range s.links {
		var all claim
		for i := range claims {
			all.wishedKbps, all.paths = all.wishedKbps+claims[i][l].wishedKbps, all.paths+claims[i][l].paths
		}
		for i := range claims {
			s.sectors[i].links[l] = emptyLink(whole, claims[i][l].part(all, whole.capacityKbps))
		}
	}
}

func (n *sector) claims() []claim {
	claims := make([]claim, len(n.links))
	for i := range n.viewers {
		v := &n.viewers[i]
		for p := range v.paths {
			claims[v.link[p]].wishedKbps += int64(v.wish[p])
			claims[v.link[p]].paths++
		}
	}
	return claims
}

// part is what the sector had of the link in the last plan, and its share of the rest by the number of its paths.
func (c claim) part(all claim, capacityKbps int64) int64 {
	if all.wishedKbps > capacityKbps {
		high, low := bits.Mul64(uint64(c.wishedKbps), uint64(capacityKbps))
		part, _ := bits.Div64(high, low, uint64(all.wishedKbps))
		return int64(part)
	}
	return c.wishedKbps + (capacityKbps-all.wishedKbps)*c.paths/max(all.paths, 1)
}

// inParts cuts the viewers from 0 to count into runs that are not empty, and works on them side by side.
func (s *Solver) inParts(count int, work func(first, end int)) {
	parallel.Runs(count, func(_, first, end int) { work(first, end) })
}
