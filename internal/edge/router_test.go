package edge

import (
	"testing"
	"testing/synctest"
	"time"
)

// Before a handshake only the address tells callers apart. So a stranger shares its router's limit, and nobody else's.
func TestAStrangerKeepsOutOnlyPhonesBehindItsRouterAndOnlyWhileItDials(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newAdmission(newRefusals())
		for range dialBurst + commonDialBurst {
			d.enter(fanAddress, &closable{})
		}
		if d.enter(fanAddress, &closable{}) != nil {
			t.Error("the address has no limit")
		}
		if d.enter(fanAddress.Next(), &closable{}) == nil {
			t.Error("a phone at another address is turned away")
		}
		if time.Sleep(time.Second); d.enter(fanAddress, &closable{}) == nil {
			t.Error("a second after the stranger has stopped, the phone is turned away")
		}
	})
}
