package demo_test

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/camera"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/lab/demo"
	"github.com/kestrel-fabric/kestrel/lab/rig"
	"github.com/kestrel-fabric/kestrel/viewer"
)

// console is a browser that has signed in at c0's own address. Unlike the demo's door, that leads to no other controller.
type console struct {
	*browser
	hall *hall
}

func openConsole(t *testing.T, others ...demo.Camera) console {
	config, clip := demo.Config{Ladder: thin, LinkKbps: 30_000, Loopback: true}, t.TempDir()
	rig.Must(t, camera.Encode(t.Context(), camera.Pattern, 4, thin, clip))
	config.Cameras = []demo.Camera{{Name: "main", Title: "Main", Clip: clip}}
	for _, other := range others {
		other.Clip = clip
		config.Cameras = append(config.Cameras, other)
	}
	h := startHall(t, config, (*demo.Demo).Door)
	h.awaitFeed(t, "main")
	c := console{h.openBrowser(t), h}
	c.do(t, "resize", "1280x1100")
	c.open(t, "https://"+c.address(0))
	c.signIn(t)
	return c
}

func (c console) run(t *testing.T, steps ...step) { fan{c.hall, c.browser}.tell(t, steps) }

func (c console) address(controller int) string { return c.hall.Venue.Controllers[controller].Console }

// open has the page's questions kept in asked, and answered with yes or with "Typed".
func (c console) open(t *testing.T, url string) {
	c.do(t, "goto", "about:blank")
	c.do(t, "goto", url)
	c.do(t, "eval", `spy.wire = null, library.open = true, confirm = prompt = (question) => (window.asked = question, "Typed"), 0`)
}

func (c console) signIn(t *testing.T) {
	c.do(t, "see", "Password")
	c.do(t, "eval", fmt.Sprintf(`document.forms["sign-in"].password.value = %q`, c.hall.Authority.Password()))
	c.do(t, "tap", "#sign-in button")
	c.awaitMonitor(t)
}

func (c console) awaitMonitor(t *testing.T) {
	t.Helper()
	c.await(t, `document.querySelector(".monitor video")?.currentTime > 0 && /replays/.test(replays.innerText)`)
}

func (c console) awaitWords(t *testing.T, selector, words string) {
	t.Helper()
	c.await(t, "document.querySelector(%q).innerText.includes(%q)", selector, words)
}

func (c console) cut(t *testing.T, title string) {
	c.do(t, "eval", fmt.Sprintf("replay.caption.value = %q, cut.click()", title))
}

func (c console) titled(t *testing.T, title string) []ingest.Listed {
	all, err := c.hall.Origins.Replays(t.Context())
	rig.Must(t, err)
	return slices.DeleteFunc(all, func(l ingest.Listed) bool { return l.Title != title })
}

func (c console) wantOne(t *testing.T, title string) ingest.Listed {
	t.Helper()
	found := c.titled(t, title)
	if len(found) != 1 {
		t.Fatalf("the replays called %q are %+v, want one", title, found)
	}
	return found[0]
}

func (c console) signal(t *testing.T, node string, signal syscall.Signal) {
	rig.Must(t, syscall.Kill(descendants(c.hall.Folder(node) + "\x00")[0], signal))
}

