package demo_test

import (
	"fmt"
	"math"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/lab/rig"
	"github.com/kestrel-fabric/kestrel/viewer"
)

// markAndCut marks a play that begins now, and checks that the replay has all of it.
func (c console) markAndCut(t *testing.T, title string, length time.Duration) {
	c.do(t, "eval", `window.send ??= fetch, fetch = (url, request) => (request?.body && (window.sent = request.body), send(url, request)), 0`)
	from := eval[float64](t, c.browser, "from.click(), Date.now()")
	time.Sleep(length)
	to := eval[float64](t, c.browser, "to.click(), Date.now()")
	c.picture(t, "desk, "+title)
	if said := eval[string](t, c.browser, "marked.innerText"); strings.Contains(said, "No camera") {
		t.Errorf("the desk says %q", said)
	}
	c.cut(t, title)
	c.awaitWords(t, "#replay output", "“"+title+"” was cut")
	// A live picture is up to about a second old, and so is a mark.
	sent := eval[ingest.Cut](t, c.browser, "JSON.parse(sent)")
	if early, late := from-float64(sent.From), float64(sent.To)-to; math.Abs(early) > 1500 || math.Abs(late) > 1500 {
		t.Errorf("the marks are %.0f ms before the first press, and %.0f ms after the second", early, late)
	}
	if got := c.wantOne(t, title).LengthMs; got < length.Milliseconds() {
		t.Errorf("the replay has %d ms of %v", got, length)
	}
}

func TestMarksFollowTheClockWhileTheControllerIsAway(t *testing.T) {
	c := openConsole(t)
	c.run(t, step{"it has only just hung", func(t *testing.T) {
		c.signal(t, "c0", syscall.SIGSTOP)
		defer c.signal(t, "c0", syscall.SIGCONT)
		c.markAndCut(t, "Hung", 2500*time.Millisecond)
	}}, step{"it has been dead for a while", func(t *testing.T) {
		c.awaitWords(t, "#replay", "“Hung” is on fans' screens")
		rig.Must(t, c.hall.Kill("c0"))
		time.Sleep(5 * time.Second)
		c.markAndCut(t, "Dead", 4*time.Second)
	}})
}

func TestAReloadKeepsTheMarksAndTheTitle(t *testing.T) {
	c := openConsole(t)
	c.do(t, "tap", "#from")
	time.Sleep(time.Second)
	c.do(t, "eval", `to.click(), replay.caption.value = "Goal"`)
	c.await(t, `marked.innerText.includes(" up to ") && !marked.innerText.includes("this picture")`)
	marks := eval[string](t, c.browser, "marked.innerText")
	c.do(t, "reload", "")
	c.await(t, `marked.innerText === %q && replay.caption.value === "Goal"`, marks)
	c.do(t, "tap", "#cut")
	c.awaitWords(t, "#replay", "“Goal” is on fans' screens")
	c.do(t, "reload", "")
	c.await(t, `marked.innerText.includes("this picture") && replay.caption.value === ""`)
}

func TestADownloadStaysThatOfItsEvent(t *testing.T) {
	c := openConsole(t)
	start := func(title string) {
		_, err := c.hall.Origins.StartEvent(t.Context(), title)
		rig.Must(t, err)
		c.awaitWords(t, "#current", "“"+title+"”")
	}
	start("Match")
	c.hall.rig.OpenFan(viewer.Config{Ticket: c.hall.rig.Ticket(77), Paths: c.hall.rig.Paths(0), OnPart: func(*viewer.Part) {}}).Watch("main")
	c.awaitWords(t, "#night", "1 fan")
	before := eval[[]string](t, c.browser, `[...current.querySelectorAll("a")].map((a) => a.href)`)
	start("Concert")
	c.awaitWords(t, "#earlier", "Event 1, “Match”")
	c.do(t, "eval", "night.scrollIntoView()")
	c.picture(t, "reports")
	c.await(t, `[...earlier.querySelectorAll("p:first-child a")].map((a) => a.href).join() === %q`, strings.Join(before, ","))
	for i, format := range []string{"html", "csv", "json"} {
		got := eval[string](t, c.browser, fmt.Sprintf(`fetch(%q).then(async (r) => r.headers.get("Content-Disposition") + await r.text())`, before[i]))
		if !strings.Contains(got, "report-event-1."+format) || !strings.Contains(got, "Match") || strings.Contains(got, "Concert") {
			t.Errorf("%s gives:\n%s", before[i], got)
		}
	}
}

func TestTheConsoleBlamesTheNodeThatIsAway(t *testing.T) {
	c := openConsole(t)
	c.cut(t, "Goal")
	c.awaitWords(t, "#library", "on o0 and o1")
	c.run(t, step{"one origin misses a change, and returns", func(t *testing.T) {
		rig.Must(t, c.hall.Kill("o0"))
		c.do(t, "tap", "text=Retitle")
		c.awaitWords(t, "#library output", "Saved on o1.")
		rig.Must(t, c.hall.Start("o0"))
		c.awaitWords(t, "#verdict", "all is well")
		if said := eval[string](t, c.browser, "library.innerText"); strings.Contains(said, "not yet on") {
			t.Errorf("o0 has caught up, and the page says:\n%s", said)
		}
	}}, step{"both origins hang", func(t *testing.T) {
		for _, origin := range []string{"o0", "o1"} {
			c.signal(t, origin, syscall.SIGSTOP)
			defer c.signal(t, origin, syscall.SIGCONT)
		}
		c.await(t, `/old: .*origin/.test(document.querySelector("#event").innerText)`)
		c.picture(t, "console, hung origins")
		if said := eval[string](t, c.browser, "document.body.innerText"); strings.Contains(said, "the controller does not answer") {
			t.Errorf("c0 runs, and the page says:\n%s", said)
		}
	}})
}
