package link_test

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/lab/knownbug"
)

func TestALateMachineRecoversWithinFiveSecondsFromOverloadsThatFollowEachTryAtOnce(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "N-supply-12", "it offers all of its wire") {
		return
	}
	recoversEachTime(t, 10*ms, 2*time.Second)
}
