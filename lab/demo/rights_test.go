package demo_test

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/lab/drill"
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

func TestAReplayOperatorCutsADraftAndApprovesIt(t *testing.T) {
	c := openConsole(t)
	f := c.hall.openBrowser(t)
	f.do(t, "goto", c.hall.door)
	dir, err := c.hall.OperatorFolder()
	rig.Must(t, err)
	press := func(t *testing.T, words string) {
		c.do(t, "eval", fmt.Sprintf(`[...library.querySelectorAll("button, a")].find((b) => b.innerText === %q).click()`, words))
	}
	folder := t.TempDir()
	c.run(t, step{"she signs in with a login of her own", func(t *testing.T) {
		c.do(t, "eval", `logins.open = true, logins.querySelector("[name=who]").value = "Anna", logins.querySelector(".primary").click()`)
		c.awaitWords(t, "#logins output", "anna signs in with")
		password := eval[string](t, c.browser, `logins.querySelector("output").innerText.split(" ").pop()`)
		c.do(t, "tap", "#sign-out")
		c.awaitWords(t, "#sign-in", "You are signed out")
		c.do(t, "eval", fmt.Sprintf(`document.forms["sign-in"].password.value = %q`, password))
		c.do(t, "tap", "#sign-in button")
		c.awaitWords(t, "#who", "anna · replay")
		c.awaitMonitor(t)
	}}, step{"her draft runs on past the press, and fans are not offered it", func(t *testing.T) {
		c.do(t, "eval", `replay.draft.checked = true, replay.runOn.value = "4"`)
		pressed := media.InstantOf(time.Now())
		c.cut(t, "Foul")
		c.awaitWords(t, "#replay output", "“Foul” awaits approval")
		status, err := c.hall.Origins.Find(t.Context(), c.wantOne(t, "Foul").Name)
		if rig.Must(t, err); status.Created < pressed+2000 || !status.Unapproved || strings.Contains(eval[string](t, f, "replays.innerText"), "Foul") {
			t.Errorf("pressed at %v, it is %+v", pressed, status)
		}
		press(t, "Watch")
		c.await(t, "preview.currentTime > 0 && preview.videoHeight > 0")
		if shown := eval[string](t, c.browser, "document.body.innerText"); strings.Contains(shown, "Withdraw") || strings.Contains(shown, "New event") {
			t.Errorf("she is shown %s", shown)
		}
		c.shot(t, "draft")
	}}, step{"she approves it with a server down", func(t *testing.T) {
		rig.Must(t, c.hall.Kill("c1"))
		rig.Must(t, c.hall.Kill("o1"))
		press(t, "Approve")
		f.await(t, `replays.innerText.includes("Foul")`)
		f.do(t, "tap", "#replays button")
		f.awaitPlay(t, 1)
	}}, step{"its MP4 has all of it, and comes back by a watched folder", func(t *testing.T) {
		foul, file := c.wantOne(t, "Foul"), filepath.Join(folder, "Again.mp4")
		rig.Must(t, exec.CommandContext(t.Context(), c.hall.Program(drill.Product), "download", foul.Name, file, "--dir", dir).Run())
		run(t, "ffmpeg -v error -i %s -f null -", file)
		for range 2 {
			watch := exec.CommandContext(t.Context(), c.hall.Program(drill.Product), "watch", folder, "--quiet", "0s", "--dir", dir)
			said, err := watch.StdoutPipe()
			rig.Must(t, err)
			background(t, watch)
			for lines := bufio.NewScanner(said); lines.Scan() && !strings.Contains(lines.Text(), `"Again"`); {
			}
		}
		if again := c.wantOne(t, "Again"); max(again.LengthMs-foul.LengthMs, foul.LengthMs-again.LengthMs) > 400 {
			t.Errorf("%d ms have become %d", foul.LengthMs, again.LengthMs)
		}
	}}, step{"the log says who did what", func(t *testing.T) {
		all, err := c.hall.Origins.Actions(t.Context())
		rig.Must(t, err)
		var got []string
		for _, a := range slices.Backward(all) {
			got = append(got, a.Who+" "+strings.Fields(a.What)[0])
		}
		for _, want := range []string{"(operators' password) make", "anna cut", "anna download", "anna approve", "(operator's folder) kestrel"} {
			if !slices.Contains(got, want) {
				t.Errorf("it has %q, and not %s", got, want)
			}
		}
	}})
}
