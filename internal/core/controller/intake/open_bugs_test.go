package intake

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
)

func TestAnEdgeThatSpeaksFirstTakesNoStockPlayerFromItsLink(t *testing.T) {
	if knownbug.Fails(t, "N-trust-3", "is planned on") {
		return
	}
	var in Intake
	for now := plan.Slot; now <= time.Minute; now += plan.Slot {
		in.passOn(liar, now, watching(7, liar))
		in.passOn(0, now, watching(7, 0))
	}
	if paths := in.Reports(time.Minute)[0].Paths; paths[0].Link != 0 {
		t.Errorf("the player is planned on %+v", paths)
	}
}