// In each step c0 stays away until the replay is made, so nothing here depends on its return within the origins' window.
func TestAGoalOutlivesTheConsolesController(t *testing.T) {
	c := openConsole(t)
	c.run(t, step{"it is paused", func(t *testing.T) {
		c.signal(t, "c0", syscall.SIGSTOP)
		pressed := time.Now()
		c.cut(t, "Paused")
		if c.awaitWords(t, "#replay", "“Paused” was cut"); time.Since(pressed) > 12*time.Second {
			t.Errorf("that took %v, and the start of a play leaves the window after 14 s", time.Since(pressed))
		}
		c.signal(t, "c0", syscall.SIGCONT)
		c.awaitWords(t, "#replay", "“Paused” is on fans' screens")
		c.awaitWords(t, "#verdict", "all is well")
		c.wantOne(t, "Paused")
	}}, step{"it is killed, after another tab has signed out and in", func(t *testing.T) {
		c.do(t, "eval", fmt.Sprintf(`for (const method of ["DELETE", "POST"]) {
			const unseen = new XMLHttpRequest();
			unseen.open(method, "api/v1/session", false), unseen.send(JSON.stringify({ password: %q }));
		}
		performance.clearResourceTimings(), 0`, c.hall.Authority.Password()))
		c.await(t, `performance.getEntriesByType("resource").filter(({ name }) => name.endsWith("/session")).length > 3`)
		rig.Must(t, c.hall.Kill("c0"))
		c.cut(t, "Killed")
		c.awaitWords(t, "#replay", "“Killed” was cut")
		c.wantOne(t, "Killed")
	}}, step{"the page reaches no other, and the operator takes the play there", func(t *testing.T) {
		c.hall.air.walk(c.address(1), c.address(2))
		c.cut(t, "By hand & <b>")
		c.awaitWords(t, "#replay", "press Cut there: c1 c2")
		there := eval[string](t, c.browser, `replay.querySelector("output a").href`)
		c.do(t, "goto", "about:blank")
		c.hall.air.walk()
		c.open(t, there)
		if c.awaitMonitor(t); len(c.titled(t, "By hand & <b>")) > 0 {
			t.Fatal("a link has made a replay, with no press")
		}
		c.do(t, "tap", "#cut")
		c.awaitWords(t, "#replay", "“By hand & <b>” is on fans' screens")
		end := eval[string](t, c.browser, fmt.Sprintf(`Number(new URLSearchParams(%q).get("to")).toString(36)`, there))
		if name := c.wantOne(t, "By hand & <b>").Name; !strings.Contains(name, end) {
			t.Errorf("%s does not end where %s does", name, there)
		}
	}})
}

func TestAConsoleFollowsAnotherTabsSignIn(t *testing.T) {
	c := openConsole(t)
	c.do(t, "eval", `fetch("api/v1/session", { method: "DELETE" }).then(() => 0)`)
	c.await(t, `document.querySelector("main").hidden`)
	c.do(t, "eval", `document.querySelector("[name=password]").value = "typed here too"`)
	c.do(t, "eval", fmt.Sprintf(`fetch("api/v1/session", { method: "POST", body: JSON.stringify({ password: %q }) }).then(() => 0)`, c.hall.Authority.Password()))
	c.await(t, `!document.querySelector("main").hidden`)
	c.await(t, `document.querySelector("[name=password]").value === ""`)
}

// Chromium may never end a seek to the last pictures before a camera dropped. That depends on where it dropped, so the test plays the browser's part.
func TestAMonitorOutlastsASeekThatNeverEnds(t *testing.T) {
	c := openConsole(t)
	c.do(t, "eval", `window.stuck = document.querySelector(".monitor video"), stuck.pause(), window.stuckAt = stuck.currentTime,`+
		`Object.defineProperty(stuck, "seeking", { value: true, configurable: true }), stuck.onseeking = () => delete stuck.seeking, 0`)
	c.await(t, `!stuck.seeking && stuck.currentTime > stuckAt + 2`)
}

// The test plays the origins' part: their dates say that the camera was off for 20 s before its second segment.
func TestAMonitorHasNoPictureOfAHole(t *testing.T) {
	c := openConsole(t)
	c.do(t, "eval", `window.ask = fetch, fetch = async (url, request) => {
		const response = await ask(url, request);
		if (!String(url).endsWith("cameras") || !response.ok) return response;
		const cameras = await response.json(), [{ dates, seqs }] = cameras, filmed = dates[0].filmed + 2000 * (seqs[1] - dates[0].seq);
		if (seqs.length > 2) cameras[0].dates = [{ seq: seqs[0], filmed: filmed - 22000 }, { seq: seqs[1], filmed }], window.returned = filmed;
		return Response.json(cameras);
	}, window.slider = document.querySelector("#timeline input"), 0`)
	c.await(t, `window.returned && slider.min < returned - 20000`)
	c.do(t, "eval", `slider.valueAsNumber = returned - 10000, slider.oninput(), 0`)
	c.awaitWords(t, ".monitor", "Main · no picture")
	c.do(t, "eval", `slider.valueAsNumber = returned + 1000, slider.oninput(), 0`)
	c.await(t, `monitors.innerText.trim() === "Main"`)
}

