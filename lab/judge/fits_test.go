package judge

import (
	"slices"
	"testing"
)

// The viewer's fair rung is 2, and it plays seq 17 at rung 0. Its links carry 1,900 kbit/s, and rung 1 is 200 at nominal size.
func TestTwoRungsUnderFairAreExcusedOnlyWhereOneUnderDoesNotFit(t *testing.T) {
	for name, c := range map[string]struct {
		heavy        int // the seq
		weight, loss float64
		breaches     float64
	}{
		"nominal":                      {17, 1, 0, 1},
		"heavy, but it just fits":      {17, 9.4, 0, 1},
		"too heavy":                    {17, 9.6, 0, 0},
		"too heavy for what is left":   {17, 9.4, 2, 0},
		"lossy, but it fits":           {17, 9, 2, 1},
		"too heavy a moment ago":       {16, 9.6, 0, 0},
		"too heavy ten seconds ago":    {11, 9.6, 0, 1},
		"too heavy only from the next": {18, 9.6, 0, 1},
	} {
		r := flawless(t)
		s := r.Scenario
		s.SizeFactors = slices.Repeat([]float64{1}, 20)
		s.SizeFactors[c.heavy], s.Links[0].LossPercent, s.Links[1].LossPercent = c.weight, c.loss, c.loss
		for seq := range r.segments {
			r.playAt(seq, 2)
		}
		r.playAt(17, 0)
		v := r.Judge()
		broken := len(v.Promises[service].Breaches)
		if m := v.Measures; m["two_under_fair"] != 1 || m["two_under_needlessly"] != c.breaches || broken != int(c.breaches) {
			t.Errorf("%s: %v two under, %v needlessly, and %d rules broken", name, m["two_under_fair"], m["two_under_needlessly"], broken)
		}
	}
}
