package evening

import (
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// All lists the built-in evenings.
func All() []Evening {
	small := func(seconds float64) Options {
		return Options{Seats: 270, Links: 9, LinkKbps: 60_000, DurationS: seconds}
	}
	full := func(seconds float64) Options {
		return Options{Seats: 9000, Links: 60, LinkKbps: 300_000, DurationS: seconds}
	}
	part := func(seats int) Options { // of a full house
		return Options{Seats: seats, Links: seats / 150, LinkKbps: 300_000, DurationS: 120}
	}
	ring := func(seats int, seconds float64) Options {
		return Options{Seats: seats, Links: 6, LinkKbps: plan.Kbps(seats * 4500 / 6), DurationS: seconds}
	}
	onEdges := func(o Options) Options {
		o.Edges = 3
		return o
	}
	wifi := Options{Seats: 900, Links: 24, LinkKbps: 1_000_000, DurationS: 180, Edges: 2}
	stormy, five, quiet := small(90), full(120), full(90)
	stormy.RandomFaults, five.Controllers, quiet.Seats = true, 5, 1500
	return []Evening{
		{"small", "a small hall, and nothing fails", small(30), (*script).fill},
		{"rehearsal", "a small hall loses its leader and a link", small(50), (*script).rehearsal},
		{"goal", "four fans in five tap one replay in a full hall, and nothing fails", onEdges(Options{Seats: 900, Links: 6, LinkKbps: 300_000, DurationS: 55}), (*script).plainGoal},
		{"random-faults", "a goal in a small hall, amid faults of every kind drawn from the seed", stormy, (*script).oneGoal},
		{"random-night", "the hall, the ladder, the network, the fans and the faults are all drawn from the seed", Options{}, (*script).randomNight},
		{WildNight, "the same, with a few parts of the scenario format taken to their limits", Options{}, (*script).wildNight},
		{"soak", "half an hour with a goal and a fault every few minutes", Options{Seats: 600, Links: 12, LinkKbps: 100_000, DurationS: 1800}, (*script).soak},
		{"full-house", "every seat watches, and nothing fails", full(120), (*script).fill},
		{"quiet-night", "one seat in six watches, and nothing fails", quiet, (*script).fill},
		{"match-night", "two goals, with the leader and links failing as the house taps", full(180), (*script).matchNight},
		{"edge-night", "match night from three edges, of which one dies at a goal", onEdges(full(180)), (*script).matchNight},
		{"edge-faults", "edges fail in every way, and at a goal a whole rack goes silent", onEdges(Options{Seats: 1800, Links: 12, LinkKbps: 300_000, DurationS: 200}), (*script).edgeFaults},
		{"two-rooms", "four edges stand in two rooms, and one room goes silent at a goal", Options{Seats: 1800, Links: 12, LinkKbps: 300_000, DurationS: 90, Edges: 4}, (*script).twoRooms},
		{"wifi-night", "match night on radios that share their time, of which one dies", wifi, (*script).wifiNight},
		{"busy-wifi", "the same with other traffic, loss, roams, and a locator that is late and rough", wifi, (*script).busyWiFi},
		{"near-live", "match night with the screens 1 s behind the camera", full(180), (*script).nearLive},
		{"rewind-night", "match night, with a house that rewinds, changes angle and slows down after each goal", full(180), (*script).rewindNight},
		{"lossy-night", "match night with a 30 ms round trip, 0.5% loss and imperfect phones", part(1800), lossyNight(lossy)},
		{"very-lossy-night", "the same on crowded Wi-Fi: a 60 ms round trip and 2% loss", part(900), lossyNight(veryLossy)},
		{"herd", "two links in three sag together, then everyone taps one replay", full(120), (*script).herd},
		{"dying-links", "links die, crawl, freeze and alter bytes, and paths fade", full(150), (*script).dyingLinks},
		{"dying-origins", "origins and relaying links fail just as each replay arrives", full(90), (*script).dyingOrigins},
		{"starved-nodes", "links, the leader and an origin run short of processor time", part(3000), (*script).starvedNodes},
		{"failover", "the controllers fail in every way, and then all at once", full(190), (*script).failover},
		{"five-controllers", "five replicas lose two at once, the leader among them", five, (*script).twoAtOnce},
		{"worst-order", "old and empty disks come back first, and the newest plan last", full(100), (*script).worstOrder},
		{"pile-up", "controllers, an origin and links fail together at each goal", full(110), (*script).pileUp},
		{"second-blow", "each fault comes while the last is still being mended", full(150), (*script).secondBlow},
		{"fences", "a link returns with an empty disk just as a deposed leader wakes, or hears only that leader", ring(120, 120), (*script).fences},
		{"outage", "the controllers are away for 50 s, in which there is a goal and two links fail", ring(120, 120), (*script).outage},
		{"long-faults", "each fault lasts long enough for the fans of its link to count as steady", ring(120, 150), (*script).lastingFaults},
		{"lossy-faults", "long faults on lossy paths, of which some fade", ring(72, 110), (*script).lossyFaults},
		{"restless", "half the house seeks all evening, while links, origins and leaders fail", ring(120, 110), (*script).restless},
		{"other-ladder", "match night on nine uneven rungs", full(180), (*script).otherLadder},
		{"unequal-links", "match night on links from 0.15 to 3 times the usual rate", full(180), (*script).unequalLinks},
		{"uneven-segments", "match night with segments from 0.2 to 1.9 times nominal", full(180), (*script).unevenSegments},
		{"hopping", "fans hop over 100 feeds every few seconds", full(120), (*script).hopping},
		{"many-feeds", "a third of the fans hop over 30 cameras and 100 clips, and an origin dies at a goal", Options{Seats: 3000, Links: 30, LinkKbps: 300_000, DurationS: 120}, (*script).manyFeeds},
		{"walking", "four fans in ten walk round the hall at half time", full(120), (*script).halfTime},
		{"overload", "the home end cannot carry even the lowest rung for a while", full(120), (*script).overload},
	}
}

func (s *script) rehearsal() {
	s.fill()
	s.strike(s.part(0.4), s.part(0.16), kill(scenario.Leader, scenario.DiskKept))
	s.strike(s.part(0.52), s.part(0.16), sag(s.link(0.5), 0))
}

func (s *script) plainGoal() {
	s.fill()
	s.goal(s.part(20.0/55), 0.8, 3)
}

func (s *script) oneGoal() {
	s.fill()
	s.fade(0.02)
	s.goal(s.part(s.between(0.3, 0.7)), 0.5, 3)
}

func (s *script) matchNight() { s.match(func(at float64) { s.goal(at, 0.8, 3) }) }

func (s *script) rewindNight() { s.match(s.goalSeenAgain) }

func (s *script) match(goal func(at float64)) {
	first, second := s.part(0.25), s.part(0.67)
	s.fill()
	goal(first)
	goal(second)
	s.strike(first+1.3, s.part(0.055), kill(scenario.Leader, scenario.DiskKept))
	s.strike(s.part(0.47), s.part(0.08), sag(s.link(0.07), 0))
	s.strike(s.part(0.47), s.part(0.08), sag(s.link(0.72), 0.2))
	s.strike(second+1.1, s.part(0.08), kill(s.link(0.27).ID, scenario.DiskKept))
	s.strike(second+2.4, s.part(0.022), pause(scenario.Leader))
}

func (s *script) edgeFaults() {
	goal := s.part(0.8)
	s.useRadio(good)
	s.fill()
	s.goal(goal, 0.8, 3)
	s.inTurn(s.part(0.15), s.part(0.75), 0.35, pause(s.edge(0)), cut(s.edge(1), scenario.FromControllers), kill(s.edge(2), scenario.DiskEmpty),
		corrupt(s.edge(0)), starve(s.edge(1), 5), kill(s.edge(2), scenario.DiskOld))
	for _, node := range []string{s.edge(0), scenario.Leader, scenario.OriginName(0)} {
		s.strike(goal+1.3, s.part(0.075), cut(node, scenario.FromAll))
	}
}

// twoRooms deals the edges, two controllers and the origins to two rooms. Other controllers have rooms of their own.
func (s *script) twoRooms() {
	goal := s.part(0.5)
	s.Rooms = [][]string{{scenario.OriginName(0)}, {scenario.OriginName(1)}}
	for i := range min(2, s.Controllers-1) {
		s.Rooms[i] = append(s.Rooms[i], scenario.ControllerName(i))
	}
	for i, edge := range s.EdgeNames() {
		s.Rooms[i%2] = append(s.Rooms[i%2], edge)
	}
	s.fill()
	s.goal(goal, 0.7, 10)
	for _, node := range s.Rooms[1] {
		fault := cut(node, scenario.FromAll)
		fault.ForS = s.part(0.2)
		s.add(goal+s.part(0.048), fault)
	}
}

func (s *script) nearLive() {
	s.LiveDelayS = 1
	s.matchNight()
}

func (s *script) herd() {
	s.fill()
	s.goal(s.part(0.62), 1, 2)
	for _, link := range s.some(2.0/3, len(s.Links)) {
		s.strike(s.part(0.3), s.part(0.125), sag(s.Links[link], 0.73))
	}
}

func (s *script) dyingLinks() {
	s.fill()
	s.fade(0.01)
	s.inTurn(s.part(0.23), s.part(0.82), 0.7, kill(s.link(0.22).ID, scenario.DiskEmpty), sag(s.link(0), 0), sag(s.link(0.77), 0.1),
		pause(s.link(0.37).ID), corrupt(s.link(0.87).ID), kill(scenario.OriginName(0), scenario.DiskEmpty))
	for _, link := range s.some(0.1, len(s.Links)) {
		s.strike(s.part(0.83), s.part(0.05), cut(s.Links[link].ID, scenario.FromAll))
	}
}

func (s *script) dyingOrigins() {
	first, second, length := s.part(0.25), s.part(0.67), s.part(0.07)
	o0, o1 := scenario.OriginName(0), scenario.OriginName(1)
	s.fill()
	s.goal(first, 0.8, 3)
	s.goal(second, 0.8, 3)
	s.strike(first-0.7, length, pause(o0))
	s.strike(first-0.7, length, pause(s.link(0.05).ID))
	s.strike(s.part(0.38), length, kill(o1, scenario.DiskEmpty))
	s.strike(s.part(0.5), length, kill(o0, scenario.DiskOld))
	s.strike(second-0.7, length, cut(o1, scenario.FromAll))
	s.strike(second-0.7, length, kill(s.link(0.35).ID, scenario.DiskKept))
	s.strike(s.part(0.83), length, cut(o0, scenario.FromLinks))
}

// starvedNodes starves links on an ordinary evening, then the leader, and then an origin and other links at a goal.
func (s *script) starvedNodes() {
	goal := s.part(0.7)
	s.fill()
	s.goal(goal, 0.8, 3)
	for _, round := range []float64{0.05, 0.4, 0.7} {
		s.strike(s.part(0.25), s.part(0.2), starve(s.link(round).ID, 5))
		s.strike(goal-1, s.part(0.17), starve(s.link(round+0.1).ID, 10))
	}
	s.strike(s.part(0.5), s.part(0.125), starve(scenario.Leader, 2))
	s.strike(goal-s.part(0.04), s.part(0.17), starve(scenario.OriginName(1), 2))
}

func (s *script) failover() {
	s.fill()
	s.inTurn(s.part(0.18), s.part(0.74), 0.4, kill(scenario.Leader, scenario.DiskKept), pause(scenario.Leader),
		cut(scenario.Leader, scenario.FromControllers), cut(scenario.Leader, scenario.FromLinks), kill(scenario.Leader, scenario.DiskEmpty),
		kill(scenario.Follower, scenario.DiskOld), cut(s.link(0.27).ID, scenario.FromControllers))
	for i := range s.Controllers {
		s.strike(s.part(0.76), s.part(0.08), kill(scenario.ControllerName(i), scenario.DiskKept))
	}
}

func (s *script) twoAtOnce() {
	s.fill()
	s.goal(s.part(0.25)-1, 0.8, 3)
	for i, pair := range [][2]scenario.Event{
		{kill(scenario.Leader, scenario.DiskKept), kill(scenario.Follower, scenario.DiskKept)},
		{pause(scenario.Leader), cut(scenario.Follower, scenario.FromAll)},
		{kill(scenario.Leader, scenario.DiskEmpty), kill(scenario.Follower, scenario.DiskOld)},
	} {
		for _, e := range pair {
			s.strike(s.part(0.25*float64(i+1)), s.part(0.07), e)
		}
	}
}

func (s *script) otherLadder() {
	s.Ladder = plan.Ladder{350, 900, 1100, 1600, 3000, 3500, 6000, 9500, 16000}
	for _, viewer := range s.Viewers {
		*viewer.MaxRung = plan.Rung(2 + s.random.IntN(len(s.Ladder)-2))
	}
	s.matchNight()
}

func (s *script) unequalLinks() {
	factors := []float64{0.15, 0.3, 0.5, 0.8, 1.25, 3}
	for i, link := range s.random.Perm(len(s.Links)) {
		s.Links[link].Kbps = scaled(s.Links[link].Kbps, factors[(i+3)%len(factors)])
	}
	s.matchNight()
}

func (s *script) unevenSegments() {
	s.varySizes(0.2, 1.9)
	s.matchNight()
}

func (s *script) hopping() {
	s.addCamerasUpTo(12)
	for len(s.Feeds) < 100 {
		s.addReplay(max(0, s.part(s.between(-0.4, 0.8))), 2+s.random.IntN(5))
	}
	everyone := make([]int, len(s.Viewers))
	for viewer := range everyone {
		everyone[viewer] = viewer
	}
	s.hop(everyone)
}

// manyFeeds has a far larger catalogue than any one link's phones watch. Half of its clips arrive during the evening.
func (s *script) manyFeeds() {
	goal := s.part(0.58)
	s.varyScenes(0.45)
	s.addCamerasUpTo(30)
	for range 100 {
		s.addReplay(max(0, s.part(s.between(-1, 1))), 1+s.random.IntN(10))
	}
	s.fill()
	s.hop(s.some(1.0/3, len(s.Viewers)))
	s.goal(goal, 0.8, 3)
	s.strike(goal+1.2, s.part(0.08), kill(scenario.OriginName(0), scenario.DiskKept))
}

func (s *script) halfTime() {
	s.tuneIn()
	s.walk(0.4, s.part(0.25), s.part(0.75))
}

// overload throttles the home end's links, and then has the fans who had not yet tuned in do so, there and everywhere.
func (s *script) overload() {
	for viewer := range s.Viewers {
		if viewer%3 == 0 {
			s.tapCamera(s.part(s.between(0.4, 0.5)), viewer)
		} else {
			s.tapCamera(s.between(0, s.rampS()), viewer)
		}
	}
	homeEnd := s.Links[:(len(s.Links)+2)/3]
	if len(s.Links) >= 6*tiers {
		homeEnd = s.Links[:3*tiers]
	}
	// Each link is left room for the lowest rung of half the fans whose strongest path it is.
	fans := map[string]int{}
	for _, viewer := range s.Viewers {
		fans[strongest(viewer.Paths)]++
	}
	for _, link := range homeEnd {
		kbps := min(link.Kbps, scaled(s.Ladder[0], 0.5*float64(fans[link.ID])))
		s.strike(s.part(0.3), s.part(0.4), scenario.Event{Do: scenario.Rate, Node: link.ID, Kbps: kbps})
	}
}

func (s *script) soak() {
	const roundS = 150
	s.fill()
	for round := range int(s.DurationS / roundS) {
		at, link := float64(round)*roundS, s.link(s.random.Float64())
		s.goal(at+45, 0.8, 3)
		// Few of these restart a process, since a restart would hide what it leaks.
		s.strike(at+100, 6, []scenario.Event{pause(scenario.Leader), sag(link, 0), cut(link.ID, scenario.FromAll), kill(s.link(0).ID, scenario.DiskKept)}[round%4])
	}
}
