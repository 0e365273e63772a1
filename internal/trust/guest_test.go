package trust

import (
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

func jwtOf(ticket string) string {
	_, token := proto.SplitTicket(ticket)
	token, _ = proto.SplitToken(token)
	return token
}

func TestALinkThatHasNoKeyCanSendOnOnlyAGuest(t *testing.T) {
	a := must(NewAuthority(t.TempDir()))
	link, token := issue(t, a, Link), jwtOf(must(a.Ticket("42", time.Hour)))
	here := link.Identity().Edge
	neighbour := func(name string, id plan.EdgeID) *Keys {
		dir := t.TempDir()
		check(a.Issue(dir, Identity{Role: Link, Name: name, Edge: id}, "hall.example"))
		return must(Load(dir))
	}
	left, right := neighbour("left", here-1), neighbour("right", here+1)
	guest := func(of *Keys) Pass { return must(link.CheckTicket(must(of.Vouch(token, here)), time.Now())) }
	first, again, other := guest(left), guest(left), guest(right)
	if first.Viewer == 42 || first.Viewer != again.Viewer || first.Viewer == other.Viewer || *first.Sponsor != here-1 {
		t.Errorf("link %d's guests are viewers %d and %d, and another's is %d", *first.Sponsor, first.Viewer, again.Viewer, other.Viewer)
	}

	link.Revoke([]string{"right"})
	good := must(left.Vouch(token, here))
	for name, shown := range map[string]string{
		"for another link":    must(left.Vouch(token, here+1)),
		"of a revoked link":   must(right.Vouch(token, here)),
		"of an encoder":       must(issue(t, a, Encoder).Vouch(token, here)),
		"of another venue":    must(issue(t, must(NewAuthority(t.TempDir())), Link).Vouch(token, here)),
		"of an expired JWT":   must(left.Vouch(jwtOf(must(a.Ticket("42", -time.Second))), here)),
		"of a keyless JWT":    must(left.Vouch(jwtOf(sign(jwt.SigningMethodEdDSA, a.ticketKey, jwt.MapClaims{"kestrel_key": nil})), here)),
		"after another's JWT": jwtOf(must(a.Ticket("43", time.Hour))) + strings.TrimPrefix(good, token),
		"cut short":           good[:len(good)-4],
		"empty":               token + "." + voucherPrefix,
	} {
		if _, err := link.CheckTicket(shown, time.Now()); err == nil {
			t.Errorf("a voucher that is %s passed", name)
		}
	}
}
