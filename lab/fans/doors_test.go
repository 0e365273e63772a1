package fans

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/golang-jwt/jwt/v5"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/discovery"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig"
	"github.com/kestrel-fabric/kestrel/lab/rig/cluster"
)

func openDoors(v *venue.Venue) {
	if v.Doors.Open = true; v.Links[0].Shared() {
		onL0(v)
	}
}

func (h *fansHall) walkIn(web *http.Client, server string) (discovery.Entry, error) {
	return discovery.Client{HTTP: web, URLs: []string{h.url(server)}}.Ticket(h.ctx)
}

// admits tells whether a server takes a ticket, as soon as it answers at all.
func (h *fansHall) admits(server, ticket string) bool {
	var status int
	rig.Eventually(h.t, func() (err error) {
		_, _, from := h.newFan()
		status, _, err = fansGet(h.ctx, h.web(from), h.url(server)+"/hls/"+ticket+"/main/index.m3u8")
		return err
	})
	return status != http.StatusUnauthorized
}

func (h *fansHall) asOperator(args ...string) string {
	h.t.Helper()
	out, err := h.command(node.OperatorFolder, args...)
	if err != nil {
		h.t.Fatalf("kestrel %s: %v: %s", args[0], err, out)
	}
	return out
}

func TestAFanWhoScansTheCodeWatchesUntilRevoked(t *testing.T) {
	h := fansOpen(t, fansSetup{edges: 2, links: 2, ladder: plan.Ladder{100, 180}, realVideo: true, edit: openDoors})
	h.filmPattern()
	printed := strings.Fields(h.asOperator("qr"))
	h.launch("page", "node", "testdata/watch.mjs", printed[len(printed)-1])
	h.awaitFrames("page", 90)
	h.kill("e0") // which gave it the page and the ticket
	h.awaitFrames("page", len(h.frames("page"))+210)
	_, ticket, _ := strings.Cut(h.said("page"), "ticket ")
	h.asOperator("revoke", strings.Fields(ticket)[0])
	h.wait(8)
	shown := len(h.frames("page"))
	if h.wait(1); len(h.frames("page")) > shown || strings.Count(h.said("page"), "ticket ") != 1 {
		t.Errorf("it plays on, or has taken a new ticket by itself: %s", h.said("page"))
	}
}

//suite:test cores=1.3
func TestARevocationOutlastsTheLeaderAndAnEdgesDisk(t *testing.T) {
	h := fansOpen(t, fansSetup{edges: 3, links: 2, edit: openDoors})
	h.film("main")
	h.until(3)
	entry, err := h.walkIn(h.web(nil), "e2")
	rig.Must(t, err)
	seat := func(name string) string {
		ticket, err := h.Authority.Ticket(name, time.Hour)
		rig.Must(t, err)
		return ticket
	}
	revoked, kept := []string{entry.Ticket, seat("row 7/12")}, []string{seat("row 7/13")}
	fans := []*fansPhone{h.phoneWith(revoked[0], "L0", "L1"), h.phoneWith(revoked[1], "L0"), h.phoneWith(kept[0], "L1")}
	for _, p := range fans {
		p.tap("main")
	}
	h.kill("e2")
	h.wait(4)
	h.asOperator("revoke", "row 7/12", "--ticket", entry.Ticket)
	h.kill("c0") // which took the call
	h.Wipe("c0")
	revoked, kept = append(revoked, seat("row 7/12")), append(kept, seat("row 7/12, replaced"))
	h.wait(4)
	for i, p := range fans {
		if s := p.Status(); s.Connected > 0 != (i == 2) || i < 2 && !strings.Contains(fmt.Sprint(s.Err), "revoked") {
			t.Errorf("phone %d has %d paths, and the error %v", i, s.Connected, s.Err)
		}
	}
	check := func(server string) {
		t.Helper()
		if h.admits(server, revoked[0]) || h.admits(server, revoked[1]) || h.admits(server, revoked[2]) || !h.admits(server, kept[0]) || !h.admits(server, kept[1]) {
			t.Errorf("%s takes a ticket that is revoked, or refuses another", server)
		}
	}
	h.Wipe("e2")
	h.start("e2")
	check("e2")
	h.signal(syscall.SIGSTOP, "c1", "c2")
	h.kill("e1")
	h.start("e1")
	check("e1")
	h.signal(syscall.SIGCONT, "c1", "c2")
	h.start("c0")
	h.AwaitReady("c0", "e1")
	h.asOperator("revoke", "--undo", "row 7/12")
	if h.wait(2); !h.admits("e1", revoked[1]) || strings.Count(h.asOperator("revoke"), "\n") != 1 {
		t.Errorf("the revocation was not undone: %s", h.asOperator("revoke"))
	}
}

