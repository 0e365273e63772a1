package trust

import (
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/kestrel-fabric/kestrel/internal/core/controller/intake"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/core/rights"
)

// openVenue has the keys of three edges and of a controller.
func openVenue(t *testing.T) (a *Authority, all []*Keys) {
	a, err := NewAuthority(t.TempDir())
	for i, role := range []Role{Link, Link, Link, Controller} {
		dir := filepath.Join(t.TempDir(), "keys")
		if err == nil {
			err = a.Issue(dir, Identity{Role: role, Name: fmt.Sprint("n", i), Edge: plan.EdgeID(i)})
		}
		k, unread := Load(dir)
		if err != nil || unread != nil {
			t.Fatal(err, unread)
		}
		k.SetDoors(Doors{Open: true})
		all = append(all, k)
	}
	return a, all
}

func TestAWalkInsTicketEndsWithTheDoorsItsSignerOrItsRevocation(t *testing.T) {
	viewer := proto.WalkIn(1, 5)
	for name, end := range map[string]func(*Keys){
		"the doors close":     func(k *Keys) { k.SetDoors(Doors{}) },
		"they open again":     func(k *Keys) { k.SetDoors(Doors{Open: true, ClosedAt: 8}) },
		"its edge is revoked": func(k *Keys) { k.Revoke([]string{"n1"}) },
		"it is revoked":       func(k *Keys) { k.SetRevocations([]proto.Revocation{{Viewer: viewer}}) },
	} {
		_, keys := openVenue(t)
		ticket, _ := keys[1].WalkInTicket(5, time.Now())
		pass, err := keys[0].CheckTicket(proto.Shown(ticket, 0), time.Now())
		if err != nil || pass.Viewer != viewer || !keys[0].Honours(pass, time.Now()) {
			t.Fatalf("another edge makes %+v of it: %v", pass, err)
		}
		end(keys[0])
		if _, err := keys[0].CheckTicket(ticket, time.Now()); err == nil || keys[0].Honours(pass, time.Now()) {
			t.Errorf("it is good after %s", name)
		}
	}
}

func TestAStolenEdgeCanSignAndSealOnlyForItsOwnViewers(t *testing.T) {
	_, keys := openVenue(t)
	_, strangers := openVenue(t)
	for _, c := range []struct {
		signer, named *Keys
		viewer        plan.ViewerID
		good          bool
	}{
		{keys[1], keys[1], proto.WalkIn(1, 5), true}, {keys[1], keys[1], proto.WalkIn(2, 5), false}, {keys[1], keys[2], proto.WalkIn(2, 5), false},
		{keys[0], keys[0], 5, false}, {keys[3], keys[3], proto.WalkIn(3, 5), false}, {strangers[1], strangers[1], proto.WalkIn(1, 5), false},
	} {
		ring, key := c.signer.current.Load(), rand.Text()
		token := jwt.NewWithClaims(jwt.SigningMethodES256, newClaims(fmt.Sprint(uint64(c.viewer)), key, time.Now().Add(time.Hour)))
		token.Header[doorHeader] = base64.StdEncoding.EncodeToString(c.named.current.Load().node.Leaf.Raw)
		signed, _ := token.SignedString(ring.node.PrivateKey)
		_, err := keys[0].CheckTicket(signed+"."+key, time.Now())
		reports := []plan.Report{{Viewer: c.viewer}}
		reports[0].Seal = proto.SealOf(reports[0], proto.Secret(ring.doorSealKey, c.viewer), 1)
		(&intake.Intake{SealKey: keys[3].SealKey}).CheckSeals(reports)
		if sealed := reports[0].Seal.DateMs > 0; err == nil != c.good || sealed != c.good {
			t.Errorf("%v for viewer %x: the seal stands: %v, and the ticket has the error %v", ring.identity, c.viewer, sealed, err)
		}
	}
}

