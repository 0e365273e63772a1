package link_test

import (
	"testing"

	"github.com/kestrel-fabric/kestrel/lab/knownbug"
)

func TestBugALateMachineRecoversWithinFiveSecondsFromEachOfSeveralOverloads(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "N-supply-12") {
		return
	}
	recoversEachTime(t, 10*ms)
}
