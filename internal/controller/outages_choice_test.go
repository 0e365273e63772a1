package controller

import "testing"

// c0's server is back from a cut of 10 s, in which 12 fans hung up. The others hear its edge a second later than it does.
func TestBugAControllerThatWasCutOffDoesNotOverruleThoseThatMissedAMoment(t *testing.T) {
	best := bestOnOutages([]Replica{
		{Name: "c0", HasGap: true, GapSize: 20, CutOff: 12}, {Name: "c1", HasGap: true, GapSize: 1}, {Name: "c2", HasGap: true, GapSize: 1, CutOff: 2},
	})
	if best.Name != "c2" {
		t.Errorf("%s is believed", best.Name)
	}
}
