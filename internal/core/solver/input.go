package solver

import (
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// mostLinkKbps, a terabit a second, keeps an absurd capacity from overflowing a gauge.
const mostLinkKbps = 1_000_000_000

func (s *Solver) readLinks(statuses []plan.Status) {
	for _, l := range s.links {
		s.index[l.id] = 0
	}
	s.links = s.links[:0]
	gauges := make(map[plan.LinkID]gauge, len(statuses))
	for _, status := range statuses {
		if _, repeated := gauges[status.Link]; repeated {
			continue
		}
		g := s.history.links[status.Link]
		capacity := int64(g.read(kbps(min(max(status.BookableKbps, 0), mostLinkKbps))))
		gauges[status.Link] = g
		if capacity == 0 {
			continue
		}
		s.links = append(s.links, link{
			id: status.Link, capacityKbps: capacity, lowestOnly: status.LowestOnly, movable: status.Movable, drained: status.Draining,
			slow: status.WireKbps > 0 && status.WireKbps < status.DeclaredKbps,
		})
		s.index[status.Link] = int32(len(s.links))
	}
	s.history.links = gauges
}

func (s *Solver) readViewers(slot uint64, reports []plan.Report, last []plan.Grant) {
	s.history.viewers, s.history.before = resize(s.history.before, len(reports)), s.history.viewers
	s.inParts(len(reports), func(first, end int) { s.readPart(slot, reports[first:end], first, last) })
	s.noteAbsences(slot, reports, last)
}

// readPart walks the reports from first on, the last plan and the history side by side. All are sorted by viewer.
func (s *Solver) readPart(slot uint64, reports []plan.Report, first int, last []plan.Grant) {
	past := pastFrom(reports[0].Viewer, s.history.before, last)
	for i := range reports {
		r, m := &reports[i], &s.history.viewers[first+i]
		held, shares := past.of(r.Viewer, m, s.ladder)
		v := &s.viewers[s.places[first+i]]
		*v = viewer{rung: none, speed: min(r.Speed, plan.QuarterSpeed), due: held == none || (uint64(r.Viewer)+slot)%spreadSlots == 0}
		if r.Phase == plan.Playing {
			v.stage = playing
		}
		s.hopes[s.places[first+i]] = s.readPaths(v, r, m)
		m.pace(v, r, held)
		s.readWish(v, shares)
		s.readPlace(slot, v, m, shares)
		s.standings[s.places[first+i]] = s.readStanding(r, m)
	}
}

func (s *Solver) onLadder(r plan.Rung) rung { return rung(min(max(r, 0), s.ladder.Top())) }

// readPaths takes the first plan.MaxPaths usable paths to different links, and finds the top rung that they carry.
// It returns the top rung that they might carry.
func (s *Solver) readPaths(v *viewer, r *plan.Report, m *memory) (hope rung) {
	var reach, higher kbps // by all the paths, and by those whose links serve more than the lowest rung
	for i := 0; i < len(r.Paths) && v.paths < plan.MaxPaths; i++ {
		path := &r.Paths[i]
		l, ceiling := s.index[path.Link]-1, kbps(path.Ceiling())
		if l < 0 || ceiling == 0 || slices.Contains(v.link[:v.paths], uint16(l)) {
			continue
		}
		ceiling = min(m.ceilings[v.paths].read(ceiling), kbps(s.links[l].capacityKbps))
		if s.links[l].lowestOnly {
			ceiling = min(ceiling, s.rate[v.speed][0])
		} else if !s.links[l].drained {
			higher += ceiling
		}
		v.link[v.paths], v.ceiling[v.paths] = uint16(l), ceiling
		v.paths++
		reach += ceiling
	}
	m.paths, v.top = v.paths, s.onLadder(r.MaxRung)
	for hope = v.top; hope > 0 && !mayCarry(higher, s.rate[v.speed][hope]); {
		hope--
	}
	for v.top > none && s.rate[v.speed][v.top] > reach || v.top > 0 && s.rate[v.speed][v.top] > higher {
		v.top--
	}
	return hope
}

// readWish keeps the last split if it still carries the kept rung, and otherwise starts afresh.
func (s *Solver) readWish(v *viewer, shares []plan.Share) {
	if v.kept == none {
		return
	}
	var sum kbps
	for p := range v.paths {
		for _, share := range shares {
			if s.index[share.Link]-1 == int32(v.link[p]) {
				v.wish[p] = kbps(min(max(share.Kbps, 0), plan.Kbps(v.ceiling[p])))
			}
		}
		sum += v.wish[p]
	}
	if rate := s.rate[v.speed][v.kept]; sum != rate {
		v.ideal(&v.wish, rate)
	}
}
