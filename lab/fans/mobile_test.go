package fans

import (
	"flag"
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/rig"
	"github.com/kestrel-fabric/kestrel/viewer/mobile"
)

// javaBinding plays through the generated binding; no gain was measured. It is off because it needs a JDK and gobind's output. Turn it on
// after a change to viewer/mobile (journal/clients-on-edges.md).
var javaBinding = flag.String("java", "", "the folder that tools/mobile has filled, as make mobile gives")

func TestAnAppWalksInAndPlaysAtAnAddressThatOnlyItKnows(t *testing.T) {
	h := fansOpen(t, fansSetup{links: 2, edit: openDoors})
	h.film("main")
	h.until(5)
	rig.Must(t, h.cutReplay("main", "goal", 2))
	roots, err := os.ReadFile(h.path("operator", "keys", "public-roots.pem"))
	rig.Must(t, err)
	if _, err := mobile.Open(&mobile.Config{URL: h.url("L0")}); err == nil {
		t.Error("it trusts the venue without its roots")
	}
	client, err := mobile.Open(&mobile.Config{URL: h.venue.FansURL(), Roots: string(roots)})
	rig.Must(t, err)
	defer client.Close()
	base := strings.TrimSuffix(client.Address("goal"), "/goal/index.m3u8")
	h.wantWhole("in an app", "goal", h.playReplay(base, "goal", func(int) {}))
	guessed, _, _ := fansGet(h.ctx, http.DefaultClient, base[:strings.LastIndex(base, "/")]+"/goal/index.m3u8")
	if guessed != http.StatusNotFound || client.Problem() != "" || !h.admits("L1", client.Ticket()) {
		t.Errorf("another app gets %d, and the client says %q", guessed, client.Problem())
	}
}

func TestTheJavaBindingPlaysThroughAKilledEdge(t *testing.T) {
	if *javaBinding == "" {
		t.Skip("needs -java, as make mobile gives")
	}
	h := fansOpen(t, fansSetup{edges: 2, links: 2, ladder: plan.Ladder{100, 180}, realVideo: true, edit: openDoors})
	h.filmPattern()
	h.until(8)
	h.launch("app", "java", "-Djava.library.path="+*javaBinding, "-cp", *javaBinding+"/classes", "App", h.url("e0"), h.path("operator", "keys", "public-roots.pem"))
	var address string
	rig.Eventually(t, func() error {
		if _, address, _ = strings.Cut(h.Log("app"), "true [cellular, wifi] at "); !strings.HasSuffix(address, "\n") {
			return fmt.Errorf("the app says %q", h.Log("app"))
		}
		return nil
	})
	t.Setenv("no_proxy", "*")
	h.launch("ffmpeg", "ffmpeg", "-nostdin", "-v", "error", "-i", strings.TrimSpace(address), "-map", "0:v", "-flush_packets", "1", "-f", "framecrc", "-")
	h.awaitFrames("ffmpeg", 90)
	done := h.screen("ffmpeg")
	h.kill(h.senderOfL0())
	h.awaitFrames("ffmpeg", len(h.frames("ffmpeg"))+180)
	if _, skipped := done(); skipped > 0 || h.said("ffmpeg") != "" {
		t.Errorf("%.2f s were left out: %s", skipped, h.said("ffmpeg"))
	}
}
