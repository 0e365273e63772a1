package evening

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// radio is a kind of network: a typical link's delay one way, its jitter, and its loss each way.
type radio struct{ delayMs, jitterMs, lossPercent float64 }

var (
	clean     = radio{3, 1, 0}
	good      = radio{8, 3, 0.1}
	lossy     = radio{15, 10, 0.5}
	veryLossy = radio{30, 20, 2}
)

// useRadio puts every link on that network, and makes the phones imperfect. Six in ten are web pages, which cannot read
// their signal. The others read the radio's link speed, which is well above what it carries. One in ten is cold.
func (s *script) useRadio(r radio) {
	for i := range s.Links {
		link := &s.Links[i]
		link.DelayMs, link.JitterMs, link.LossPercent = math.Round(r.delayMs*s.between(0.6, 1.4)), r.jitterMs, r.lossPercent
	}
	for i := range s.Viewers {
		factor := 0.0
		if s.random.Float64() >= 0.6 {
			factor = math.Round(100*s.between(1, 3)) / 100
		}
		s.Viewers[i].SignalFactor, s.Viewers[i].Cold = &factor, s.random.IntN(10) == 0
	}
}

// lossyNight is match night on that network, with segments as uneven as a real encoder's.
func lossyNight(r radio) func(*script) {
	return func(s *script) {
		s.useRadio(r)
		s.varyScenes(0.4)
		s.matchNight()
	}
}

// varyScenes makes the segments run light or heavy for up to 10 s on end, by up to so much of their nominal size.
// Each heavy scene has a light one to match, so the sizes average 1.
func (s *script) varyScenes(most float64) {
	var scenes [][]float64
	for range 5 {
		by, segments := math.Round(100*s.between(0, most))/100, 1+s.random.IntN(5)
		scenes = append(scenes, slices.Repeat([]float64{1 + by}, segments), slices.Repeat([]float64{1 - by}, segments))
	}
	s.random.Shuffle(len(scenes), func(i, j int) { scenes[i], scenes[j] = scenes[j], scenes[i] })
	s.SizeFactors = slices.Concat(scenes...)
}

func pick[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// drawHall sizes a hall that is quick to simulate, with 1.6 to 3.6 Mbit/s of wire for each seat.
func drawHall(seed uint64) Options {
	random := rand.New(rand.NewPCG(seed, 1))
	o := Options{Seats: 200 + random.IntN(501), Links: 5 + random.IntN(8), Controllers: pick(random, 3, 3, 5), DurationS: 100}
	o.LinkKbps = plan.Kbps(o.Seats * (1600 + random.IntN(2000)) / o.Links)
	return o
}

// randomNight draws the links' rates, the ladder, the pictures, the network, the fans and the faults.
func (s *script) randomNight() {
	unequal := pick(s.random, 0, 0.3, 0.6)
	for i, link := range s.Links {
		s.Links[i].Kbps = scaled(link.Kbps, math.Exp(unequal*s.random.NormFloat64()))
	}
	s.drawPictures()
	s.useRadio(pick(s.random, clean, good, lossy, veryLossy))

	s.Feeds = nil
	s.addCamerasUpTo(pick(s.random, 1, 3, 6, 12))
	for range s.random.IntN(30) {
		s.addReplay(max(0, s.part(s.between(-1, 1))), 1+s.random.IntN(10))
	}
	s.fill()
	s.hop(s.some(pick(s.random, 0, 0.05, 0.3), len(s.Viewers)))
	s.walk(pick(s.random, 0, 0, 0.1), s.part(0.3), s.part(0.7))
	s.fade(pick(s.random, 0, 0.02, 0.1))
	for _, at := range []float64{s.between(0.2, 0.45), s.between(0.68, 0.85)}[:1+s.random.IntN(2)] {
		s.goal(s.part(at), s.between(0.4, 1), s.between(1, 5))
	}
	s.starving = true
	s.drawFaults()
}

func (s *script) drawPictures() {
	s.Ladder = plan.Ladder{pick[plan.Kbps](s.random, 500, 800, 800)}
	for top := s.Ladder[0]; top < 6500; {
		top = scaled(top, s.between(1.5, 2.2)) / 50 * 50
		s.Ladder = append(s.Ladder, top)
	}
	for _, viewer := range s.Viewers {
		*viewer.MaxRung = s.Ladder.Top() - pick[plan.Rung](s.random, 0, 0, 0, 1, 1, 2)
	}
	s.varyScenes(pick(s.random, 0.1, 0.3, 0.5))
	other := math.Round(s.between(70, 98)) / 1000
	s.PartShares = slices.Repeat([]float64{other}, scenario.Parts)
	s.PartShares[0] = 1 - other*(scenario.Parts-1)
	s.LiveDelayS = pick(s.random, 1, 2.5, 2.5, 4)
}
