package solver

import (
	"cmp"
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/parallel"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// A phone is on one radio, so radios are independent of each other, and each is solved by itself (level.go, radio.go). No grant is split
// between a radio and another link. A viewer whom its radio cannot serve is planned over its other links, if it has any. So is one that
// is better off there (sides.go).
//
// A viewer whose radio is not known takes time from some radio, which sees that as other traffic. It is given no more than
// three quarters of the usual viewer's time, since neither its solo rate nor its radio's crowd is known.

// wifi is the solver's state for the radios, and for its own viewers there. All but the history is one solve's.
type wifi struct {
	memories, before []memory // by report

	radios   []listedRadio  // sorted by link
	index    [1 << 16]int32 // by LinkID: 1 + the index into radios, or 0
	stations []station      // by report
}

type listedRadio struct {
	budget             plan.Level
	sender             *plan.Demand
	unlocated, drained bool
	stations           []*station
}

// overWiFi returns a grant for each report, and the places of those that are yet to be planned, or have only a drained radio so far.
func (s *Solver) overWiFi(reports []plan.Report, links []plan.Status, last []plan.Grant) (grants []plan.Grant, levels plan.Levels, others []int) {
	w := &s.wifi
	w.readRadios(links)
	w.memories, w.before, w.stations = resize(w.before, len(reports)), w.memories, resize(w.stations, len(reports))
	s.inParts(len(reports), func(first, end int) {
		past := pastFrom(reports[first].Viewer, w.before, last)
		for i := first; i < end; i++ {
			held, _ := past.of(reports[i].Viewer, &w.memories[i], s.ladder)
			if len(past.last) == 0 || past.last[0].Viewer != reports[i].Viewer {
				held = brought(&reports[i])
			}
			w.stations[i] = s.readStation(&reports[i], &w.memories[i], held)
		}
	})
	for _, i := range s.preferWires(reports, links, last) {
		w.stations[i] = station{radio: -1, rung: none}
	}
	w.associate()
	levels = make(plan.Levels, len(w.radios))
	parallel.Runs(len(reports)+len(levels), func(_, first, end int) {
		for i := first * len(levels) / (len(reports) + len(levels)); i < end*len(levels)/(len(reports)+len(levels)); i++ {
			r := &w.radios[i]
			levels[i] = r.budget
			settle(&levels[i], r.sender, r.unlocated, r.stations)
		}
	})
	grants, shares := make([]plan.Grant, len(reports)), make([]plan.Share, len(reports))
	for i := range w.stations {
		v := &w.stations[i]
		if v.rung != none {
			grants[i] = v.grant(reports[i].Viewer, w.radios[v.radio].budget.Link, shares[i:i+1:i+1])
		}
		if v.rung == none || w.radios[v.radio].drained {
			others = append(others, i)
		}
	}
	return grants, levels, others
}

func (w *wifi) readRadios(statuses []plan.Status) {
	for _, r := range w.radios {
		w.index[r.budget.Link] = 0
	}
	w.radios = w.radios[:0]
	for i := range statuses {
		status := &statuses[i]
		if !status.OnWiFi() || w.index[status.Link] != 0 {
			continue
		}
		r := listedRadio{budget: plan.Level{Link: status.Link}, unlocated: status.Unlocated, drained: status.Draining}
		if status.BookableKbps > 0 {
			b := &r.budget
			b.Air = min(max(status.Radio.Bookable, 0), plan.AllAir)
			b.Usual, b.Kbps, b.LowestOnly = min(max(status.Radio.Usual, b.Air), plan.AllAir), min(status.BookableKbps, mostLinkKbps), status.LowestOnly || status.Draining
			r.sender = status.Demand
		}
		w.radios, w.index[status.Link] = append(w.radios, r), 1
	}
	slices.SortFunc(w.radios, func(a, b listedRadio) int { return cmp.Compare(a.budget.Link, b.budget.Link) })
	for i, r := range w.radios {
		w.index[r.budget.Link] = int32(i) + 1
	}
}

// usable finds the radio that a path leads to, or is -1.
func (w *wifi) usable(path *plan.Path) int32 {
	if place := w.index[path.Link] - 1; place >= 0 && path.Ceiling() > 0 && w.radios[place].budget.Kbps > 0 {
		return place
	}
	return -1
}

// readStation goes by the viewer's first usable path to the Wi-Fi, and by one to a drained radio only if it has no other.
func (s *Solver) readStation(r *plan.Report, m *memory, held rung) station {
	for i := range r.Paths {
		place := s.wifi.usable(&r.Paths[i])
		if place < 0 || s.wifi.radios[place].drained && slices.ContainsFunc(r.Paths, s.wifi.inService) {
			continue
		}
		radio := &s.wifi.radios[place]
		st := newStation(s.ladder, &s.rate, r, &r.Paths[i], m, held, radio.budget.LowestOnly)
		st.radio, st.roamed = place, m.roamed(radio.budget.Link, radio.unlocated)
		return st
	}
	return station{radio: -1, rung: none}
}

func (w *wifi) inService(path plan.Path) bool {
	place := w.usable(&path)
	return place >= 0 && !w.radios[place].drained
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
		r := &w.radios[i]
		if r.stations, all = all[:0:count], all[count:]; r.sender != nil {
			counts[i] += r.sender.Viewers
		}
	}
	for i := range w.stations {
		if v := &w.stations[i]; v.radio >= 0 {
			w.radios[v.radio].stations = append(w.radios[v.radio].stations, v)
		}
	}
	careful := w.usualShare(counts) * 3 / 4
	for i := range w.radios {
		if w.radios[i].unlocated {
			w.radios[i].budget.Time = careful
		}
	}
}

// usualShare is an even share of all the radios' time. But fans sit together, so it is no more than those who are located have.
func (w *wifi) usualShare(counts []int) plan.Air {
	var air, all, located, crowding, open float64
	for i, count := range counts {
		if w.radios[i].budget.Kbps > 0 {
			open++
		}
		n, own := float64(count), float64(w.radios[i].budget.Air)
		if air, all = air+own, all+n; own > 0 {
			located, crowding = located+n, crowding+n*n/own
		}
	}
	even := air / max(all, open, 1)
	if located > 0 {
		return plan.Air(min(even, located/crowding))
	}
	return plan.Air(even)
}
