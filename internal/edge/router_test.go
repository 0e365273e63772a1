package edge

import (
	"testing"
	"testing/synctest"

	"github.com/kestrel-fabric/kestrel/lab/knownbug"
)

func TestAStrangerKeepsOutNoPhoneBehindItsRouter(t *testing.T) {
	if knownbug.Fails(t, "N-trust-7", "is turned away") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		d := newAdmission(newRefusals())
		for range dialBurst + commonDialBurst {
			d.enter(fanAddress, &closable{})
		}
		if d.enter(fanAddress, &closable{}) == nil {
			t.Error("the phone is turned away")
		}
	})
}
