package scenario

import (
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// HasRadios tells whether any link is one.
func (s *Scenario) HasRadios() bool { return slices.ContainsFunc(s.Links, Link.IsRadio) }

// OnWiFi tells whether a viewer is ever on a radio. It is then never on another kind of link.
func (s *Scenario) OnWiFi(viewer int) bool {
	onRadio := func(paths Paths) bool {
		_, _, ok := s.RadioOf(paths)
		return ok
	}
	return onRadio(s.Viewers[viewer].Paths) || slices.ContainsFunc(s.EventsOf(viewer), func(i int) bool { return onRadio(s.Events[i].Paths) })
}

// RadioOf finds the radio of a phone that has some paths, and what it would get with all of that radio's time.
func (s *Scenario) RadioOf(paths Paths) (radio plan.LinkID, ceiling plan.Kbps, ok bool) {
	for name, ceiling := range paths {
		if id, _ := s.LinkID(name); s.Links[id].IsRadio() {
			return id, ceiling, true
		}
	}
	return 0, 0, false
}

// AirAt is the share of all time in which a radio can send at t. Other traffic takes its BusyPercent out of that.
func (s *Scenario) AirAt(radio plan.LinkID, t float64) float64 {
	switch fault, ok := s.FaultAt(radio, t); {
	case !ok:
		return s.Links[radio].Air
	case fault.Do == Busy:
		return max(0, s.Links[radio].Air-fault.Percent/100)
	}
	return 0
}

func (v *validator) checkLocator() {
	within(&v.mistakes, field{name: "locator.after_s"}, v.Locator.AfterS, 0, maxSeconds)
	within(&v.mistakes, field{name: "locator.rate_every_s"}, v.Locator.RateEveryS, 0, maxSeconds)
	within(&v.mistakes, field{name: "locator.rate_error"}, v.Locator.RateError, 0, 3)
}

func (v *validator) checkRadio(i int, link Link) {
	within(&v.mistakes, field{"links", i, "air"}, link.Air, 0, 1)
	within(&v.mistakes, field{"links", i, "busy_percent"}, link.BusyPercent, 0, 100*link.Air)
	if v.radios[link.ID] = link.IsRadio(); link.IsRadio() && v.Edges == 0 {
		v.add("links[%d].air: %v makes a radio, which needs edges", i, link.Air)
	}
}

func (v *validator) checkRadioFault(i int, e Event) {
	switch {
	case e.Do == Busy && !v.radios[e.Node]:
		v.add("events[%d].node: %q is not a radio", i, e.Node)
	case e.Do == Busy:
		within(&v.mistakes, field{"events", i, "percent"}, e.Percent, 0, 100)
	case e.Do == Rate && v.radios[e.Node] && e.Kbps != 0:
		v.add("events[%d].kbps: %d is not 0, the only rate that a radio can change to", i, e.Kbps)
	}
}
