package demo_test

import (
	"errors"
	"flag"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/lab/demo"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

var menuShots = flag.String("menu-shots", "", "a folder for screenshots of the menu of tracks")

// shownCaption is an expression for the text that the browser is showing.
const shownCaption = `[...video.textTracks].flatMap((track) => track.mode === "showing" ? [...track.activeCues] : []).map((cue) => cue.text).join()`

// hallWithOwnEncoder has an ownEncoder's feed on the air.
func hallWithOwnEncoder(t testing.TB) (*hall, *ownEncoder) {
	h, encoder := startHall(t, demo.Config{Ladder: thin, LinkKbps: 30_000, Loopback: true}, (*demo.Demo).Door), newOwnEncoder(t)
	h.filmOwn(t, encoder)
	return h, encoder
}

func (h *hall) filmOwn(t testing.TB, encoder *ownEncoder) {
	var filming sync.WaitGroup
	t.Cleanup(filming.Wait)
	filming.Go(func() { encoder.film(t.Context(), t, h.Encoder) })
	h.awaitFeed(t, encoder.feed.Name)
}

// listen needs a page that has been tapped, or the browser keeps it silent.
func (b *browser) listen(t testing.TB) {
	script, err := os.ReadFile("testdata/ears.js")
	rig.Must(t, err)
	b.do(t, "eval", string(script)+";0")
}

// beepLag waits for a flash and its beep, and tells how many seconds lie between them.
func (b *browser) beepLag(t testing.TB) float64 {
	since := eval[float64](t, b, "performance.now()")
	b.await(t, "ears.lag(%f) !== undefined", since)
	return eval[float64](t, b, fmt.Sprintf("ears.lag(%f)", since)) / 1000
}

// awaitBeeps waits to hear the commentary that beeps so long after the flash.
func (b *browser) awaitBeeps(t testing.TB, after float64) {
	t.Helper()
	b.await(t, "Math.abs(ears.lag(%f) - %f) < 200", eval[float64](t, b, "performance.now()"), 1000*after)
}

// awaitReport waits for the page to send one of some kind.
func (b *browser) awaitReport(t *testing.T, is func(*proto.Report) bool) {
	rig.Eventually(t, func() error {
		found := errors.New("the page has sent no such report")
		for _, frame := range eval[[][]byte](t, b, "spy.wire.splice(0).slice(-200).map(({ frame }) => frame)") {
			rig.Must(t, proto.Each(frame, func(m proto.Message) error {
				if r, ok := m.(*proto.Report); ok && is(r) {
					found = nil
				}
				return nil
			}))
		}
		return found
	})
}

// picksTracks is for a page that plays an ownEncoder's camera, of which there is a replay called goal.
func (b *browser) picksTracks(t *testing.T) {
	b.do(t, "tap", "#tracks")
	b.do(t, "see", "Described")
	b.listen(t)
	b.do(t, "tap", "#menu [value=sound1]")
	b.do(t, "tap", "#menu [value=captions0]")
	b.awaitBeeps(t, 0.5)
	// A cue names its part, and the picture flashes in parts 10 and 11.
	b.await(t, `(window.cues = [...video.textTracks[0].cues].filter((cue) => cue.text === "part 10")).length > 0 &&
		cues.some((cue) => spy.frames.some((f) => f.at === ears.flashes.at(-1) && Math.abs(f.mediaTime - cue.startTime) < 0.045))`)
	b.await(t, shownCaption+`.startsWith("part ")`)
	if *menuShots != "" {
		b.do(t, "shot", filepath.Join(*menuShots, "upright.png"))
		b.do(t, "resize", "844x390")
		b.do(t, "shot", filepath.Join(*menuShots, "sideways.png"))
		b.do(t, "resize", "390x844")
	}
	b.do(t, "key", "Escape")

	b.watch(t, "goal")
	b.awaitBeeps(t, 0.5)
	b.await(t, `now.innerText === "Goal" && `+shownCaption+`.startsWith("part ")`)
	b.do(t, "reload", "")
	b.await(t, shownCaption+`.startsWith("part ")`)
	b.do(t, "tap", "#tracks")
	b.do(t, "tap", "#menu [value=off]")
	b.await(t, `menu.querySelector("[value=sound1]").checked && !`+shownCaption)
	b.do(t, "key", "Escape")
	if thrown := eval[[]string](t, b, "spy.errors"); len(thrown) > 0 {
		t.Errorf("the page threw %q", thrown)
	}
}

// picksRenditions has hls.js play an ownEncoder's camera with its second commentary and its captions.
func (b *browser) picksRenditions(t *testing.T, door, playlist string) {
	b.do(t, "goto", door+"/L0/v1/venue")
	b.do(t, "eval", `document.body.innerHTML = "<video id=video></video>"`)
	b.do(t, "load", "hls.js/dist/hls.min.js")
	b.do(t, "tap", "#video")
	b.listen(t)
	b.do(t, "eval", fmt.Sprintf(`window.hls = new Hls({ audioPreference: { lang: "cy" }, subtitlePreference: { lang: "en" } }),
		hls.attachMedia(video), hls.loadSource(%q), void video.play()`, playlist))
	b.awaitBeeps(t, 0.5)
	if names := eval[[]string](t, b, "hls.audioTracks.map((track) => track.name)"); strings.Join(names, ",") != "Home,Described" {
		t.Errorf("hls.js offers %q", names)
	}
}

//suite:test takes=30s
func TestHlsJSShowsLiveCaptionsInStep(t *testing.T) {
	if knownbug.MayFail(t, "N-tracks-1", "never true") {
		return
	}
	h, _ := hallWithOwnEncoder(t)
	b := h.openBrowser(t)
	b.picksRenditions(t, h.door, fmt.Sprintf("%s/L1/hls/%s/own/ladder.m3u8", h.door, h.ticket(t)))
	b.await(t, `Math.abs(Number(/^part (\d+)$/.exec(%s)?.[1]) - 10.5) < 1.6 && spy.pixels(1)[0] > 128`, shownCaption)
}

// BenchmarkAChangeOfCommentary times the fan page from a tap until the picture moves again with the other sound, and how far that is from the picture.
func BenchmarkAChangeOfCommentary(t *testing.B) {
	h, _ := hallWithOwnEncoder(t)
	b := h.openBrowser(t)
	b.do(t, "goto", h.door)
	b.awaitPlay(t, 3)
	b.do(t, "tap", "#sound")
	b.do(t, "tap", "#tracks")
	b.listen(t)
	before := b.beepLag(t)
	var apart []float64
	for i := 1; t.Loop(); i++ {
		b.do(t, "eval", "new Promise((go) => setTimeout(go, 2000 * Math.random()))")
		b.do(t, "tap", fmt.Sprintf("#menu [value=sound%d]", i%2))
		b.await(t, "ears.resumed.length >= %d", i)
		apart = append(apart, math.Round(1000*b.beepLag(t))-float64(500*(i%2)))
	}
	took := eval[[]float64](t, b, "ears.resumed.map(Math.round)")
	t.Logf("the changes took %v ms, and the sound was then late by %v ms; before any, by %.0f ms", took, apart, 1000*before)
	t.ReportMetric(slices.Max(took), "slowest-ms")
	t.ReportMetric(max(slices.Max(apart), -slices.Min(apart)), "most-apart-ms")
}
