package demo_test

import (
	"encoding/base64"
	"flag"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/camera"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/demo"
	"github.com/kestrel-fabric/kestrel/lab/rig"
	"github.com/kestrel-fabric/kestrel/lab/rig/freeport"
)

// shots tries every control in a browser; no gain was measured. It is off because it needs several free cores. Turn it on after a
// change to the fan page (journal/seeking.md).
var shots = flag.String("shots", "", "run the test of the fan page's controls, as make page does, and put its screenshots in this folder")

const frameMs = 1000.0 / 30

// TestTheControls has two cameras film one clock, with their key frames out of step. Which instant is on the screen is then read
// from its pixels, and owes nothing to the page, the phone or the origins' dates.
func TestTheControls(t *testing.T) {
	if *shots == "" {
		t.Skip("needs -shots, as make page gives")
	}
	logo := base64.StdEncoding.EncodeToString([]byte(`<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 2 2"><circle cx="1" cy="1" r="1"/></svg>`))
	h := openHall(t, camera.Pattern, demo.Config{
		Ladder: thin, LinkKbps: 30_000, Name: "Daylight Park", Brand: venue.Brand{Background: "#f4f1e8", Accent: "#8a1538", Logo: logo},
	})
	h.filmOneClock(t, "east", "west")
	f := fan{h, h.openBrowser(t)}
	f.do(t, "goto", "https://"+h.public(0)+"/#ticket="+h.ticket(t))
	f.do(t, "eval", "spy.wire = null, spy.clock = true")
	f.watch(t, "east")
	f.awaitPlay(t, 20)
	f.tell(t, []step{
		{"a change of camera keeps the instant, live", func(t *testing.T) { f.changesAngle(t, "[data-feed=west]", "[data-feed=east]") }},
		{"a scrub goes back, and stays there", f.scrubs},
		{"a change of camera keeps the instant, rewound", func(t *testing.T) { f.changesAngle(t, "[data-feed=west]", "[data-feed=east]") }},
		{"slow motion has no break, and is granted what it plays", f.slowsDown},
		{"at the end of the window it skips ahead", f.fallsOutOfTheWindow},
		{"a pause gives the share back, and steps by frames", f.pausesAndSteps},
		{"one tap goes back to live", f.goesLive},
		{"a replay has a picture, angles and a scrubber", f.exploresReplay},
		{"it is the venue's, and fits a thumb and a screen reader", f.looksRight},
	})
}

// A fan taps a camera as soon as it is listed, when its date is provisional.
func TestTheControlsWaitForACameraThatHasJustCome(t *testing.T) {
	if *shots == "" {
		t.Skip("needs -shots, as make page gives")
	}
	h := openHall(t, camera.Pattern, demo.Config{Ladder: thin, LinkKbps: 30_000})
	h.filmOneClock(t, "east")
	f := fan{h, h.openBrowser(t)}
	f.do(t, "goto", "https://"+h.public(0)+"/#ticket="+h.ticket(t))
	f.do(t, "eval", "spy.wire = null, spy.clock = true")
	f.watch(t, "east")
	f.awaitPlay(t, 10)
	d := f.openDesk(t)
	whole := t // a camera outlives the step that starts it
	tapAtOnce := func(t *testing.T, name string) {
		h.startFilming(whole, name, 0)
		f.await(t, `cameras.querySelector("[data-feed=%s]")`, name)
		f.forget(t)
		f.do(t, "tap", "[data-feed="+name+"]")
		f.await(t, `now.innerText.endsWith("in a moment…")`)
	}
	f.tell(t, []step{
		{"the change waits, and keeps the instant", func(t *testing.T) {
			tapAtOnce(t, "west")
			d.await(t, `monitors.innerText.includes("West · not yet dated")`)
			last, first, ms := f.awaitCut(t)
			if t.Logf("the new angle began %.0f ms after the old one ended, and took %.0f ms to show", first.since(last), ms); math.Abs(first.since(last)) > 100 {
				t.Error("that is over 0.1 s")
			}
			d.await(t, `!monitors.innerText.includes("not yet dated")`)
		}},
		{"a tap on Live meanwhile goes to the camera that was picked", func(t *testing.T) {
			f.do(t, "tap", "#pause")
			tapAtOnce(t, "north")
			f.do(t, "tap", "#live")
			f.await(t, `now.innerText === "North" && live.ariaPressed === "true"`)
			f.awaitPlay(t, 1)
		}},
	})
}

