package evening

import (
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// episode adds the faults of one mishap, and returns how many seconds must pass from its start to the next.
type episode func(at float64) (seconds float64)

// drawFaults fails controllers, origins and links side by side, so that their faults meet in every way. It draws only
// what the promises cover: some origin is always up, and only a minority of controllers loses its disk.
func (s *script) drawFaults() {
	s.deal(1, s.controllerEpisodes(), 3, 16)
	s.deal(1, s.originEpisodes(), 8, 25)
	s.deal(2+len(s.Links)/30, s.linkEpisodes(), 1, 12)
}

// deal fills some lanes with one episode after another. It goes through the whole deck before any comes again.
func (s *script) deal(lanes int, deck []episode, leastRestS, mostRestS float64) {
	var order []int
	for range lanes {
		for at := s.rampS()/2 + s.between(0, mostRestS); at < s.DurationS-3; at += s.between(leastRestS, mostRestS) {
			if len(order) == 0 {
				order = s.random.Perm(len(deck))
			}
			at += deck[order[0]](at)
			order = order[1:]
		}
	}
}

// once makes an episode of one fault.
func (s *script) once(fault func() scenario.Event) episode {
	return func(at float64) float64 {
		seconds := s.between(0.3, 9)
		s.strike(at, seconds, fault())
		return seconds
	}
}

// processEpisodes are what can befall any node.
func (s *script) processEpisodes(node func() string) []episode {
	deck := []episode{s.once(func() scenario.Event { return pause(node()) })}
	for _, disk := range []string{scenario.DiskKept, scenario.DiskEmpty, scenario.DiskOld} {
		deck = append(deck, s.once(func() scenario.Event { return kill(node(), disk) }))
	}
	for _, from := range []string{scenario.FromAll, scenario.FromControllers, scenario.FromLinks} {
		deck = append(deck, s.once(func() scenario.Event { return cut(node(), from) }))
	}
	if s.starving {
		deck = append(deck, s.once(func() scenario.Event {
			return starve(node(), pick(s.random, 2.0, 5, 10, 30))
		}))
	}
	return deck
}

func (s *script) originEpisodes() []episode {
	return s.processEpisodes(func() string { return scenario.OriginName(s.random.IntN(s.Origins)) })
}

func (s *script) linkEpisodes() []episode {
	link := func() scenario.Link { return s.link(s.random.Float64()) }
	return append(s.processEpisodes(func() string { return link().ID }),
		s.once(func() scenario.Event { return corrupt(link().ID) }),
		s.once(func() scenario.Event { return sag(link(), 0) }),
		s.once(func() scenario.Event { return sag(link(), s.between(0.05, 0.7)) }),
		s.once(func() scenario.Event {
			e := sag(link(), s.between(0.05, 0.7))
			e.Silent = false
			return e
		}))
}

// controllerEpisodes never overlap, since a name and a role could mean the same controller.
func (s *script) controllerEpisodes() []episode {
	deck := []episode{s.majorityLost}
	minority := (s.Controllers - 1) / 2
	if minority == 0 {
		return deck
	}
	roles := []string{scenario.Leader, scenario.Leader, scenario.Follower}
	leading := s.processEpisodes(func() string { return roles[s.random.IntN(len(roles))] })
	following := s.processEpisodes(func() string { return scenario.Follower })
	for _, first := range leading {
		deck = append(deck, func(at float64) float64 {
			seconds := first(at)
			for range s.random.IntN(minority) {
				seconds = max(seconds, following[s.random.IntN(len(following))](at))
			}
			return seconds
		})
	}
	return deck
}

// majorityLost stops most or all of the controllers within a second. They come back one by one, with their disks.
func (s *script) majorityLost(at float64) (seconds float64) {
	victims := s.Controllers - s.random.IntN((s.Controllers+1)/2)
	for _, i := range s.random.Perm(s.Controllers)[:victims] {
		node, after, length := scenario.ControllerName(i), s.between(0, 1), s.between(3, 9)
		s.strike(at+after, length, []scenario.Event{kill(node, scenario.DiskKept), pause(node), cut(node, scenario.FromAll)}[s.random.IntN(3)])
		seconds = max(seconds, after+length)
	}
	return seconds
}
