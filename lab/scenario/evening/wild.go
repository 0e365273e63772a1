package evening

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// A wild night is a random night with a few oddities, each of which takes one part of the scenario format to its limits. All of
// them at once would leave no fan covered by any promise, and would hide which of them did the harm. So an evening has about
// three, and its name lists them.
//
// It stays within what a venue file accepts and the promises cover: an odd number of controllers of which only a minority loses
// its disk, some origin always up, no tap on a replay that does not exist yet, and no stop of a hall's only link, on whose word
// a new leader would have to claim.

// WildNight is that evening's name.
const WildNight = "wild-night"

// stage orders the oddities, since each builds on what the earlier ones have settled.
type stage int

const (
	ofVenue stage = iota // the ladder and the nodes, before the links are sized
	ofSeats              // the links and the phones
	ofEvening
)

type oddity struct {
	name  string
	stage stage
	apply func(*script)
}

var oddities = []oddity{
	{"few-rungs", ofVenue, func(s *script) { s.drawLadder(s.around(300, 2500), 1+s.random.IntN(3), 1.5, 4) }},
	{"many-rungs", ofVenue, func(s *script) { s.drawLadder(s.around(100, 800), 8+s.random.IntN(plan.MaxRungs-7), 1.03, 1.5) }},
	{"thin-rungs", ofVenue, func(s *script) { s.drawLadder(s.around(70, 200), 3+s.random.IntN(5), 1.3, 2.5) }},
	{"wild-sizes", ofVenue, (*script).wildSizes},
	{"wild-parts", ofVenue, (*script).wildParts},
	{"near-live", ofVenue, func(s *script) { s.LiveDelayS = toMillisecond(s.between(0.6, 1.5)) }},
	{"far-live", ofVenue, func(s *script) { s.LiveDelayS = toMillisecond(s.between(4, 6)) }},
	{"origins", ofVenue, func(s *script) { s.Origins = pick(s.random, 1, 3, 4) }},

	{"scarce", ofSeats, func(s *script) { s.sizeLinks(s.between(0.6, 1.6)) }},
	{"plenty", ofSeats, func(s *script) { s.sizeLinks(s.around(8, 30)) }},
	{"unequal", ofSeats, (*script).veryUnequal},
	{"mixed-radios", ofSeats, (*script).mixedRadios},
	{"far", ofSeats, func(s *script) { s.everyRadio(radio{s.between(40, 120), s.between(0, 30), 0}) }},
	{"jitter", ofSeats, func(s *script) { s.everyRadio(radio{s.between(0, 10), s.between(30, 120), 0}) }},
	{"loss", ofSeats, func(s *script) { s.everyRadio(radio{s.between(0, 20), s.between(0, 10), s.between(2, 6)}) }},
	{"one-path", ofSeats, func(s *script) { s.scatterPaths(1, 1) }},
	{"many-paths", ofSeats, func(s *script) { s.scatterPaths(3, plan.MaxPaths+2) }},
	{"weak-paths", ofSeats, (*script).weakPaths},
	{"false-signals", ofSeats, (*script).falseSignals},
	{"cold", ofSeats, func(s *script) { s.everyViewer(func(v *scenario.Viewer) { v.Cold = true }) }},
	{"screens", ofSeats, (*script).anyScreens},

	{"catalogue", ofEvening, (*script).largeCatalogue},
	{"long-replays", ofEvening, (*script).longReplays},
	{"same-instant", ofEvening, func(s *script) { s.goal(s.part(s.between(0.2, 0.8)), 1, 0) }},
	{"fidgeting", ofEvening, (*script).fidget},
	{"rewinding", ofEvening, func(s *script) { s.goalSeenAgain(s.part(s.between(0.3, 0.7))) }},
	{"scrubbing", ofEvening, (*script).scrub},
	{"roaming", ofEvening, (*script).roam},
	{"fading", ofEvening, (*script).flicker},
	{"flapping", ofEvening, (*script).flap},
	{"for-good", ofEvening, (*script).failForGood},
	{"any-rate", ofEvening, (*script).anyRates},
	{"long-faults", ofEvening, (*script).longFaults},
}

