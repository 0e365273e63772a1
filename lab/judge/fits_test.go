package judge

import (
	"slices"
	"testing"

	"github.com/kestrel-fabric/kestrel/lab/scenario"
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
		"too heavy two segments ago":   {15, 9.6, 0, 1},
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

// The link carries 1,235 kbit/s, and the first viewer needs 1,000 for one rung under its fair one. The second's scene is so light that
// it could take 360, at a rung above its fair one. But it is owed only 90.
func TestANeighbourThatCouldTakeMoreThanItIsOwedExcusesNobody(t *testing.T) {
	s, err := scenario.Parse([]byte(`{
		"name": "test", "duration_s": 4, "ladder_kbps": [100, 200, 400, 800], "size_factors": [2.5, 0.9], "controllers": 3, "origins": 2,
		"feeds": [{"id": "main", "kind": "live"}], "links": [{"id": "L0", "kbps": 1300}],
		"viewers": [{"id": 0, "paths": {"L0": 9000}}, {"id": 1, "paths": {"L0": 410}}],
		"events": [{"at_s": 0, "do": "watch", "viewer": 0, "feed": "main"}, {"at_s": 0, "do": "watch", "viewer": 1, "feed": "main"}]
	}`))
	if err != nil {
		t.Fatal(err)
	}
	v := &Verdict{s: s}
	for seq, w := range s.Viewings() {
		v.viewings = append(v.viewings, viewing{Viewing: w, segments: []*segment{{Seq: seq}}})
	}
	v.solveOptima()
	if fair, fits := v.fairRung(0, 3), v.fittingRung(0, 3); fair != 3 || fits != 2 {
		t.Errorf("the fair rung is %d, and rung %d fits", fair, fits)
	}
}