func TestTheDeskSaysWhatFansHave(t *testing.T) {
	c := openConsole(t)
	var goal string
	cutGoal := func(t *testing.T, words string) {
		c.open(t, goal)
		c.awaitMonitor(t)
		c.do(t, "tap", "#cut")
		c.awaitWords(t, "#replay output", words)
	}
	markGoal := func(title string) {
		goal = fmt.Sprintf("https://%s/#title=%s&feed=main&to=%d", c.address(0), title, time.Now().UnixMilli())
	}
	c.run(t, step{"Enter twice is one press", func(t *testing.T) {
		for i, apart := range []time.Duration{0, 700 * time.Millisecond} {
			title := fmt.Sprint("Twice ", i)
			c.do(t, "eval", fmt.Sprintf("replay.caption.value = %q, replay.caption.focus()", title))
			c.do(t, "key", "Enter")
			time.Sleep(apart)
			c.do(t, "key", "Enter")
			c.awaitWords(t, "#replay", "“"+title+"” is on fans' screens")
			c.await(t, `!replay.innerText.includes("Cutting")`)
			if c.wantOne(t, title); len(c.titled(t, "Replay")) > 0 {
				t.Fatal("the second press has made a replay with no title")
			}
		}
	}}, step{"a withdrawn play can be cut again", func(t *testing.T) {
		markGoal("Foul")
		cutGoal(t, "“Foul” is on fans' screens")
		_, err := c.hall.Origins.WithdrawReplay(t.Context(), c.wantOne(t, "Foul").FullName)
		rig.Must(t, err)
		c.awaitWords(t, "#replay output", "“Foul” has been withdrawn")
		cutGoal(t, "press Cut again")
		c.cut(t, "Foul")
		c.awaitWords(t, "#replay output", "“Foul” is on fans' screens")
		c.wantOne(t, "Foul")
	}}, step{"a repeat after a new title, and after a new event", func(t *testing.T) {
		markGoal("Goal")
		cutGoal(t, "“Goal” is on fans' screens")
		_, err := c.hall.Origins.Retitle(t.Context(), c.wantOne(t, "Goal").FullName, "Own goal")
		rig.Must(t, err)
		cutGoal(t, "is on fans' screens as “Own goal”")
		c.do(t, "tap", "#new-event")
		c.await(t, `asked.includes("ends the report")`)
		c.awaitWords(t, "#replay output", "fans are not offered it")
		cutGoal(t, "fans are not offered it")
	}})
}

func TestTheConsoleSaysWhatBecameOfADrain(t *testing.T) {
	c := openConsole(t)
	c.do(t, "tap", "[data-name=L1]")
	press := func(t *testing.T, words string) {
		c.await(t, "!drain.disabled")
		c.do(t, "eval", "drain.click()")
		c.awaitWords(t, "#chosen output", words)
	}
	c.run(t, step{"a double click is one press", func(t *testing.T) {
		for range 3 {
			c.do(t, "twice", "#drain")
			c.awaitWords(t, "#chosen output", "The drain is stored. L1: drained")
			press(t, "L1 is in use again")
		}
		c.do(t, "eval", "drain.click(), drain.click()")
		c.awaitWords(t, "#chosen output", "The drain is stored. L1: drained")
	}}, step{"somebody else undoes it", func(t *testing.T) {
		rig.Must(t, c.hall.rig.Operator().Drain(t.Context(), "L1", false))
		c.awaitWords(t, "#chosen output", "has since been undone")
	}}, step{"too few witnesses answer", func(t *testing.T) { // which a venue on one machine cannot show, so the status is edited
		c.do(t, "eval", `window.plainFetch = fetch, window.fetch = async (url, request) => {
			const response = await plainFetch(url, request);
			if (!url.endsWith("status")) return response;
			const status = await response.json();
			status.links.forEach((link) => delete link.drain);
			return Response.json({ ...status, drains_unknown: "not yet confirmed", unconfirmed: "not yet confirmed" });
		}, 0`)
		defer c.do(t, "eval", "window.fetch = plainFetch, 0")
		c.awaitWords(t, "#chosen", "Changes act at once, but are not yet confirmed")
		press(t, "in effect, but not yet confirmed. L1: draining")
		press(t, "in effect, but not yet confirmed. L1: up")
	}}, step{"the link is dead when it is to be used again", func(t *testing.T) {
		press(t, "The drain is stored")
		rig.Must(t, c.hall.Kill("L1"))
		press(t, "L1 is not well: down")
	}}, step{"the controller is out of reach", func(t *testing.T) {
		c.hall.air.walk(c.address(0))
		defer c.hall.air.walk()
		c.awaitWords(t, "#verdict", "c0 does not answer")
		press(t, "The drain of L1 is not confirmed, and may or may not have happened")
		c.await(t, `[...document.querySelectorAll(":has(#chosen output)")].every((e) => getComputedStyle(e).opacity === "1")`)
	}}, step{"there is no majority", func(t *testing.T) {
		rig.Must(t, c.hall.Kill("c1"))
		rig.Must(t, c.hall.Kill("c2"))
		c.awaitWords(t, "#chosen", "Drains can be neither read nor changed")
		c.await(t, "!drain.hidden && drain.disabled")
	}})
}

