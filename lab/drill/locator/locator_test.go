package locator

import (
	"fmt"
	"math"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/lab/drill/crowd"
	"github.com/kestrel-fabric/kestrel/lab/drill/cue"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

var first, second = netip.MustParseAddr("10.0.0.1"), netip.MustParseAddr("10.0.0.2")

// Viewer 0 is never mentioned.
func roamer(terms scenario.Locator) *reporter {
	stays := []crowd.Stay{{SoloKbps: 100_000, Address: first}, {FromS: 10, Address: first}, {FromS: 12, Radio: 1, SoloKbps: 50_000, Address: second}}
	return newReporter(Part{Locator: terms, Links: []string{"north", "south"}, Stays: [][]crowd.Stay{nil, stays}}, time.Unix(-5, 0))
}

func TestARoamIsToldLateAndAGapNever(t *testing.T) {
	r, got := roamer(scenario.Locator{AfterS: 3}), []string{}
	for nowS := float64(beforeStartS); nowS < 30; nowS++ {
		for _, s := range r.due(cue.Clock{Zero: time.Unix(0, 0)}, nowS) {
			got = append(got, fmt.Sprintf("%v: %s on %s since %d at %d", nowS, s.Address, s.Radio, s.Since.Unix(), s.Kbps))
		}
	}
	if want := []string{"-1: 10.0.0.1 on north since -5 at 0", "15: 10.0.0.2 on south since 12 at 0"}; !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
}

func TestRatesComeAsOftenAndAsWrongAsAsked(t *testing.T) {
	r := roamer(scenario.Locator{RateEveryS: 2, RateError: 0.3})
	var count, squares float64
	for nowS := 12.0; nowS < 4012; nowS++ {
		for _, s := range r.due(cue.Clock{}, nowS) {
			count, squares = count+1, squares+math.Pow(math.Log(float64(s.Kbps)/50_000), 2)
		}
	}
	if sigma := math.Sqrt(squares / count); count != 2000 || math.Abs(sigma-0.3) > 0.02 {
		t.Errorf("%v rates, with a sigma of %.3f", count, sigma)
	}
}
