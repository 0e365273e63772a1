package evening

import (
	"cmp"
	"math"
	"slices"
	"strconv"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// The stands are a ring of sections, each with a link on each of its tiers. One section or tier is one unit of length.
const tiers = 3

// spot is a place in the stands.
type spot struct{ around, up float64 }

func (s *script) sections() float64 { return math.Ceil(float64(len(s.Links)) / tiers) }

func (s *script) buildHall(o Options) {
	for i := range o.Links {
		s.Links = append(s.Links, scenario.Link{
			ID: "L" + strconv.Itoa(i), Kbps: scaled(o.LinkKbps, s.between(0.9, 1.1)), DelayMs: float64(2 + s.random.IntN(5)),
		})
	}
	screens := []plan.Rung{3, 4, 4, 4, 5, 5, 5, 5, 5, 5}
	for i := range o.Seats {
		s.spots = append(s.spots, s.anySeat())
		s.Viewers = append(s.Viewers, scenario.Viewer{ID: i, Paths: s.pathsFrom(s.spots[i]), MaxRung: new(screens[s.random.IntN(len(screens))])})
	}
}

func scaled(kbps plan.Kbps, factor float64) plan.Kbps { return plan.Kbps(float64(kbps) * factor) }

// anySeat draws a seat. The home end, at section 0, is over three times as full as the away end.
func (s *script) anySeat() spot {
	for {
		if turn := s.random.Float64(); s.between(0, 1.55) < 1+0.55*math.Cos(2*math.Pi*turn) {
			return spot{turn * s.sections(), s.between(0, float64(min(tiers, len(s.Links))))}
		}
	}
}

// pathsFrom gives a phone its two or three nearest links. A signal falls with distance, and bodies get in its way.
func (s *script) pathsFrom(at spot) scenario.Paths {
	type reach struct {
		link     int
		distance float64
	}
	var near []reach
	sections := int(s.sections())
	for offset := range min(sections, 3) {
		section := (int(at.around) + offset - 1 + sections) % sections
		across := math.Remainder(float64(section)+0.5-at.around, s.sections())
		for link := section * tiers; link < min(section*tiers+tiers, len(s.Links)); link++ {
			near = append(near, reach{link, math.Hypot(across, float64(link%tiers)+0.5-at.up)})
		}
	}
	slices.SortStableFunc(near, func(a, b reach) int { return cmp.Compare(a.distance, b.distance) })
	if nearest := s.Links[near[0].link]; nearest.IsRadio() {
		return scenario.Paths{nearest.ID: s.soloAt(near[0].distance)}
	}
	paths := scenario.Paths{}
	for _, r := range near[:min(len(near), 2+s.random.IntN(2))] {
		paths[s.Links[r.link].ID] = min(max(scaled(70_000, math.Exp(s.random.NormFloat64()/2-2.4*r.distance)), 1500), 100_000)
	}
	return paths
}

// varySizes draws how heavy the segments are. They reach both ends of the range, and average about 1.
func (s *script) varySizes(least, most float64) {
	heavy := (1 - least) / (most - least) // the share of segments that must be the heaviest if the rest are the lightest
	s.SizeFactors = []float64{least, most}
	for range 29 {
		if reach := s.random.Float64(); s.random.Float64() < heavy {
			s.SizeFactors = append(s.SizeFactors, 1+reach*(most-1))
		} else {
			s.SizeFactors = append(s.SizeFactors, 1-reach*(1-least))
		}
	}
	var sum float64
	for _, factor := range s.SizeFactors {
		sum += factor
	}
	excess := (sum - float64(len(s.SizeFactors))) / 29
	for i := 2; i < len(s.SizeFactors); i++ {
		s.SizeFactors[i] = math.Round(1000*min(max(s.SizeFactors[i]-excess, least), most)) / 1000
	}
	s.random.Shuffle(len(s.SizeFactors), func(i, j int) { s.SizeFactors[i], s.SizeFactors[j] = s.SizeFactors[j], s.SizeFactors[i] })
}