func (h *hall) filmOneClock(t *testing.T, cameras ...string) {
	for _, name := range cameras {
		h.startFilming(t, name, 0)
	}
	for _, name := range cameras {
		h.awaitFeed(t, name)
	}
}

func (h *hall) startFilming(t *testing.T, name string, delayMs int) {
	url := "srt://" + freeport.Address(t)
	h.Film(demo.Camera{Name: name, Title: strings.ToUpper(name[:1]) + name[1:], Source: strings.Replace(url, "127.0.0.1", "0.0.0.0", 1), DelayMs: delayMs})
	time.Sleep(1300 * time.Millisecond)
	push := exec.Command("ffmpeg", strings.Fields("-v error -probesize 32 -f rawvideo -pix_fmt gray -s 16x1 -r 30 -i - "+
		"-vf scale=640:360:flags=neighbor,setsar=1,format=yuv420p -c:v libx264 -preset ultrafast -tune zerolatency -g 30 "+
		"-muxdelay 0 -pes_payload_size 0 -flush_packets 1 -f mpegts "+url+"?latency=20000&passphrase="+h.CameraKey())...)
	lens, err := push.StdinPipe()
	rig.Must(t, err)
	background(t, push)
	go film(lens)
}

// film leaves out no frame when it is held up, and so gives each the time at which it was due.
func film(lens io.Writer) {
	for began, frame := time.Now(), time.Duration(0); ; frame++ {
		due := began.Add(frame * time.Second / 30)
		time.Sleep(time.Until(due))
		if _, err := lens.Write(stripes(due)); err != nil {
			return
		}
	}
}

// frame is a picture that was shown At some millisecond, with the Clock that is in it.
type frame struct {
	At, Clock float64
	StampMs   float64 // is its media time in its take
	Height    int
	Source    string
	Presented int // counts the pictures that went to the screen, whether or not the page was told of each
}

// since is how many milliseconds later than another the frame was filmed. The clock has 16 bits.
func (f frame) since(other frame) float64 { return float64(int16(int(f.Clock - other.Clock))) }

func (f fan) frames(t *testing.T) []frame { return eval[[]frame](t, f.browser, "spy.frames") }

func (f fan) onScreen(t *testing.T) frame { return eval[frame](t, f.browser, "spy.frames.at(-1)") }

func (f fan) behindMs(t *testing.T) float64 {
	return frame{Clock: float64(time.Now().UnixMilli())}.since(f.onScreen(t))
}

// cut does something that gives the video a new source, and returns the pictures on either side of that, and how long it took.
func (f fan) cut(t *testing.T, command, argument string) (last, first frame, ms float64) {
	t.Helper()
	f.forget(t)
	f.do(t, command, argument)
	return f.awaitCut(t)
}

// awaitCut is cut for a tap that has been made since forget.
func (f fan) awaitCut(t *testing.T) (last, first frame, ms float64) {
	t.Helper()
	f.await(t, "spy.frames.at(-1).source !== spy.frames[0].source")
	frames := f.frames(t)
	i := slices.IndexFunc(frames, func(f frame) bool { return f.Source != frames[0].Source })
	return frames[i-1], frames[i], frames[i].At - eval[float64](t, f.browser, "spy.tapped")
}

func (f fan) changesAngle(t *testing.T, buttons ...string) {
	t.Helper()
	var offMs, tookMs []float64
	for i := range 6 {
		time.Sleep(300*time.Millisecond + rand.N(time.Second))
		last, first, ms := f.cut(t, "tap", buttons[i%len(buttons)])
		offMs, tookMs = append(offMs, first.since(last)), append(tookMs, ms)
	}
	if t.Logf("the new angle began %.0f ms after the old one ended, and took %.0f ms to show", offMs, tookMs); slices.Max(offMs) > 100 || slices.Min(offMs) < -100 {
		t.Error("that is over 0.1 s")
	}
}

