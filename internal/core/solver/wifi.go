package solver

import (
	"cmp"
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// A phone is on one radio, so radios are independent of each other, and each is solved by itself (radio.go). No grant is split
// between a radio and another link. A viewer whom its radio cannot serve is planned over its other links, if it has any. So is one that
// is better off there (sides.go).
//
// A viewer whose radio is not known takes time from some radio, which sees that as other traffic. It is given no more than
// three quarters of the usual viewer's time, since neither its solo rate nor its radio's crowd is known.

// wifi is the solver's state for the viewers on the Wi-Fi. All but the history is one solve's.
type wifi struct {
	gauges           map[plan.LinkID]gauge
	memories, before []memory // by report

	radios   []radio
	index    map[plan.LinkID]int32
	stations []station // by report
}

// overWiFi returns a grant for each report, and the places of those that are yet to be planned, or have only a drained radio so far.
func (s *Solver) overWiFi(reports []plan.Report, links []plan.Status, last []plan.Grant) (grants []plan.Grant, others []int) {
	w := &s.wifi
	w.readRadios(links)
	w.memories, w.before, w.stations = resize(w.before, len(reports)), w.memories, resize(w.stations, len(reports))
	s.inParts(len(reports), func(first, end int) {
		past := pastFrom(reports[first].Viewer, w.before, last)
		for i := first; i < end; i++ {
			held, _ := past.of(reports[i].Viewer, &w.memories[i], s.ladder)
			w.stations[i] = s.readStation(&reports[i], &w.memories[i], held)
		}
	})
	for _, i := range s.preferWires(reports, links, last) {
		w.stations[i] = station{radio: -1, rung: none}
	}
	w.associate()
	s.inParts(len(reports), func(first, end int) {
		for i := first * len(w.radios) / len(reports); i < end*len(w.radios)/len(reports); i++ {
			w.radios[i].share()
		}
	})
	grants, shares := make([]plan.Grant, len(reports)), make([]plan.Share, len(reports))
	s.inParts(len(reports), func(first, end int) {
		for i := first; i < end; i++ {
			if v := &w.stations[i]; v.rung != none {
				shares[i] = plan.Share{Link: w.radios[v.radio].id, Kbps: plan.Kbps(v.rate[v.rung])}
				grants[i] = plan.Grant{Viewer: reports[i].Viewer, Rung: plan.Rung(v.rung), Base: plan.Rung(v.base), Tight: 0 < v.base && v.base <= v.floor, Split: shares[i : i+1 : i+1]}
			}
		}
	})
	for i := range w.stations {
		if v := &w.stations[i]; v.rung == none || w.radios[v.radio].drained {
			others = append(others, i)
		}
	}
	return grants, others
}

func (w *wifi) readRadios(statuses []plan.Status) {
	gauges := make(map[plan.LinkID]gauge, len(statuses))
	w.radios, w.index = w.radios[:0], make(map[plan.LinkID]int32, len(statuses))
	for _, status := range statuses {
		if _, repeated := gauges[status.Link]; repeated || !status.OnWiFi() || status.BookableKbps <= 0 {
			continue
		}
		g := w.gauges[status.Link]
		air := plan.Air(g.read(kbps(min(max(status.Radio.Bookable, 0), plan.AllAir))))
		gauges[status.Link], w.index[status.Link] = g, int32(len(w.radios))
		w.radios = append(w.radios, radio{
			id: status.Link, room: load{air, status.BookableKbps}, usual: min(max(status.Radio.Usual, air), plan.AllAir),
			lowestOnly: status.LowestOnly || status.Draining, unlocated: status.Unlocated, drained: status.Draining,
		})
	}
}

// readStation goes by the viewer's first usable path to the Wi-Fi, and by one to a drained radio only if it has no other.
func (s *Solver) readStation(r *plan.Report, m *memory, held rung) station {
	for i := range r.Paths {
		path := &r.Paths[i]
		place, found := s.wifi.index[path.Link]
		if !found || path.Ceiling() == 0 || s.wifi.radios[place].drained && slices.ContainsFunc(r.Paths, s.wifi.inService) {
			continue
		}
		st := station{radio: place, rate: &s.rate[min(r.Speed, plan.QuarterSpeed)], solo: cmp.Or(path.SoloKbps, plan.GuessSolo), rung: none, screen: s.onLadder(r.MaxRung)}
		st.roamed = m.roamed(&s.wifi.radios[place])
		reach := m.ceilings[0].read(kbps(path.Ceiling()))
		for st.top = st.screen; st.top > 0 && (st.rate[st.top] > reach || s.wifi.radios[place].lowestOnly); {
			st.top--
		}
		v := viewer{top: st.top}
		if r.Phase == plan.Playing {
			v.stage = playing
		}
		m.pace(&v, r, held)
		st.kept, st.most, st.stage = v.kept, max(v.top, 0), v.stage
		return st
	}
	return station{radio: -1, rung: none}
}

func (w *wifi) inService(path plan.Path) bool {
	place, found := w.index[path.Link]
	return found && path.Ceiling() > 0 && !w.radios[place].drained
}

// associate gives each radio its stations, and each unlocated link its time.
func (w *wifi) associate() {
	counts, all := make([]int, len(w.radios)), make([]*station, len(w.stations))
	for i := range w.stations {
		if place := w.stations[i].radio; place >= 0 {
			counts[place]++
		}
	}
	for i, count := range counts {
		w.radios[i].stations, all = all[:0:count], all[count:]
	}
	careful := w.usualShare(counts) * 3 / 4
	for i := range w.stations {
		if v := &w.stations[i]; v.radio >= 0 {
			r := &w.radios[v.radio]
			if r.stations = append(r.stations, v); r.unlocated {
				r.room.air += careful
			}
		}
	}
}

// usualShare is an even share of all the radios' time. But fans sit together, so it is no more than those who are located have.
func (w *wifi) usualShare(counts []int) plan.Air {
	var air, all, located, crowding float64
	for i, count := range counts {
		n, own := float64(count), float64(w.radios[i].room.air)
		if air, all = air+own, all+n; own > 0 {
			located, crowding = located+n, crowding+n*n/own
		}
	}
	even := air / max(all, float64(len(counts)), 1)
	if located > 0 {
		return plan.Air(min(even, located/crowding))
	}
	return plan.Air(even)
}
