package fans

import (
	"fmt"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/lab/rig"
	"github.com/kestrel-fabric/kestrel/viewer/mobile"
)

// appPlayer reads an app's playlists.
type appPlayer struct {
	h *fansHall
	// reloaded is the media playlist that it opened last.
	reloaded string
}

// open gives the numbers of the first and the last segment that an address lists. It follows a multivariant playlist to its one variant.
func (p *appPlayer) open(address string) (first, last int) {
	status, playlist, err := fansGet(p.h.ctx, http.DefaultClient, address)
	if strings.Contains(playlist, "#EXT-X-STREAM-INF") {
		return p.open(address[:strings.LastIndex(address, "/")+1] + regexp.MustCompile(`(?m)^[^#\n].*`).FindString(playlist))
	}
	found := regexp.MustCompile(`MEDIA-SEQUENCE:(\d+)`).FindStringSubmatch(playlist)
	if found == nil {
		p.h.t.Fatalf("%s gives %d, %q: %v", address, status, playlist, err)
	}
	p.reloaded = address
	first, _ = strconv.Atoi(found[1])
	return first, first + strings.Count(playlist, "#EXTINF") - 1
}

//suite:test cores=1 takes=30s
func TestAnAppRewindsAgainAfterABlackout(t *testing.T) {
	h := fansOpen(t, fansSetup{links: 1, edit: openDoors})
	h.film("main")
	h.until(8)
	roots, err := os.ReadFile(h.path("operator", "keys", "public-roots.pem"))
	rig.Must(t, err)
	client, err := mobile.Open(&mobile.Config{URL: h.url("L0"), Roots: string(roots)})
	rig.Must(t, err)
	defer client.Close()
	player := &appPlayer{h: h}
	_, before := player.open(client.Rewound("main", 6))
	order, err := h.blackOut("main").LiftOf()
	rig.Must(t, err)
	h.wait(1)
	rig.Must(t, h.operate(func(c *ingest.Client) error { _, err := c.Lift(h.ctx, order); return err }))
	rig.Eventually(t, func() error {
		if _, last := player.open(player.reloaded); last < before+8 {
			return fmt.Errorf("it has gone from segment %d to %d", before, last)
		}
		return nil
	})
	first, last := player.open(client.Rewound("main", 6))
	if live, _ := player.open(client.Address("main")); last > first+1 || first > live-2 {
		t.Errorf("it is to start anew, 6 s before segment %d, and lists %d to %d", live, first, last)
	}
}