// speed is how fast the clock runs on the screen for the next few seconds.
func (f fan) speed(t *testing.T, span time.Duration) float64 {
	from := f.onScreen(t)
	time.Sleep(span)
	to := f.onScreen(t)
	return to.since(from) / (to.At - from.At)
}

func (f fan) scrubs(t *testing.T) {
	_, _, ms := f.cut(t, "touch", "#scrubber 0.6")
	behind, speed := f.behindMs(t), f.speed(t, 6*time.Second)
	if t.Logf("it took %.0f ms to show what was filmed %.0f ms ago", ms, behind); behind < 9000 || behind > 15_000 || math.Abs(speed-1) > 0.04 {
		t.Errorf("and then played at %.2f", speed)
	}
	f.await(t, `live.ariaPressed === "false" && Math.abs(time.innerText.match(/\d+/) - %v) < 1.5`, behind/1000)
}

// wantNoBreak holds the pictures since forget to one source and the top rung, and lets none jump. A busy page is not told of every one,
// but all are counted. So it may miss five that were never shown, as in a freeze, and no more.
func (f fan) wantNoBreak(t *testing.T) {
	t.Helper()
	frames := f.frames(t)
	for i, now := range frames[1:] {
		last := frames[i]
		most := min(now.At-last.At+100, float64(now.Presented-last.Presented+5)*frameMs)
		if now.Source != last.Source || now.Height != topHeight || now.since(last) < -frameMs-2 || now.since(last) > most {
			t.Fatalf("%+v followed %+v", now, last)
		}
	}
}

func (f fan) slowsDown(t *testing.T) {
	f.do(t, "tap", "summary")
	f.awaitPlay(t, 5)
	f.forget(t)
	for _, want := range []float64{0.5, 0.25, 1} {
		f.do(t, "tap", "#speed")
		speed := f.speed(t, 6*time.Second)
		// The panel rounds each of up to three shares to 0.1 Mbit/s.
		granted := eval[float64](t, f.browser, `[...links.innerText.matchAll(/([\d.]+) Mbit/g)].reduce((sum, [, mbit]) => sum + 1000 * mbit, 0)`)
		if math.Abs(speed/want-1) > 0.06 || math.Abs(granted-want*float64(thin[thin.Top()])) > 150 {
			t.Errorf("at %v it played at %.3f, on %.0f kbit/s", want, speed, granted)
		}
	}
	if f.wantNoBreak(t); f.longestStall(t) > 300*time.Millisecond {
		t.Errorf("the picture stood still for %v", f.longestStall(t))
	}
}

func (f fan) fallsOutOfTheWindow(t *testing.T) {
	f.do(t, "tap", "#speed")
	f.do(t, "tap", "#speed")
	_, first, _ := f.cut(t, "touch", "#scrubber 0.02")
	f.forget(t)
	time.Sleep(20 * time.Second)
	if stall, played := f.longestStall(t), f.onScreen(t).since(first); stall > time.Second || played < 7000 {
		t.Errorf("it got on by %.0f ms, and stood still for %v", played, stall)
	}
	t.Logf("the picture stood still for at most %v", f.longestStall(t))
}

