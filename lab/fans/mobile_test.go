package fans

import (
	"flag"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"strings"
	"sync"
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

// appEvents has the last of each kind.
type appEvents struct{ sync.Map }

func (e *appEvents) OnFeeds(json string)   { e.Store("feeds", json) }
func (e *appEvents) OnProblem(text string) { e.Store("problem", text) }
func (e *appEvents) OnBitrate(kbps int32)  { e.Store("kbps", fmt.Sprint(kbps)) }

func (e *appEvents) await(t *testing.T, kind, pattern string) {
	t.Helper()
	rig.Eventually(t, func() error {
		if last, told := e.Load(kind); !told || !regexp.MustCompile(pattern).MatchString(last.(string)) {
			return fmt.Errorf("the last word on %s is %v, want %s", kind, last, pattern)
		}
		return nil
	})
}

//suite:test cores=1
func TestAnAppRewindsAndHearsOfChanges(t *testing.T) {
	h := fansOpen(t, fansSetup{edges: 2, links: 2, edit: openDoors})
	h.film("main")
	h.until(14)
	roots, err := os.ReadFile(h.path("operator", "keys", "public-roots.pem"))
	rig.Must(t, err)
	events := &appEvents{}
	client, err := mobile.Open(&mobile.Config{URL: h.url("e0"), Roots: string(roots), Listener: events})
	rig.Must(t, err)
	defer client.Close()
	events.await(t, "feeds", `^\[{"name":"main"`)
	if _, err := client.Tracks("main"); err != nil {
		t.Error(err)
	} else if _, err := client.Tracks("none"); err == nil {
		t.Error("a feed that does not exist has tracks")
	}

	player := &appPlayer{h: h}
	starts := func(address string) int { first, _ := player.open(address); return first }
	rewound := starts(client.Rewound("main", 8))
	again, live := starts(player.reloaded), starts(client.Address("main"))
	if again != rewound || live < rewound+3 {
		t.Errorf("8 s back it starts at segment %d, on a reload at %d, and then live at %d", rewound, again, live)
	}
	if oldest := starts(client.Rewound("main", 1e6)); oldest > rewound {
		t.Errorf("as far back as can be is %d, and 8 s was %d", oldest, rewound)
	}
	events.await(t, "kbps", "^[1-9]")

	h.kill("e0")
	rig.Must(t, h.cutReplay("main", "goal", 2))
	events.await(t, "feeds", `"name":"main".*"name":"goal"`)
	if back, live := starts(client.Rewound("main", 10)), starts(client.Address("main")); live < back+4 {
		t.Errorf("with an edge down, 10 s back is segment %d, and live %d", back, live)
	}
	h.kill("e1")
	events.await(t, "problem", "no link answers")
}

func TestTheJavaBindingPlaysThroughAKilledEdge(t *testing.T) {
	if *javaBinding == "" {
		t.Skip("needs -java, as make mobile gives")
	}
	h := fansOpen(t, fansSetup{edges: 2, links: 2, ladder: plan.Ladder{100, 180}, realVideo: true, edit: openDoors})
	h.filmPattern()
	h.until(8)
	h.launch("app", "java", "-Djava.library.path="+*javaBinding, "-cp", *javaBinding+"/classes", "App", h.url("e0"), h.path("operator", "keys", "public-roots.pem"))
	says := func(pattern string) (rest string) {
		rig.Eventually(t, func() error {
			found := regexp.MustCompile(pattern + `(.*)\n`).FindStringSubmatch(h.Log("app"))
			if found == nil {
				return fmt.Errorf("the app says %q, and not %s", h.Log("app"), pattern)
			}
			rest = found[1]
			return nil
		})
		return rest
	}
	says(`networks \[cellular, wifi]`)
	says(`all feeds .*"main"`)
	says(`tracks .*"kind":"sound"`)
	says(`feeds are now .*"main"`)
	address := says("live at ")
	t.Setenv("no_proxy", "*")
	h.launch("ffmpeg", "ffmpeg", "-nostdin", "-v", "error", "-i", address, "-map", "0:v", "-flush_packets", "1", "-f", "framecrc", "-")
	h.awaitFrames("ffmpeg", 90)
	done := h.screen("ffmpeg")
	h.kill(h.senderOfL0())
	h.awaitFrames("ffmpeg", len(h.frames("ffmpeg"))+180)
	if _, skipped := done(); skipped > 0 || h.said("ffmpeg") != "" {
		t.Errorf("%.2f s were left out: %s", skipped, h.said("ffmpeg"))
	}
	says("playing at [1-9]")
	h.kill("ffmpeg")
	h.launch("rewound", "ffmpeg", "-nostdin", "-v", "error", "-i", says("rewound at "), "-map", "0:v", "-flush_packets", "1", "-f", "framecrc", "-")
	if h.awaitFrames("rewound", 180); h.said("rewound") != "" {
		t.Error(h.said("rewound"))
	}
}