// c0 misses a revocation, and is then the only controller. So the edges have a newer list than its own.
func TestARevocationActsAtOnceThroughALoneControllerThatIsBehind(t *testing.T) {
	h := fansOpen(t, fansSetup{edges: 1, links: 1})
	tickets := map[string]string{}
	for _, subject := range []string{"missed", "since", "kept"} {
		ticket, err := h.Authority.Ticket(subject, time.Hour)
		rig.Must(t, err)
		tickets[subject] = ticket
	}
	h.kill("c0")
	rig.Eventually(t, func() error { _, err := h.command(node.OperatorFolder, "revoke", "missed"); return err })
	h.wait(2)
	h.kill("c1", "c2")
	h.start("c0")
	h.wait(3)
	if said := h.asOperator("revoke", "since"); !strings.Contains(said, "not yet confirmed") {
		t.Errorf("it says %s", said)
	}
	h.wait(2)
	for subject, ticket := range tickets {
		if admitted := h.admits("e0", ticket); admitted != (subject == "kept") {
			t.Errorf("%q is admitted: %v", subject, admitted)
		}
	}
}

//suite:test cores=1.3
func TestAFloodOfTicketsIsBoundedAndPushesNobodyOff(t *testing.T) {
	h := fansOpen(t, fansSetup{edges: 1, links: 1, linkKbps: 4000, edit: openDoors})
	h.film("main")
	h.until(3)
	enter := func(web *http.Client) *fansPhone {
		entry, err := h.walkIn(web, "e0")
		if err != nil {
			return nil
		}
		p := h.phoneWith(entry.Ticket, "L0")
		p.tap("main")
		return p
	}
	device := func(n int) *http.Client { return h.web(cluster.PhoneAddress(0, 3000+n).AsSlice()) }
	watching := []*fansPhone{enter(device(0)), enter(device(1)), enter(device(2)), enter(device(3))}
	h.until(9)
	flooder, got := device(4), 0
	for range 200 {
		if enter(flooder) != nil {
			got++
		}
	}
	if _, err := h.walkIn(device(5), "e0"); got < 60 || float64(got) > 65+h.now()-9 || err != nil {
		t.Errorf("one address got %d tickets, and the next device the error %v", got, err)
	}
	h.wait(8)
	if longest, who := fansLongestStall(watching, 9, h.now()); longest > 1 {
		t.Errorf("a fan stalled for %.2f s: %s", longest, who)
	}
}

//suite:test quick
func TestOpenDoorsSpreadFansOverLinksThatHaveTheirOwnAddresses(t *testing.T) {
	h := fansOpen(t, fansSetup{links: 4, edit: openDoors})
	web, starts := h.web(nil), map[plan.LinkID]string{}
	for range 100 {
		entry, err := h.walkIn(web, "L0")
		rig.Must(t, err)
		starts[entry.Start] = entry.Ticket
	}
	for id, link := range h.names('L') {
		if ticket := starts[plan.LinkID(id)]; ticket == "" || !h.admits(link, ticket) {
			t.Errorf("no fan was sent to %s with a ticket that is good there", link)
		}
	}
}

