package judge

import (
	"fmt"
	"math"
	"math/bits"
	"math/rand/v2"
	"sort"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// cut is the most that the links can carry to a set of viewers.
func cut(s *scenario.Scenario, set uint) (sum plan.Kbps) {
	for _, link := range s.Links {
		var ceilings plan.Kbps
		for i, viewer := range s.Viewers {
			ceilings += plan.Kbps(set>>i&1) * payload(viewer.Paths[link.ID])
		}
		sum += min(ceilings, payload(link.Kbps))
	}
	return sum
}

// fairRates is the slow twin. The set of viewers that can get least each, beyond what those already settled have,
// settles at that rate; then the next. Nobody takes more than it wants.
func fairRates(s *scenario.Scenario, wants func(viewer int) plan.Kbps) []float64 {
	most := make([]plan.Kbps, 1<<len(s.Viewers))
	for set := range most {
		most[set] = cut(s, uint(set))
		for i := range s.Viewers {
			if set>>i&1 == 1 {
				most[set] = min(most[set], most[set&^(1<<i)]+wants(i))
			}
		}
	}
	rates, everyone := make([]float64, len(s.Viewers)), uint(1)<<len(s.Viewers)-1
	for settled := uint(0); settled != everyone; {
		least, poorest := math.Inf(1), uint(0)
		for set := uint(1); set <= everyone; set++ {
			if each := over(int(most[set|settled]-most[settled]), bits.OnesCount(set)); set&settled == 0 && each < least {
				least, poorest = each, set
			}
		}
		for i := range rates {
			if poorest>>i&1 == 1 {
				rates[i] = least
			}
		}
		settled |= poorest
	}
	return rates
}

func TestOptimumAgreesWithTheSlowTwin(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		s := &scenario.Scenario{Ladder: plan.Ladder{10, 25, 40, 90}}
		for l := range 4 {
			s.Links = append(s.Links, scenario.Link{ID: fmt.Sprint("L", l), Kbps: plan.Kbps(random.IntN(120))})
		}
		var watching []int
		for i := range 6 {
			paths := scenario.Paths{}
			for range 1 + random.IntN(3) {
				paths[s.Links[random.IntN(4)].ID] = plan.Kbps(random.IntN(100))
			}
			s.Viewers, watching = append(s.Viewers, scenario.Viewer{ID: i, Paths: paths}), append(watching, i)
		}
		o := solve(s, 0, watching, nil, make([]float64, 4))
		rungUnder := func(rate float64) int {
			return sort.Search(len(s.Ladder), func(r int) bool { return float64(s.Ladder[r]) > rate }) - 1
		}
		greedy := fairRates(s, func(int) plan.Kbps { return plan.Unlimited })
		for i, rate := range fairRates(s, func(i int) plan.Kbps { return s.Ladder[max(0, rungUnder(float64(cut(s, 1<<i))))] }) {
			if int(o.fair[i]) != rungUnder(rate) || o.uncovered[i] != (greedy[i] < 11) {
				t.Fatalf("seed %d: viewer %d has a fair rate of %v, but rung %d, and uncovered: %t", seed, i, rate, o.fair[i], o.uncovered[i])
			}
		}
	}
}
