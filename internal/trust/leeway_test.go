package trust

import (
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

func TestATicketThatHasJustBeenIssuedIsGoodAtAnEdgeWhoseClockIsBehind(t *testing.T) {
	a := must(NewAuthority(t.TempDir()))
	link := issue(t, a, Link)
	for behind, good := range map[time.Duration]bool{5 * time.Second: true, 10 * time.Minute: false} {
		ticket := sign(jwt.SigningMethodEdDSA, a.ticketKey, jwt.MapClaims{"nbf": time.Now().Unix()})
		if _, err := link.CheckTicket(ticket, time.Now().Add(-behind)); err == nil != good {
			t.Errorf("%v behind, the error is %v", behind, err)
		}
	}
}
