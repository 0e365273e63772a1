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
	"github.com/kestrel-fabric/kestrel/internal/core/rights"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/lab/demo"
	"github.com/kestrel-fabric/kestrel/lab/drill"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// shot saves a picture of the page, for whoever sets KESTREL_SHOTS to a folder.
func (b *browser) shot(t *testing.T, name string) {
	if folder := os.Getenv("KESTREL_SHOTS"); folder != "" {
		b.do(t, "shot", filepath.Join(folder, name+".png"))
	}
}

//suite:test takes=60s
func TestTheConsoleDecidesWhatFansSee(t *testing.T) {
	c := openConsole(t, demo.Camera{Name: "lounge", Title: "Lounge", Restricted: true})
	f := c.hall.openBrowser(t)
	c.run(t, slices.Concat(c.vipSteps(f), c.draftSteps(t, f), c.blackoutSteps(f))...)
}

func (c console) vipSteps(f *browser) []step {
	return []step{{"a ticket that names a restricted camera plays it, and its replay", func(t *testing.T) {
		c.hall.awaitFeed(t, "lounge")
		_, err := c.hall.Origins.Cut(t.Context(), ingest.Cut{Name: "toast", Title: "Toast", Feed: "lounge", Seconds: 4, Angles: []string{}})
		rig.Must(t, err)
		f.do(t, "goto", c.hall.door+"/?vip")
		f.watch(t, "lounge")
		f.await(t, `now.innerText === "Lounge" && replays.querySelector("img")?.naturalWidth > 0`)
		f.awaitPlay(t, 1)
		f.shot(t, "vip")
	}}, {"any other is shown neither", func(t *testing.T) {
		f.do(t, "goto", c.hall.door)
		f.awaitPlay(t, 1)
		if shown := eval[string](t, f, "document.body.innerText"); strings.Contains(shown, "Lounge") || strings.Contains(shown, "Toast") {
			t.Errorf("the page says %s", shown)
		}
	}}, {"the console finds that fan by the number on the page", func(t *testing.T) {
		number := eval[string](t, f, `help.innerText.split(" ").pop()`)
		c.do(t, "eval", fmt.Sprintf("search.subject.value = %q, search.requestSubmit()", number))
		c.awaitWords(t, "#search output", "Viewer "+number+" has room")
		f.shot(t, "number")
	}}}
}

func (c console) blackoutSteps(f *browser) []step {
	return []step{{"one press puts up the slate, and the desk still sees the camera", func(t *testing.T) {
		c.do(t, "tap", "#sign-out")
		c.awaitWords(t, "#sign-in", "You are signed out")
		c.signIn(t)
		c.do(t, "eval", `replay.draft.checked = false, replay.runOn.value = "0", monitors.firstChild.click()`)
		f.watch(t, "main")
		c.do(t, "eval", `{ const now = Date.now; Date.now = () => now() - 600e3 }`) // by such a clock, no cut would have the play before it
		c.do(t, "tap", "#blackout-cameras button:first-child")
		f.awaitNotice(t, "Coverage is paused")
		all, err := c.hall.Origins.Blackouts(t.Context())
		if rig.Must(t, err); len(all.Standing) != 1 || all.Standing[0].Since < media.InstantOf(time.Now().Add(-5*time.Minute)) {
			t.Errorf("the blackouts are %+v", all)
		}
		c.awaitWords(t, "#verdict", "blacked out: main")
		c.await(t, `document.querySelector(".monitor.blacked-out")`)
		rig.Eventually(t, func() error {
			cameras, err := c.hall.Origins.Cameras(t.Context())
			if err == nil && (len(cameras[1].OtherTakes) == 0 || len(cameras[1].Seqs) == 0) {
				err = errors.New("the camera has not gone on as a new take")
			}
			return err
		})
		c.await(t, `/Main$/.test(monitors.firstChild.innerText.trim()) && document.querySelector(".monitor video").currentTime > 0`)
		f.do(t, "reload", "")
		f.awaitNotice(t, "Coverage is paused")
		c.shot(t, "blackout-console")
		f.shot(t, "blackout-fan")
	}}, {"a cut leaves the blackout out, unless it is told not to", func(t *testing.T) {
		c.cut(t, "Before")
		c.awaitWords(t, "#replay output", "it was blacked out")
		c.do(t, "eval", "replay.override.checked = true")
		c.cut(t, "With")
		c.awaitWords(t, "#replay output", "“With” is on fans' screens")
		if said := eval[string](t, c.browser, "replay.querySelector('output').firstChild.innerText"); strings.Contains(said, "blacked out") {
			t.Errorf("the desk says %s", said)
		}
	}}, {"it is lifted while the console's own server is down", func(t *testing.T) {
		rig.Must(t, c.hall.Kill("c0"))
		c.do(t, "tap", "#lifts button:not([hidden])")
		f.awaitPlay(t, 1)
		f.await(t, "notice.hidden")
	}}, {"and ordered again for a fan who is watching", func(t *testing.T) {
		c.do(t, "tap", "#black-out-all")
		f.awaitNotice(t, "Coverage is paused")
		c.awaitWords(t, "#blacked-out", "Main since")
		c.do(t, "tap", "#lift-all")
		f.await(t, "notice.hidden")
		f.awaitPlay(t, 1)
	}}}
}

