package fans

import (
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/kestrel-fabric/kestrel/lab/rig"
	"github.com/kestrel-fabric/kestrel/viewer/mobile"
)

// A revocation ends the ticket as its expiry would. A player quits at the first playlist that fails.
func TestAnAppThatWalkedInPlaysOnWhenItsTicketEnds(t *testing.T) {
	h := fansOpen(t, fansSetup{links: 1, edit: openDoors})
	h.film("main")
	h.until(5)
	roots, err := os.ReadFile(h.path("operator", "keys", "public-roots.pem"))
	rig.Must(t, err)
	client, err := mobile.Open(&mobile.Config{URL: h.venue.FansURL(), Roots: string(roots)})
	rig.Must(t, err)
	defer client.Close()
	last := 0
	end := func() int {
		status, text, err := fansGet(h.ctx, http.DefaultClient, client.Address("main"))
		if status != http.StatusOK {
			t.Fatalf("the player gets %d %q: %v", status, text, err)
		}
		number := fansParsePlaylist(client.Address("main"), text).first + strings.Count(text, "#EXTINF")
		if number < last {
			t.Fatalf("after number %d the player gets %s", last, text)
		}
		last = number
		return number
	}
	end()
	first := client.Ticket()
	h.asOperator("revoke", "--ticket="+first)
	h.within(30, "the doors", "it has a new ticket", func() bool { return end() > 0 && client.Ticket() != first })
	renewedAt := end()
	h.within(30, "the doors", "it plays on", func() bool { return end() > renewedAt })
	h.verdict()
}
