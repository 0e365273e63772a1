package evening

import (
	"maps"
	"math"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// These evenings check the promises with orders of faults that the others lack. Their halls are small enough for two cores,
// and their links so roomy that the fair rung is a high one, which tries the second half of promise 5.

// seatRing replaces the stands with a plain ring: each seat reaches the next two or three links, and taps one of three
// cameras within 5 s. A share of the phones has weak paths.
func (s *script) seatRing(delayMs, jitterMs, lossPercent, weak float64) {
	s.Feeds, s.SizeFactors = nil, nil
	s.addCameras("main", "side", "net")
	for range 17 {
		s.SizeFactors = append(s.SizeFactors, math.Round(s.between(800, 1200))/1000)
	}
	for i, link := range s.Links { // the stands' links are within a tenth of their typical rate, and these within a fifth
		s.Links[i] = scenario.Link{ID: link.ID, Kbps: 2*link.Kbps - s.linkKbps, DelayMs: delayMs, JitterMs: jitterMs, LossPercent: lossPercent}
	}
	for i := range s.Viewers {
		least, most := 8000.0, 50_000.0
		if s.random.Float64() < weak {
			least, most = 1200, 4000
		}
		paths := scenario.Paths{}
		for k := range pick(s.random, 2, 2, 3) {
			paths[s.ringLink(i+k)] = plan.Kbps(s.between(least, most))
		}
		s.Viewers[i] = scenario.Viewer{ID: i, Paths: paths, SignalFactor: new(pick(s.random, 0.0, 0, 1, 2))}
		s.tap(s.between(0, 5), i, s.ringCamera())
	}
}

func (s *script) ringLink(i int) string { return s.Links[i%len(s.Links)].ID }

func (s *script) ringCamera() string { return s.Feeds[s.random.IntN(3)].ID }

// strikeSoon begins a fault within half a second of a time.
func (s *script) strikeSoon(at, seconds float64, e scenario.Event) {
	s.strike(at+s.between(0, 0.5), seconds, e)
}

// ringGoal has one fan in so many tap a replay, and return to a camera after it.
func (s *script) ringGoal(at float64, every int) {
	if at >= s.DurationS {
		return
	}
	replay := s.addReplay(at-0.1, 6)
	for fan := 0; fan < len(s.Viewers); fan += every {
		s.tap(at+s.between(0, 1.5), fan, replay)
		s.tap(at+s.between(13, 15), fan, s.ringCamera())
	}
}

func (s *script) silentRate(link int, kbps plan.Kbps) scenario.Event {
	return scenario.Event{Do: scenario.Rate, Node: s.ringLink(link), Kbps: kbps, Silent: true}
}

func (s *script) fences() {
	s.seatRing(3, 1, 0, 0.1)
	s.ringGoal(44, 2)
	deposals := []scenario.Event{pause(scenario.Leader), cut(scenario.Leader, scenario.FromControllers), cut(scenario.Leader, scenario.FromLinks)}
	for i := range 6 {
		at := float64(15 + 15*i)
		s.strikeSoon(at, 3, deposals[i%3])
		s.strikeSoon(at+2.3*float64(i%2), 0.3, kill(s.ringLink(i), scenario.DiskEmpty))
	}
}

func (s *script) outage() {
	s.seatRing(3, 1, 0, 0.1)
	for i := range s.Controllers {
		s.strikeSoon(20, 50, kill(scenario.ControllerName(i), scenario.DiskKept))
	}
	s.ringGoal(40, 3)
	s.strikeSoon(30, 4, kill(s.ringLink(1), scenario.DiskEmpty))
	s.strikeSoon(50, 25, pause(s.ringLink(4)))
}

func (s *script) lastingFaults() {
	s.seatRing(3, 1, 0, 0.1)
	s.strikeSoon(15, 28, pause(s.ringLink(0)))
	s.strikeSoon(15, 28, cut(s.ringLink(3), scenario.FromControllers))
	s.strikeSoon(50, 28, cut(s.ringLink(1), scenario.FromLinks))
	s.strikeSoon(50, 28, corrupt(s.ringLink(4)))
	s.strikeSoon(85, 28, s.silentRate(2, 6000))
	s.strikeSoon(85, 28, starve(s.ringLink(5), 3))
	s.strikeSoon(118, 25, starve(scenario.OriginName(0), 2))
}

func (s *script) lossyFaults() {
	s.seatRing(20, 10, 1, 0.25)
	for _, fan := range s.random.Perm(len(s.Viewers))[:min(10, len(s.Viewers))] {
		paths := maps.Clone(s.Viewers[fan].Paths)
		paths[strongest(paths)] = 300
		s.add(s.between(15, 60), scenario.Event{Do: scenario.Move, Viewer: fan, Paths: paths, Silent: true})
	}
	s.strikeSoon(25, 30, s.silentRate(0, 0))
	s.strikeSoon(26, 5, kill(scenario.Leader, scenario.DiskKept))
	s.strikeSoon(65, 25, pause(s.ringLink(3)))
}

func (s *script) restless() {
	s.seatRing(8, 3, 0.1, 0.1)
	for fan := 0; fan < len(s.Viewers); fan += 2 {
		for at := 12 + s.between(1.5, 14); at < s.DurationS; at += s.between(1.5, 14) {
			move := pick(s.random,
				scenario.Event{Do: scenario.Watch, Feed: s.ringCamera()},
				scenario.Event{Do: scenario.Seek, BackS: math.Round(s.between(100, 600)) / 100},
				scenario.Event{Do: scenario.Seek, Feed: s.ringCamera()},
				scenario.Event{Do: scenario.Seek, Speed: 0.5},
				scenario.Event{Do: scenario.Seek, Speed: 0.25},
			)
			move.Viewer = fan
			s.add(at, move)
		}
	}
	for i := range 6 {
		at, link := float64(18+13*i), s.ringLink(i)
		s.strikeSoon(at, 9, []scenario.Event{pause(link), kill(link, scenario.DiskEmpty), corrupt(link), s.silentRate(i, 0)}[i%4])
		node := []string{scenario.Leader, scenario.OriginName(0), scenario.Leader, scenario.OriginName(1)}[i%4]
		s.strikeSoon(at+1, 5, pick(s.random, kill(node, scenario.DiskKept), pause(node), cut(node, scenario.FromAll)))
	}
}