// Oddities lists those of a wild night.
func Oddities(s *scenario.Scenario) []string { return strings.Fields(s.Name)[1:] }

// drawWildHall sizes a hall that takes a few seconds to simulate, from one link to many.
func drawWildHall(seed uint64) Options {
	s := script{random: rand.New(rand.NewPCG(seed, 2))}
	return Options{
		Seats: int(s.around(15, 200)), Links: int(s.around(1, 16) + 0.5), LinkKbps: 100_000, // the evening sizes its links itself
		Controllers: pick(s.random, 1, 3, 3, 3, 5, 7), DurationS: float64(60 + s.random.IntN(31)),
	}
}

// around draws a number of which every order of magnitude is as likely.
func (s *script) around(least, most float64) float64 {
	return math.Exp(s.between(math.Log(least), math.Log(most)))
}

func (s *script) wildNight() {
	drawn := slices.DeleteFunc(slices.Clone(oddities), func(oddity) bool { return s.random.IntN(len(oddities)) >= 3 })
	apply := func(stage stage) {
		for _, o := range drawn {
			if o.stage == stage {
				s.Name += " " + o.name
				o.apply(s)
			}
		}
	}
	s.drawPictures()
	s.LiveDelayS = 0
	apply(ofVenue)
	s.leaveNoPartEmpty()

	s.useRadio(pick(s.random, clean, clean, good, lossy))
	s.sizeLinks(s.between(2, 5))
	apply(ofSeats)

	s.Feeds = nil
	s.addCamerasUpTo(pick(s.random, 1, 3, 6))
	s.fill()
	if s.random.IntN(3) > 0 {
		s.goal(s.part(s.between(0.2, 0.8)), s.between(0.3, 1), s.between(1, 5))
	}
	apply(ofEvening)
	if s.starving = true; s.random.IntN(3) > 0 {
		s.deal(1, s.controllerEpisodes(), 3, 40)
		s.deal(min(1, s.Origins-1), s.originEpisodes(), 8, 40)
		s.deal(1, s.linkEpisodes(), 5, 40)
	}
	if len(s.Links) == 1 {
		s.Events = slices.DeleteFunc(s.Events, func(e scenario.Event) bool { return e.Node == s.Links[0].ID && e.Do != scenario.Rate })
	}
}

// leaveNoPartEmpty keeps each part longer than its padding. One with no bytes would mean that its segment has ended.
func (s *script) leaveNoPartEmpty() {
	least := 2 * media.PartAlign / (float64(s.Ladder[0].Bytes(plan.SegmentTime)) * slices.Min(s.PartShares))
	for i, factor := range s.SizeFactors {
		s.SizeFactors[i] = max(factor, least)
	}
}

func (s *script) everyViewer(change func(*scenario.Viewer)) {
	for i := range s.Viewers {
		change(&s.Viewers[i])
	}
}

func (s *script) drawLadder(lowest float64, rungs int, leastStep, mostStep float64) {
	s.Ladder = plan.Ladder{plan.Kbps(lowest)}
	for len(s.Ladder) < rungs && s.Ladder[s.Ladder.Top()] < 12_000 {
		s.Ladder = append(s.Ladder, scaled(s.Ladder[s.Ladder.Top()], s.between(leastStep, mostStep)))
	}
	s.everyViewer(func(v *scenario.Viewer) { v.MaxRung = nil })
}

// wildSizes has segments from nearly empty to two and a half times nominal, one by one or in long scenes.
func (s *script) wildSizes() {
	most, longest := s.between(1.5, 2.5), pick(s.random, 1, 8)
	s.varySizes(s.around(0.01, 0.5), most)
	var factors []float64
	for _, factor := range s.SizeFactors {
		factors = append(factors, slices.Repeat([]float64{factor}, longest)...)
	}
	s.SizeFactors = factors
}

