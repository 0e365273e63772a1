package demo_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/lab/demo"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// hls.js has a second sound and captions, and its own defaults.
func TestPlayersOnEdgesOutlastADropAndBlackouts(t *testing.T) {
	needPlayers(t, "chromium")
	h := startHall(t, demo.Config{Ladder: thin, LinkKbps: 30_000, Edges: 3, Loopback: true}, (*demo.Demo).Door)
	h.filmOwn(t, newOwnEncoder(t))
	b := h.openBrowser(t)
	b.do(t, "goto", h.door+"/e0/v1/venue")
	b.do(t, "eval", `document.body.innerHTML = "<video id=video muted></video>"`)
	b.do(t, "load", "hls.js/dist/hls.min.js")
	b.do(t, "eval", fmt.Sprintf(`window.hls = new Hls({ audioPreference: { lang: "cy" }, subtitlePreference: { lang: "en" } }),
		hls.attachMedia(video), hls.loadSource("%s/e0/hls/%s/own/index.m3u8"), void video.play()`, h.door, h.ticket(t)))
	playsOn := func() { // for longer than its buffer lasts
		const decoded = "video.getVideoPlaybackQuality().totalVideoFrames"
		b.await(t, decoded+" > %d", eval[int](t, b, decoded)+5*30)
	}
	playsOn()

	rig.Must(t, h.Kill("o0"))
	rig.Must(t, h.Kill("o1"))
	time.Sleep(16 * time.Second)
	rig.Must(t, h.Start("o0"))
	rig.Must(t, h.Start("o1"))
	playsOn()

	for _, lasts := range []time.Duration{14 * time.Second, 3 * time.Second} {
		all, err := h.Origins.BlackOut(t.Context(), ingest.BlackoutOrder{Cameras: []string{"own"}})
		rig.Must(t, err)
		time.Sleep(lasts)
		order, err := all.LiftOf()
		rig.Must(t, err)
		_, err = h.Origins.Lift(t.Context(), order)
		rig.Must(t, err)
		playsOn()
	}
}