//suite:test quick
func TestTheVenuesOwnTicketingPublishesItsKeys(t *testing.T) {
	var published atomic.Pointer[jose.JSONWebKeySet]
	ticketing := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(published.Load()) }))
	defer ticketing.Close()
	rotate := func(kid string) (ticket string) {
		key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
		rig.Must(t, err)
		published.Store(&jose.JSONWebKeySet{Keys: []jose.JSONWebKey{{Key: []byte("a secret")}, {Key: key.Public(), KeyID: kid}}})
		token := jwt.NewWithClaims(jwt.SigningMethodES256, jwt.MapClaims{
			"sub": "7", "aud": "kestrel", "exp": time.Now().Add(time.Hour).Unix(), "kestrel_key": proto.PublicHalf("key"),
		})
		token.Header["kid"] = kid
		signed, err := token.SignedString(key)
		rig.Must(t, err)
		return signed + ".key"
	}
	old := rotate("old")
	h := fansOpen(t, fansSetup{links: 1, edit: func(v *venue.Venue) { v.Doors.JWKS = ticketing.URL }})
	if _, err := h.walkIn(h.web(nil), "L0"); err == nil || !h.admits("L0", old) {
		t.Error("the doors are open, or the venue's ticket is refused")
	}
	fresh := rotate("new")
	rig.Eventually(t, func() error {
		if h.wait(0.2); !h.admits("L0", fresh) {
			return errors.New("the new key is not taken")
		}
		return nil
	})
	h.wait(0.5)
	ticketing.Close()
	h.kill("L0")
	if h.start("L0"); !h.admits("L0", fresh) || h.admits("L0", old) {
		t.Error("after a restart with the ticketing away, the link does not have just its last key")
	}
}

// The fan comes back with the ticket of an earlier evening. Only L2 has room, and it is no neighbour of L0's.
func TestAPageWhoseTicketIsRefusedTakesANewOneAndStartsWhereItIsAdvised(t *testing.T) {
	h := fansOpen(t, fansSetup{links: 4, ladder: plan.Ladder{100, 180}, realVideo: true, edit: func(v *venue.Venue) {
		v.Doors.Open, v.Links[0].Kbps, v.Links[1].Kbps, v.Links[3].Kbps = true, 0, 0, 0
	}})
	h.filmPattern()
	_, ticket, _ := h.newFan()
	h.launch("page", "node", "testdata/watch.mjs", h.venue.FansURL()+"#ticket="+ticket+"X")
	h.awaitFrames("page", 60)
	if text, _ := h.Ops("L0", "/metrics"); !strings.Contains(text, "\nkestrel_link_phones 0\n") {
		t.Error("the page has a path to the link that it came from")
	}
}

func TestAPageWithNoTicketGetsOneFromTheVenuesTicketing(t *testing.T) {
	var h atomic.Pointer[fansHall]
	ticketing := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, ticket, _ := h.Load().newFan()
		http.Redirect(w, r, h.Load().venue.FansURL()+"#ticket="+ticket, http.StatusFound)
	}))
	defer ticketing.Close()
	hall := fansOpen(t, fansSetup{links: 1, ladder: plan.Ladder{100, 180}, realVideo: true, edit: func(v *venue.Venue) { v.Doors.SignIn = ticketing.URL }})
	h.Store(hall)
	hall.filmPattern()
	hall.launch("page", "node", "testdata/watch.mjs", hall.venue.FansURL())
	hall.awaitFrames("page", 60)
}

func TestAGatewayWhoseTicketIsRevokedTellsItsPlayer(t *testing.T) {
	h := fansOpen(t, fansSetup{links: 1})
	h.film("main")
	h.until(3)
	name, gateway := h.startGateway("L0")
	answers := func(want int, words string) func() bool {
		return func() bool {
			status, text, _ := fansGet(h.ctx, http.DefaultClient, gateway+"/main/index.m3u8")
			return status == want && strings.Contains(text, words)
		}
	}
	h.within(10, "the doors", "it plays", answers(http.StatusOK, ".ts"))
	h.asOperator("revoke", strings.TrimPrefix(name, "gateway"))
	h.within(10, "the doors", "it says why it has stopped", answers(http.StatusForbidden, "revoked"))
	h.verdict()
}
