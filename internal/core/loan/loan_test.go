package loan

import (
	"math"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

func TestWhatTheOthersLeaveAnEdgeWithNoPlan(t *testing.T) {
	const capacity, lowest = 1000, 300
	for name, c := range map[string]struct {
		told []Claim // by one edge, in turn
		want plan.Kbps
	}{
		"nobody is heard":              {nil, capacity},
		"the sender keeps all":         {[]Claim{{KeepsKbps: capacity}}, 0},
		"it has lent some":             {[]Claim{{KeepsKbps: capacity}, {KeepsKbps: 600}}, 400},
		"one with no plan just has":    {[]Claim{{Asks: true, KeepsKbps: capacity}, {Asks: true, KeepsKbps: 600}}, 0},
		"another has three times more": {[]Claim{{Asks: true, LowestKbps: 3 * lowest}}, 250},
		"and still keeps more":         {[]Claim{{Asks: true, LowestKbps: 3 * lowest, KeepsKbps: 900}}, 100},
		"nonsense makes no room":       {[]Claim{{Asks: true, LowestKbps: math.MinInt, KeepsKbps: -capacity}}, capacity},
	} {
		b := Board{}
		for _, claim := range c.told {
			b.Post(0, 1, Listed, Claims{7: claim})
		}
		if got := b.On(OverdueAfter, 7, capacity, 0).Leave(capacity, lowest); got != c.want {
			t.Errorf("if %s it may take %d, want %d", name, got, c.want)
		}
		if got := b.On(OverdueAfter+1, 7, capacity, 0).Leave(capacity, lowest); got != capacity {
			t.Errorf("if %s and then falls silent, it may take only %d", name, got)
		}
	}
}
