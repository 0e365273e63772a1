package evening

import "github.com/kestrel-fabric/kestrel/lab/scenario"

// These evenings pile faults on each other, in the orders most likely to break a promise. docs/promises.md has the results.

// worstOrder twice leaves the newest plan on one controller's disk alone, and brings that controller back last. Links
// restart while nobody can tell them the epoch, and while a deposed leader still reaches them.
func (s *script) worstOrder() {
	c0, c1, c2 := scenario.ControllerName(0), scenario.ControllerName(1%s.Controllers), scenario.ControllerName(2%s.Controllers)
	s.fill()
	s.strike(s.part(0.14), s.part(0.08), kill(c2, scenario.DiskKept))
	s.strike(s.part(0.18), s.part(0.02), kill(c1, scenario.DiskEmpty))
	s.strike(s.part(0.18), s.part(0.12), kill(c0, scenario.DiskKept))
	s.strike(s.part(0.21), s.part(0.03), kill(s.link(0.3).ID, scenario.DiskOld))

	s.strike(s.part(0.42), s.part(0.08), pause(c0))
	s.strike(s.part(0.46), s.part(0.02), kill(c2, scenario.DiskOld))
	s.strike(s.part(0.46), s.part(0.12), cut(c1, scenario.FromAll))
	s.goal(s.part(0.52), 0.8, 3)

	s.strike(s.part(0.72), s.part(0.06), cut(scenario.Leader, scenario.FromControllers))
	s.strike(s.part(0.72), s.part(0.01), kill(s.link(0).ID, scenario.DiskEmpty))
	s.strike(s.part(0.84), s.part(0.03), pause(scenario.Leader))
	s.strike(s.part(0.84), s.part(0.028), kill(s.link(0.5).ID, scenario.DiskOld))
	s.strike(s.part(0.84), s.part(0.03), pause(s.link(0.75).ID))
	s.strike(s.part(0.92), s.part(0.04), cut(scenario.Leader, scenario.FromLinks))
}

// pileUp has the leader, an origin and links fail together at one goal, and every controller and the other origin at
// the next. With five controllers, a follower goes with the leader.
func (s *script) pileUp() {
	first, between, second := s.part(0.25), s.part(0.45), s.part(0.68)
	o0, o1 := scenario.OriginName(0), scenario.OriginName(1)
	s.fill()
	s.goal(first, 0.9, 2)
	s.strike(first-0.3, s.part(0.04), pause(scenario.Leader))
	s.strike(first-0.4, s.part(0.08), kill(o0, scenario.DiskEmpty))
	s.strike(first-0.2, s.part(0.08), corrupt(s.link(0).ID))
	s.strike(first+0.5, s.part(0.08), sag(s.link(0.5), 0.05))

	s.strike(between, s.part(0.06), kill(scenario.Leader, scenario.DiskEmpty))
	s.strike(between, s.part(0.06), cut(s.link(0.25).ID, scenario.FromControllers))
	s.strike(between, s.part(0.05), pause(s.link(0.75).ID))
	if s.Controllers >= 5 {
		s.strike(first-0.3, s.part(0.05), cut(scenario.Follower, scenario.FromAll))
		s.strike(between, s.part(0.04), kill(scenario.Follower, scenario.DiskOld))
	}

	s.goal(second, 0.9, 2)
	for i := range s.Controllers {
		s.strike(second-1, s.part(0.07)+float64(i), kill(scenario.ControllerName(i), scenario.DiskKept))
	}
	s.strike(second-0.45, s.part(0.08), cut(o1, scenario.FromAll))
	s.strike(second+1, s.part(0.04), kill(s.link(0).ID, scenario.DiskOld))
	s.strike(second+1, s.part(0.05), corrupt(s.link(0.5).ID))
}

// secondBlow strikes again while the first fault is still being mended: the leader goes as a follower catches up, and
// each new leader goes while the old one is still cut off. The links that fail are neighbours, in two places.
func (s *script) secondBlow() {
	at := func(seconds float64) float64 { return s.part(seconds / 150) }
	strike := func(from, seconds float64, e scenario.Event) { s.strike(at(from), at(seconds), e) }
	var home, away [3]scenario.Link
	for i, n := 0, len(s.Links); i < 3; i++ {
		home[i], away[i] = s.Links[(n/20+i)%n], s.Links[(n/2+i)%n]
	}
	s.fill()

	s.goal(at(31), 0.85, 2.5)
	strike(28, 10, corrupt(home[1].ID))
	strike(29, 9, sag(home[0], 0.05))
	strike(30.2, 5, cut(scenario.Leader, scenario.FromLinks))
	strike(30.6, 12, kill(scenario.OriginName(1), scenario.DiskOld))

	strike(44, 2, kill(scenario.Follower, scenario.DiskOld))
	strike(46.6, 4, kill(scenario.Leader, scenario.DiskEmpty))
	strike(60, 3, pause(scenario.Leader))
	strike(60, 8, kill(away[0].ID, scenario.DiskEmpty))
	strike(62, 6, cut(away[1].ID, scenario.FromAll))

	s.goal(at(93), 0.85, 2.5)
	strike(88, 12, cut(scenario.Leader, scenario.FromControllers))
	strike(91, 7, kill(scenario.Leader, scenario.DiskKept))
	strike(92, 8, corrupt(away[2].ID))
	strike(92.4, 8, kill(scenario.OriginName(0), scenario.DiskEmpty))
	strike(94, 3, kill(home[2].ID, scenario.DiskOld))

	strike(114, 1, pause(scenario.Leader))
	strike(116, 5, cut(scenario.Leader, scenario.FromAll))
	strike(114, 8, scenario.Event{Do: scenario.Rate, Node: home[1].ID, Kbps: home[1].Kbps / 2})
	strike(115, 4, pause(home[0].ID))
	strike(116, 6, sag(away[1], 0))
}
