package judge

import (
	"testing"

	"github.com/kestrel-fabric/kestrel/lab/knownbug"
)

func TestBugAFaultOfAnotherEdgeExcusesNoStall(t *testing.T) {
	if knownbug.Fails(t, "N-check-19") {
		return
	}
	r := onEdges(t, `"edges": 2`, `"edges": 3`, `"node": "e0"`, `"node": "e2"`)
	r.faults[1].Node = "e2"
	r.stallBefore(11, 1.5)
	wantBreach(t, r.Judge(), service, "steady wait")
}

func TestBugRoughRatesExcuseNoUnfairRung(t *testing.T) {
	if knownbug.Fails(t, "N-check-19") {
		return
	}
	r := onARadio(t)
	r.Scenario.Locator.RateError = 0.3
	r.dropToLowest(15)
	wantBreach(t, r.Judge(), service, "two rungs under")
}