func (c console) draftSteps(t *testing.T, f *browser) []step {
	dir, err := c.hall.OperatorFolder()
	rig.Must(t, err)
	press := func(t *testing.T, words string) {
		c.do(t, "eval", fmt.Sprintf(`[...library.querySelectorAll("button, a")].find((b) => b.innerText === %q).click()`, words))
	}
	folder := t.TempDir()
	return []step{{"she signs in with a login of her own", func(t *testing.T) {
		c.do(t, "eval", `logins.open = true, logins.querySelector("[name=who]").value = "Anna", logins.querySelector(".primary").click()`)
		c.awaitWords(t, "#logins output", "anna signs in with")
		password := eval[string](t, c.browser, `logins.querySelector("output").innerText.split(" ").pop()`)
		c.do(t, "tap", "#sign-out")
		c.awaitWords(t, "#sign-in", "You are signed out")
		c.do(t, "eval", fmt.Sprintf(`document.forms["sign-in"].password.value = %q`, password))
		c.do(t, "tap", "#sign-in button")
		c.awaitWords(t, "#who", "anna · replay")
		c.awaitMonitor(t)
	}}, {"her draft runs on past the press, and fans are not offered it", func(t *testing.T) {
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
	}}, {"she approves it with an origin down", func(t *testing.T) {
		rig.Must(t, c.hall.Kill("o1"))
		press(t, "Approve")
		f.await(t, `replays.innerText.includes("Foul")`)
		f.do(t, "tap", "#replays button")
		f.awaitPlay(t, 1)
	}}, {"its thumbnail takes a ticket that opens it", func(t *testing.T) {
		f.await(t, `replays.querySelector("img")?.naturalWidth > 0`)
		narrow, err := c.hall.Ticket(rights.Grant{Feed: "lounge"})
		rig.Must(t, err)
		for ticket, want := range map[string]int{"": 403, "forged": 403, narrow: 403, c.hall.ticket(t): 200} {
			if got := eval[int](t, f, fmt.Sprintf(`fetch("v1/feeds/%s/picture?ticket=%s").then((r) => r.status)`, c.wantOne(t, "Foul").Name, ticket)); got != want {
				t.Errorf("with %q it gets %d, want %d", ticket, got, want)
			}
		}
	}}, {"an MP4 has all of a replay, and comes back by a watched folder", func(t *testing.T) {
		toast, file := c.wantOne(t, "Toast"), filepath.Join(folder, "Again.mp4")
		rig.Must(t, exec.CommandContext(t.Context(), c.hall.Program(drill.Product), "download", toast.Name, file, "--dir", dir).Run())
		run(t, "ffmpeg -v error -i %s -f null -", file)
		for range 2 {
			watch := exec.CommandContext(t.Context(), c.hall.Program(drill.Product), "watch", folder, "--quiet", "0s", "--dir", dir)
			said, err := watch.StdoutPipe()
			rig.Must(t, err)
			background(t, watch)
			for lines := bufio.NewScanner(said); lines.Scan() && !strings.Contains(lines.Text(), `"Again"`); {
			}
		}
		if again := c.wantOne(t, "Again"); max(again.LengthMs-toast.LengthMs, toast.LengthMs-again.LengthMs) > 400 {
			t.Errorf("%d ms have become %d", toast.LengthMs, again.LengthMs)
		}
	}}, {"the log says who did what", func(t *testing.T) {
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
	}}}
}
