package demo_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// shot saves a picture of the page, for whoever sets KESTREL_SHOTS to a folder.
func (b *browser) shot(t *testing.T, name string) {
	if folder := os.Getenv("KESTREL_SHOTS"); folder != "" {
		b.do(t, "shot", filepath.Join(folder, name+".png"))
	}
}

func TestTheConsoleDecidesWhatFansSee(t *testing.T) {
	c := openConsole(t)
	f := c.hall.openBrowser(t)
	f.do(t, "goto", c.hall.door)
	f.awaitPlay(t, 1)
	c.run(t, step{"one press puts up the slate, and the desk still sees the camera", func(t *testing.T) {
		c.do(t, "tap", "#blackout-cameras button")
		f.awaitNotice(t, "Coverage is paused")
		c.awaitWords(t, "#verdict", "blacked out: main")
		c.await(t, `document.querySelector(".monitor.blacked-out")`)
		rig.Eventually(t, func() error {
			cameras, err := c.hall.Origins.Cameras(t.Context())
			if err == nil && (len(cameras[0].OtherTakes) == 0 || len(cameras[0].Seqs) == 0) {
				err = errors.New("the camera has not gone on as a new take")
			}
			return err
		})
		c.await(t, `/Main$/.test(monitors.innerText.trim()) && document.querySelector(".monitor video").currentTime > 0`)
		f.do(t, "reload", "")
		f.awaitNotice(t, "Coverage is paused")
		c.shot(t, "blackout-console")
		f.shot(t, "blackout-fan")
	}}, step{"a cut leaves the blackout out, unless it is told not to", func(t *testing.T) {
		c.cut(t, "Before")
		c.awaitWords(t, "#replay output", "it was blacked out")
		c.do(t, "eval", "replay.override.checked = true")
		c.cut(t, "With")
		c.awaitWords(t, "#replay output", "“With” is on fans' screens")
		if said := eval[string](t, c.browser, "replay.querySelector('output').firstChild.innerText"); strings.Contains(said, "blacked out") {
			t.Errorf("the desk says %s", said)
		}
	}}, step{"it is lifted while the console's own server is down", func(t *testing.T) {
		rig.Must(t, c.hall.Kill("c0"))
		rig.Must(t, c.hall.Kill("o0"))
		c.do(t, "tap", "#lifts button:not([hidden])")
		f.awaitPlay(t, 1)
		f.await(t, "notice.hidden")
	}}, step{"and ordered again for a fan who is watching", func(t *testing.T) {
		c.do(t, "tap", "#black-out-all")
		f.awaitNotice(t, "Coverage is paused")
		c.awaitWords(t, "#blacked-out", "Main since")
		c.do(t, "tap", "#lift-all")
		f.await(t, "notice.hidden")
		f.awaitPlay(t, 1)
	}})
}
