package demo_test

import (
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/camera"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/locations"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/demo"
	"github.com/kestrel-fabric/kestrel/lab/drill/emulate"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// A busy machine may fail a radio, so this checks that each result reaches the console, and not what it is.
//
//suite:test takes=60s
func TestAWalkTicksOffRadios(t *testing.T) {
	config, clip := demo.Config{Ladder: thin, LinkKbps: 30_000, Loopback: true, Edges: 3}, t.TempDir()
	rig.Must(t, camera.Encode(t.Context(), camera.Pattern, 4, thin, clip))
	config.Cameras = []demo.Camera{{Name: "main", Title: "Main", Clip: clip}}
	var phone string // the address from which browsers come
	config.Edit = func(v *venue.Venue) {
		phone = emulate.PhoneIn(netip.MustParsePrefix(v.Links[0].Subnets[0]), 0).Address.String()
		v.WiFi.Subnets = []string{phone}
		for i := range plan.LinkID(4) {
			v.Links = append(v.Links, venue.Link{Name: fmt.Sprint("R", i), ID: 4 + i, Kbps: 30_000, Air: 0.88})
		}
	}
	h := startHall(t, config, (*demo.Demo).Door)
	h.awaitFeed(t, "main")
	locator, err := node.Open(h.Folder(node.LocatorFolder), "")
	rig.Must(t, err)
	place := func(address, radio string) error {
		return locations.NewClient(locator).Tell(t.Context(), []locations.Station{{Address: address, Radio: radio}})
	}
	c, w := console{h.openBrowser(t), h}, h.openBrowser(t)
	c.do(t, "resize", "1280x1400")
	c.open(t, "https://"+c.address(0))
	c.signIn(t)
	c.do(t, "eval", "walk.open = true, desk.open = library.open = false")
	awaitRow := func(t *testing.T, pattern string) {
		c.await(t, `[...walk.querySelectorAll("tr")].some((row) => /%s/.test(row.textContent))`, pattern)
	}

	c.run(t, step{"the Wi-Fi names radios, and one that is not listed", func(t *testing.T) {
		rig.Must(t, place(phone, "R0"))
		rig.Must(t, place("192.0.2.1", "R2"))
		_ = place("192.0.2.2", "Lobby") // which is refused
		c.awaitWords(t, "#walk", "2 of 4 radios heard. 0 of 8 links passed")
		c.awaitWords(t, "#walk", "the venue file lacks: lobby")
	}}, step{"the phone tests its radio", func(t *testing.T) {
		w.do(t, "goto", h.door+"/?walk")
		w.do(t, "tap", "#begin")
		w.await(t, `radio.innerText === "R0" && /^e\d$/.test(edge.innerText) && [rate, startup, delay].every((figure) => /\d/.test(figure.innerText))`)
		w.await(t, `results.innerText.includes("The console has it")`)
		awaitRow(t, `^R0✓ heard.*walker-.*Mbit`)
	}}, step{"and the next, with the page's edge and an origin down", func(t *testing.T) {
		rig.Must(t, h.Kill("e0"))
		rig.Must(t, h.Kill("o0"))
		rig.Must(t, place(phone, "R1"))
		awaitRow(t, `^R1✓ heard.*walker-`)
		w.shot(t, "walk-phone")
		c.shot(t, "walk-console")
	}}, step{"a fan's ticket gets a verdict, and ticks nothing off", func(t *testing.T) {
		book := filepath.Join(h.Folder("o0"), "data", "walk.jsonl")
		rig.Must(t, os.RemoveAll(book))
		rig.Must(t, h.Start("o0"))
		rig.Must(t, place(phone, "R3"))
		w.do(t, "goto", h.door+"/e1/walk/#ticket="+h.ticket(t))
		w.do(t, "tap", "#begin")
		w.await(t, `/R3: [^]*Not saved/.test(results.innerText)`)
		rig.Eventually(t, func() error { _, err := os.Stat(book); return err })
		rig.Must(t, h.Kill("o1"))
		sheet, err := h.Origins.Walk(t.Context())
		if rig.Must(t, err); sheet.Links[4].Test == nil || sheet.Links[5].Test == nil || sheet.Links[6].Test != nil || sheet.Links[7].Test != nil {
			t.Errorf("the origin that lost its results has %+v", sheet)
		}
	}})
}