func TestATicketIsRevokedByAnyOfItsNamesAlsoAsAGuest(t *testing.T) {
	a, keys := openVenue(t)
	for _, subject := range []string{"12", "row 7/12", "a.b.c", "18446744073709551610", "YWJj=="} {
		ticket, _ := a.Ticket(subject, time.Hour)
		_, token := proto.SplitTicket(ticket)
		signed, _ := proto.SplitToken(token)
		guest, _ := keys[1].Vouch(signed, 0)
		for _, name := range []string{
			"another", subject, ticket, "https://hall/#ticket=" + ticket, fmt.Sprint(uint64(ViewerOf(subject))),
			"https://hall/hls/" + ticket + "/main/index.m3u8?a=b", strings.Replace(ticket, "~", "%7E", 1), ticket[5:],
		} {
			viewer, _ := ViewerNamed(name)
			keys[0].SetRevocations([]proto.Revocation{{Viewer: viewer, At: time.Now().Unix()}})
			for _, shown := range []string{ticket, guest} {
				if _, err := keys[0].CheckTicket(shown, time.Now()); err == nil != (name == "another") {
					t.Errorf("the ticket of %q has the error %v after %.30q was revoked", subject, err, name)
				}
			}
		}
		byTicket, _ := ViewerNamed(ticket)
		if bySubject, _ := ViewerNamed(subject); bySubject != byTicket {
			t.Errorf("a revocation of the ticket of %q is not undone by that subject", subject)
		}
		for _, cut := range []string{ticket[:60], token[5:]} {
			if _, err := ViewerNamed(cut); err == nil {
				t.Error("a ticket that is cut short passes for a subject")
			}
		}
		if _, err := HolderOf(ticket[:10]); err == nil {
			t.Error("the start of a secret passes for a ticket")
		}
	}
}

func TestATicketThatIsMadeAfterTheDoorsOpenAgainIsGoodAtEveryEdge(t *testing.T) {
	_, keys := openVenue(t)
	keys[1].SetDoors(Doors{Open: true, ClosedAt: 8})
	ticket, _ := keys[1].WalkInTicket(5, time.Now())
	for _, k := range keys[:2] { // the first has yet to be reloaded
		if _, err := k.CheckTicket(ticket, time.Now()); err != nil {
			t.Error(err)
		}
	}
}

// The ticket's iat is after the revocation, as that of a ticketing system whose clock is fast.
func TestARevocationEndsATicketWhateverItsDate(t *testing.T) {
	a, keys := openVenue(t)
	ticket, _ := a.Ticket("12", time.Hour)
	for _, untilUndone := range []bool{true, false} { // the second is of an earlier release
		keys[0].SetRevocations([]proto.Revocation{{Viewer: 12, At: time.Now().Unix() - 120, UntilUndone: untilUndone}})
		if _, err := keys[0].CheckTicket(ticket, time.Now()); (err != nil) != untilUndone {
			t.Errorf("with until_undone=%v it has the error %v", untilUndone, err)
		}
	}
}

func TestEachNumberThatTheStatusShowsIsOfTheSameTicket(t *testing.T) {
	const barcode = "18446744073709551610"
	named, _ := ViewerNamed(barcode)
	for _, shown := range []plan.ViewerID{named, ViewerOf(barcode), guestOf(3, ViewerOf(barcode)), ViewerOf(fmt.Sprintf("%d, guest of the edges", ViewerOf(barcode)))} {
		if edges := []plan.EdgeID{2, 3}; !SameTicket(named, shown, edges) || !SameTicket(shown, named, edges) || SameTicket(named-1, shown, edges) {
			t.Errorf("%d is not of that barcode's ticket alone", shown)
		}
	}
}

func TestAHolderCanReadWhatItsTicketOpens(t *testing.T) {
	a, _ := openVenue(t)
	grant := rights.Grant{Feed: "tunnel", From: 1935427500}
	ticket, err := a.Ticket("box-12", time.Hour, grant)
	if got := ClaimedRights(ticket); err != nil || len(got) != 1 || got[0] != grant || ClaimedRights("forged") != nil {
		t.Errorf("it opens %+v: %v", got, err)
	}
}
