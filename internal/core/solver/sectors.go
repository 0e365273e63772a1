package solver

import (
	"math/bits"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

const (
	// sectorSize is the most viewers in a sector. So many fit a core's cache, and span some 160 links.
	sectorSize = 25_000
	// samples is how many viewers are looked at to see whether a cut follows the lie of the venue.
	samples = 1000
)

// cut puts each group in a sector, and returns the number of sectors.
//
// Sectors are runs of link numbers with equally many viewers, and are solved side by side. Room cannot cross their
// borders, so the borders move by half a sector in every slot: what one plan could not even out, the next can.
// This works where links that are near each other have numbers near each other. Any other venue stays whole.
func (s *Solver) cut(groups []group, slot uint64, reports []plan.Report) int {
	sectors := s.parts(len(reports))
	if sectors == 1 {
		return 1
	}
	before := int(slot%2) * len(reports) / sectors / 2
	for i := range groups {
		groups[i].sector = int32(before * sectors / len(reports) % sectors)
		before += int(groups[i].size)
	}
	straddling := 0
	for i := range samples {
		r := i * len(reports) / samples
		for _, path := range reports[r].Paths {
			if int(path.Link) < len(groups) && groups[path.Link].sector != groups[s.homes[r]].sector {
				straddling++
				break
			}
		}
	}
	if straddling > samples/8 {
		for i := range groups {
			groups[i].sector = 0
		}
		return 1
	}
	return sectors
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
			s.sectors[0].links[l] = emptyLink(whole.id, whole.capacityKbps)
		}
		return
	}
	claims := make([][]claim, len(s.sectors))
	together(len(s.sectors), func(i int) { claims[i] = s.sectors[i].claims() })
	for l, whole := range s.links {
		var all claim
		for i := range claims {
			all.wishedKbps, all.paths = all.wishedKbps+claims[i][l].wishedKbps, all.paths+claims[i][l].paths
		}
		for i := range claims {
			s.sectors[i].links[l] = emptyLink(whole.id, claims[i][l].part(all, whole.capacityKbps))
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

// parts is how many goroutines share the work for so many viewers.
func (s *Solver) parts(viewers int) int { return max((viewers+s.sectorSize-1)/s.sectorSize, 1) }

// inParts cuts the viewers from 0 to count into runs that are not empty, and works on them side by side.
func (s *Solver) inParts(count int, work func(first, end int)) {
	if parts := s.parts(count); count > 0 {
		together(parts, func(i int) { work(i*count/parts, (i+1)*count/parts) })
	}
}

// together does work(0) to work(count-1) side by side, and waits for them. It leaves a core to the rest of the process.
func together(count int, work func(i int)) {
	var taken atomic.Int64
	take := func() {
		for i := int(taken.Add(1)); i <= count; i = int(taken.Add(1)) {
			work(i - 1)
		}
	}
	var others sync.WaitGroup
	for range min(count, runtime.GOMAXPROCS(0)-1) - 1 {
		others.Go(take)
	}
	take()
	others.Wait()
}