// wildParts puts a segment's bytes anywhere in it, and as much as four fifths of them in one part.
func (s *script) wildParts() {
	weights, sum := make([]float64, scenario.Parts), 0.0
	for i := range weights {
		weights[i] = s.around(0.2, 1)
	}
	weights[pick(s.random, 0, 0, s.random.IntN(scenario.Parts))] = s.around(0.2, 16)
	for _, weight := range weights {
		sum += weight
	}
	for i, weight := range weights {
		s.PartShares[i] = weight / sum
	}
}

// sizeLinks gives the hall so many times the lowest rung for each seat.
func (s *script) sizeLinks(rungs float64) {
	for i := range s.Links {
		s.Links[i].Kbps = scaled(s.Ladder[0], max(rungs*float64(len(s.Viewers))/float64(len(s.Links)), 2)*s.between(0.9, 1.1))
	}
}

func (s *script) veryUnequal() {
	for i, link := range s.Links {
		s.Links[i].Kbps = max(1, scaled(link.Kbps, s.around(0.03, 5)))
	}
}

func (s *script) everyRadio(r radio) {
	for i := range s.Links {
		s.Links[i].DelayMs, s.Links[i].JitterMs, s.Links[i].LossPercent = math.Round(r.delayMs), math.Round(r.jitterMs), toMillisecond(r.lossPercent)
	}
}

// mixedRadios gives each link a network of its own, so that one phone's paths differ widely.
func (s *script) mixedRadios() {
	for i := range s.Links {
		r := pick(s.random, radio{}, clean, lossy, veryLossy, radio{100, 20, 0}, radio{5, 80, 0}, radio{5, 2, 10})
		s.Links[i].DelayMs, s.Links[i].JitterMs, s.Links[i].LossPercent = r.delayMs, r.jitterMs, r.lossPercent
	}
}

// anyPaths reaches some links anywhere in the hall.
func (s *script) anyPaths(least, most int) scenario.Paths {
	paths := scenario.Paths{}
	for _, link := range s.random.Perm(len(s.Links))[:min(len(s.Links), least+s.random.IntN(most-least+1))] {
		paths[s.Links[link].ID] = plan.Kbps(s.around(1500, 100_000))
	}
	return paths
}

func (s *script) scatterPaths(least, most int) {
	s.everyViewer(func(v *scenario.Viewer) { v.Paths = s.anyPaths(least, most) })
}

// weakened has the same links, each with a ceiling between two multiples of the lowest rung.
func (s *script) weakened(paths scenario.Paths, least, most float64) scenario.Paths {
	weak := scenario.Paths{}
	for _, link := range slices.Sorted(maps.Keys(paths)) {
		weak[link] = scaled(s.Ladder[0], s.around(least, most))
	}
	return weak
}

func (s *script) weakPaths() {
	s.everyViewer(func(v *scenario.Viewer) { v.Paths = s.weakened(v.Paths, 0.1, 5) })
}

func (s *script) falseSignals() {
	s.everyViewer(func(v *scenario.Viewer) { v.SignalFactor = new(toMillisecond(s.around(0.2, 30))) })
}

func (s *script) anyScreens() {
	s.everyViewer(func(v *scenario.Viewer) { v.MaxRung = new(plan.Rung(s.random.IntN(len(s.Ladder)))) })
}

func (s *script) largeCatalogue() {
	s.addCamerasUpTo(len(s.Feeds) + s.random.IntN(25))
	for range 20 + s.random.IntN(100) {
		s.addReplay(max(0, s.part(s.between(-1, 1))), 1+s.random.IntN(6))
	}
	s.hop(s.some(s.between(0.2, 1), len(s.Viewers)))
}

func (s *script) longReplays() {
	at := s.part(s.between(0, 0.4))
	replay := s.addReplay(at, 30+s.random.IntN(60))
	for _, viewer := range s.some(0.6, len(s.Viewers)) {
		s.tap(at+s.between(0.001, 20), viewer, replay)
	}
}

// fidget has fans tap, tap the same again and leave in bursts, faster than a first part can come.
func (s *script) fidget() {
	for _, viewer := range s.some(s.between(0.1, 1), len(s.Viewers)) {
		at := s.between(0, s.DurationS)
		for range 2 + s.random.IntN(15) {
			if at += s.around(0.005, 1.5); s.random.IntN(4) == 0 {
				s.add(at, scenario.Event{Do: scenario.Leave, Viewer: viewer})
			} else {
				s.tapCamera(at, viewer)
			}
		}
		s.tapCamera(at+0.1, viewer)
	}
}

