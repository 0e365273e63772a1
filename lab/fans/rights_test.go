package fans

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/rights"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig"
	"github.com/kestrel-fabric/kestrel/lab/rig/freeport"
	"github.com/kestrel-fabric/kestrel/viewer"
)

// docs/rights.md: edges hold every kind of client to the feeds and times that its ticket names, whatever they have in their caches.
//
//suite:test cores=1
func TestATicketOpensOnlyItsFeedsAndTimes(t *testing.T) {
	h := fansOpen(t, fansSetup{links: 2, edit: func(v *venue.Venue) { v.Feeds = []venue.Feed{{Name: "main"}, {Name: "tunnel", Restricted: true}} }})
	ticket := func(feeds ...rights.Grant) string {
		number, _, _ := h.newFan()
		made, err := h.Authority.Ticket(fmt.Sprint(number), time.Hour, feeds...)
		rig.Must(t, err)
		return made
	}
	watch := func(ticket, feed string) *fansPhone {
		p := h.phoneWith(ticket, "L0", "L1")
		p.tap(feed)
		return p
	}
	h.film("main")
	h.film("tunnel")
	vip, usual, opens := ticket(rights.Grant{Feed: rights.All}, rights.Grant{Feed: "tunnel"}), ticket(), time.Now().Add(8*time.Second).Truncate(time.Second)
	timed := func() string { return ticket(rights.Grant{Feed: "tunnel", From: opens.Unix()}) }
	guest, early := watch(vip, "tunnel"), watch(timed(), "tunnel")
	h.awaitFootage("tunnel", 3, guest)
	rig.Must(t, h.operate(func(c *ingest.Client) error {
		_, err := c.Cut(h.ctx, ingest.Cut{Name: "goal", Feed: "main", From: media.InstantOf(h.zero) + 1000, To: media.InstantOf(h.zero) + 3000})
		return err
	}))
	h.awaitFootage("tunnel", 0, watch(ticket(rights.Grant{Feed: "tunnel"}), "goal.tunnel"))
	shutOut := map[string]*fansPhone{
		"an ordinary ticket": watch(ticket(), "tunnel"), "its angle": watch(ticket(), "goal.tunnel"), "a ticket for the tunnel": watch(timed(), "main"),
		"a later time": watch(timed(), "goal.tunnel"), "a time that is over": watch(ticket(rights.Grant{Feed: "main", Until: time.Now().Unix()}), "main"),
	}
	h.awaitFootage("main", 0, watch(usual, "goal"))

	web := h.web(nil)
	for _, c := range []struct {
		ticket, path string
		want         int
	}{
		{usual, "tunnel/index.m3u8", http.StatusForbidden}, {usual, "goal.tunnel/0/0.m4s", http.StatusForbidden}, {usual, "goal.tunnel/0/0.1.m4s", http.StatusForbidden},
		{usual, "goal/0/0.m4s", http.StatusOK}, {vip, "tunnel/index.m3u8", http.StatusOK}, {vip, "goal.tunnel/0/0.m4s", http.StatusOK},
	} {
		if status, _, err := fansGet(h.ctx, web, h.url("L0")+"/hls/"+c.ticket+"/"+c.path); status != c.want {
			t.Errorf("%s gets %d, want %d: %v", c.path, status, c.want, err)
		}
	}
	for name, ticket := range map[string]string{"usual": ticket(), "vip": ticket(rights.Grant{Feed: "tunnel"})} {
		address := freeport.Address(t)
		h.launch(name, h.bin, "gateway", "--ticket", ticket, "--roots", h.path("operator", "keys", "public-roots.pem"), "--listen", address, h.url("L0"))
		var list string
		rig.Eventually(t, func() (err error) {
			_, list, err = fansGet(h.ctx, http.DefaultClient, "http://"+address+"/")
			return err
		})
		if strings.Contains(list, "tunnel") != (name == "vip") {
			t.Errorf("the %s ticket's gateway lists %s", name, list)
		}
	}

	h.awaitFootage("tunnel", h.time(opens), early)
	rewinder := h.phoneWith(timed(), "L0", "L1")
	rewinder.seek("tunnel", viewer.Cue{Take: guest.history()[0].parts[0].Ref.Take}, 0)
	h.awaitFootage("tunnel", h.now(), guest)
	if oldest := slices.Min(append(h.filmedFor(early, "tunnel"), h.filmedFor(rewinder, "tunnel")...)); oldest < h.time(opens)-0.002 { // dates are in milliseconds
		t.Errorf("a ticket that opens at %.1f s got pictures from %.1f s", h.time(opens), oldest)
	}
	for name, p := range shutOut {
		if got := p.history()[0].parts; len(got) > 0 {
			t.Errorf("with %s, a phone got %v", name, got[0].Ref)
		}
	}
}
