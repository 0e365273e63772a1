package evening

import (
	"maps"
	"math"
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// What a phone gets with all the time of a 20 MHz channel of 802.11ax.
const leastSolo, mostSolo = 14_000, 235_000

// soloAt is about 120 Mbit/s in a typical seat. The spread is an assumption.
func (s *script) soloAt(distance float64) plan.Kbps {
	return min(max(scaled(200_000, math.Exp(s.random.NormFloat64()/2-1.4*distance)), leastSolo), mostSolo)
}

// useWiFi makes every link a radio, and every phone a web page on its nearest. It must come before any event.
func (s *script) useWiFi(busyPercent float64, locator scenario.Locator) {
	for i := range s.Links {
		link := &s.Links[i]
		link.Kbps, link.Air, link.BusyPercent = 1_000_000, 0.88, math.Round(busyPercent*s.between(0.5, 1.5))
	}
	for i := range s.Viewers {
		s.Viewers[i].Paths, s.Viewers[i].SignalFactor = s.pathsFrom(s.spots[i]), new(0.0)
	}
	s.Locator = locator
}

func (s *script) wifiNight() {
	s.useWiFi(0, scenario.Locator{AfterS: 1, RateEveryS: 1})
	s.matchNight()
	s.changeRadios(0)
}

func (s *script) busyWiFi() {
	s.useRadio(lossy)
	s.useWiFi(20, scenario.Locator{AfterS: 3, RateEveryS: 60, RateError: 0.3})
	for _, viewer := range s.some(0.03, len(s.Viewers)) {
		s.Viewers[viewer].Unlocated = true
	}
	s.matchNight()
	s.changeRadios(0.1)
}

// changeRadios has the seated fans of a dead radio flee to the next section's, and drift back once it has returned. A share of the others go there unprompted.
func (s *script) changeRadios(share float64) {
	moves, outages := map[int]bool{}, map[string]scenario.Event{}
	for _, e := range s.Events {
		if moves[e.Viewer] = moves[e.Viewer] || e.Do == scenario.Move; e.Do == scenario.Rate {
			outages[e.Node] = e
		}
	}
	for _, v := range s.Viewers {
		home := strongest(v.Paths)
		leave := func(at, gapS float64) {
			i := slices.IndexFunc(s.Links, func(l scenario.Link) bool { return l.ID == home })
			next := s.Links[(i+tiers*pick(s.random, 1, len(s.Links)-1))%len(s.Links)].ID
			weaker := max(scaled(v.Paths[home], s.between(0.4, 0.9)), leastSolo)
			s.add(at, scenario.Event{Do: scenario.Move, Viewer: v.ID, Paths: scenario.Paths{}})
			s.add(at+gapS, scenario.Event{Do: scenario.Move, Viewer: v.ID, Paths: scenario.Paths{next: weaker}, NewAddress: s.random.Float64() < share})
		}
		switch outage, dies := outages[home]; {
		case moves[v.ID]:
		case dies:
			leave(outage.AtS+0.1, s.between(0.6, 1.4))
			s.add(outage.EndS()+s.between(2, 12), scenario.Event{Do: scenario.Move, Viewer: v.ID, Paths: maps.Clone(v.Paths)})
		case s.random.Float64() < share:
			leave(s.between(s.rampS(), s.DurationS), pick(s.random, 0.05, 0.1, 0.1, 0.3, 2))
		}
	}
}