func (f fan) pausesAndSteps(t *testing.T) {
	f.goesLive(t)
	f.awaitPlay(t, 6)
	f.do(t, "tap", "#pause")
	f.await(t, `grant.innerText.startsWith("No grant")`)
	f.forget(t)
	for i := range 160 { // past what it has, so that it must fetch more
		button, want := "#forward", frameMs
		if i < 10 {
			button, want = "#back", -frameMs
		}
		before := f.onScreen(t)
		f.do(t, "tap", button)
		if f.await(t, "spy.frames.at(-1).clock !== %v", before.Clock); math.Abs(f.onScreen(t).since(before)-want) > 2 {
			t.Fatalf("step %d went from %+v to %+v", i, before, f.onScreen(t))
		}
		if i == 9 {
			f.wantNoBreak(t)
		}
	}
	f.goesLive(t)
	f.do(t, "tap", "#pause")
	f.changesAngle(t, "[data-feed=west]", "[data-feed=east]")
	still := f.onScreen(t)
	time.Sleep(time.Second)
	f.forget(t)
	f.do(t, "tap", "#pause")
	f.awaitPlay(t, 5)
	if frames := f.frames(t); frames[0] != still || math.Abs(frames[1].since(still)) > 100 {
		t.Errorf("paused at %+v, it went on from %+v", still, frames[:2])
	}
}

func (f fan) goesLive(t *testing.T) {
	_, _, ms := f.cut(t, "tap", "#live")
	f.awaitPlay(t, 1)
	behind := f.behindMs(t)
	if t.Logf("it took %.0f ms to be %.0f ms behind the camera", ms, behind); behind > 5000 {
		t.Error("that is not live")
	}
	f.await(t, `live.ariaPressed === "true"`)
}

func (f fan) exploresReplay(t *testing.T) {
	_, err := f.Origins.Cut(t.Context(), ingest.Cut{Name: "goal", Title: "Goal!", Feed: "east", Seconds: 20, Angles: []string{"west"}})
	rig.Must(t, err)
	f.await(t, `replays.querySelector("img")?.naturalWidth === 160 && news.textContent === "New replay: Goal!"`)
	_, start, _ := f.cut(t, "tap", "[data-feed=goal]")
	f.changesAngle(t, "#angles :text('West')", "#angles :text('East')")
	f.cut(t, "tap", "#angles :text('West')")
	f.do(t, "tap", "#pause")
	for _, share := range []float64{0.8, 0.15} {
		if _, to, _ := f.cut(t, "touch", fmt.Sprint("#scrubber ", share)); math.Abs(to.since(start)-share*20_000) > 1000 {
			t.Errorf("a scrub to %v of 20 s went to %.0f ms", share, to.since(start))
		}
	}
}

func (f fan) looksRight(t *testing.T) {
	f.await(t, `document.title === "Daylight Park" && logo.src.endsWith("/v1/logo") && logo.naturalWidth > 0 &&
		getComputedStyle(document.body).backgroundColor === "rgb(244, 241, 232)" &&
		getComputedStyle(angles.querySelector("[aria-pressed=true]")).backgroundColor === "rgb(138, 21, 56)"`)
	f.do(t, "load", "axe-core/axe.min.js")
	for _, size := range []string{"390x844", "320x568", "844x390", "568x320", "667x320"} {
		f.do(t, "resize", size)
		f.do(t, "shot", filepath.Join(*shots, size+".png"))
		// Upright, the controls must be in the lowest third. Cameras have no captions.
		wrong := eval[[]string](t, f.browser, `axe.run({ rules: { "video-caption": { enabled: false } } }).then(({ violations }) => [
			...violations.map(({ id, nodes }) => id + ": " + nodes.map((node) => node.target)),
			...[...document.querySelectorAll("#controls :is(button, input), #angles button")].filter((control) => {
				const { width, height, top, right, bottom } = control.getBoundingClientRect();
				return Math.min(width, height) < 44 || right > innerWidth || bottom > innerHeight || innerHeight > innerWidth && top < innerHeight * 2 / 3;
			}).map((control) => "out of reach: " + (control.id || control.innerText)),
		])`)
		if len(wrong) > 0 {
			t.Errorf("at %s: %q", size, wrong)
		}
	}
	t.Logf("a screen reader is given:\n%s", f.ariaTree(t))
}

func (f fan) ariaTree(t *testing.T) string {
	return strings.NewReplacer(`\n`, "\n", `\"`, `"`).Replace(strings.Trim(string(f.do(t, "aria", "body")), `"`))
}