func TestASignOutIsSeenThrough(t *testing.T) {
	c := openConsole(t)
	c.hall.air.walk(c.address(0))
	c.do(t, "tap", "#sign-out")
	c.do(t, "see", "You are not signed out yet")
	c.do(t, "goto", "about:blank")
	c.hall.air.walk()
	c.open(t, "https://"+c.address(0))
	c.do(t, "see", "You are signed out.")
	if status := eval[int](t, c.browser, `fetch("api/v1/status").then((r) => r.status)`); status != 401 {
		t.Errorf("the browser's next call gets %d", status)
	}
	c.signIn(t)
}

func TestTheConsoleFitsATablet(t *testing.T) {
	c := openConsole(t)
	for _, size := range []string{"1024x768", "820x1180", "1180x820", "390x844"} {
		c.do(t, "resize", size)
		c.picture(t, "console "+size)
		broken := eval[[]string](t, c.browser, `Object.entries({
			"the clock wraps": clock.offsetHeight > 30,
			"the marks part": from.offsetTop !== to.offsetTop,
			"a figure leaves its card": [...figures.querySelectorAll("strong")].some(
				(e) => (e.textContent = "88.8 Mbit/s", e.offsetWidth > e.nextSibling.offsetWidth)),
			"it scrolls sideways": document.documentElement.scrollWidth > innerWidth,
		}).filter(([, is]) => is).map(([what]) => what)`)
		if len(broken) > 0 {
			t.Errorf("at %s: %q", size, broken)
		}
	}
}

func TestTheConsoleKnowsTitlesReportsAndWhatItDoesNotKnow(t *testing.T) {
	c := openConsole(t)
	fan := c.hall.rig.OpenFan(viewer.Config{Ticket: c.hall.rig.Ticket(77), Paths: c.hall.rig.Paths(0), OnPart: func(*viewer.Part) {}})
	c.run(t, step{"the report has a replay's new title", func(t *testing.T) {
		c.cut(t, "Goal")
		c.awaitWords(t, "#replay", "“Goal” is on fans' screens")
		fan.Watch(c.wantOne(t, "Goal").Name)
		c.awaitWords(t, "#night", "Goal")
		fan.Watch("main")
		c.awaitWords(t, "#night", "Main")
		c.do(t, "tap", "text=Retitle")
		c.awaitWords(t, "#night", "Typed")
	}}, step{"the night's report is in reach after two new events", func(t *testing.T) {
		for i := range 2 {
			c.do(t, "eval", `document.querySelector("#new-event").click()`)
			c.awaitWords(t, "#library", fmt.Sprintf("Event %d has started", i+1))
		}
		// An event that lasts under a slot may have no report.
		kept := eval[int](t, c.browser, `fetch("api/v1/report").then((r) => r.json()).then((report) => report.earlier)`)
		c.await(t, `earlier.querySelectorAll("p").length === %d`, kept)
		if page := eval[string](t, c.browser, `fetch(earlier.querySelector("p:last-child a").href).then((r) => r.text())`); !strings.Contains(page, "replay-") {
			t.Errorf("the oldest report lacks the replay:\n%s", page)
		}
	}}, step{"both origins are down", func(t *testing.T) {
		rig.Must(t, c.hall.Kill("o0"))
		rig.Must(t, c.hall.Kill("o1"))
		c.awaitWords(t, "#replays", "not known")
		c.open(t, "https://"+c.address(0))
		c.awaitWords(t, "#replays", "not known")
		c.awaitWords(t, "#marked", "The cameras are not known")
		c.do(t, "eval", `search.subject.value = "77", search.requestSubmit()`)
		c.awaitWords(t, "#search", "it has no video, since too little or none comes from the origins")
	}})
}