// scrub has fans seek in bursts, by any amount, at any speed, and on any camera.
func (s *script) scrub() {
	for _, viewer := range s.some(s.between(0.1, 1), len(s.Viewers)) {
		at := s.between(s.rampS(), s.DurationS)
		for range 1 + s.random.IntN(10) {
			at += s.around(0.02, 8)
			s.add(at, scenario.Event{
				Do: scenario.Seek, Viewer: viewer, Feed: pick(s.random, "", "", s.anyCamera()), BackS: toMillisecond(pick(s.random, 0, s.around(0.1, 100))),
				Rough: s.random.IntN(2) == 0, Speed: pick(s.random, 0, 0, 0.5, 0.25),
			})
		}
	}
}

// roam has fans turn up anywhere in the hall, now and then out of reach of every link.
func (s *script) roam() {
	for _, viewer := range s.some(s.between(0.1, 0.8), len(s.Viewers)) {
		for at := s.between(0, 20); at < s.DurationS; at += s.around(0.2, 40) {
			s.add(at, scenario.Event{Do: scenario.Move, Viewer: viewer, Paths: s.anyPaths(0, 3)})
		}
	}
}

// flicker changes the paths of fans who keep their seats, for better and for worse, and their radios do not notice.
func (s *script) flicker() {
	for _, viewer := range s.some(s.between(0.2, 1), len(s.Viewers)) {
		if slices.ContainsFunc(s.Events, func(e scenario.Event) bool { return e.Do == scenario.Move && e.Viewer == viewer }) {
			continue
		}
		for at := s.between(0, 30); at < s.DurationS; at += s.around(0.5, 60) {
			s.add(at, scenario.Event{Do: scenario.Move, Viewer: viewer, Paths: s.weakened(s.Viewers[viewer].Paths, 0.05, 50), Silent: true})
		}
	}
}

// anyLinkFault is one of each kind that can befall a link.
func (s *script) anyLinkFault(link scenario.Link) scenario.Event {
	return pick(s.random, kill(link.ID, scenario.DiskEmpty), pause(link.ID), starve(link.ID, toMillisecond(s.around(0.5, 90))), corrupt(link.ID),
		cut(link.ID, scenario.FromAll), cut(link.ID, scenario.FromControllers), cut(link.ID, scenario.FromLinks), sag(link, 0), sag(link, s.around(0.01, 0.9)))
}

// flap has one link fail and return many times.
func (s *script) flap() {
	link := s.link(s.random.Float64())
	fault, at := s.anyLinkFault(link), s.part(s.between(0.1, 0.5))
	for range 3 + s.random.IntN(10) {
		seconds := s.around(0.05, 2)
		s.strike(at, seconds, fault)
		at += seconds + s.around(0.51, 3)
	}
}

// failForGood leaves a link failed until the end, or from the very start.
func (s *script) failForGood() {
	link := s.link(s.random.Float64())
	s.Events = slices.DeleteFunc(s.Events, func(e scenario.Event) bool { return e.Node == link.ID })
	s.add(pick(s.random, 0, s.part(s.between(0.1, 0.6))), s.anyLinkFault(link))
}

// anyRates has links slow down and speed up for long, told or not.
func (s *script) anyRates() {
	for _, i := range s.some(s.between(0.2, 1), len(s.Links)) {
		e := sag(s.Links[i], s.around(0.1, 4))
		e.Silent = e.Kbps < s.Links[i].Kbps && s.random.IntN(2) == 0 // a link never sends more than it was told
		s.strike(s.part(s.between(0.1, 0.5)), s.between(5, 40), e)
	}
}

// longFaults outlast the ten seconds after which their fans count as steady again.
func (s *script) longFaults() {
	for _, i := range s.some(0.3, len(s.Links)) {
		s.strike(s.part(s.between(0.1, 0.4)), s.between(15, 35), s.anyLinkFault(s.Links[i]))
	}
}
