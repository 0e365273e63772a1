package demo_test

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/camera"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/demo"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

var (
	// testDesk cuts replays in a browser; no gain was measured. It is off because it needs several free cores. Turn it on after a change
	// to the desk or to cuts (journal/angles.md).
	testDesk = flag.Bool("desk", false, "run the test of the replay desk, as make desk does")
	cameras  = flag.Int("cameras", 6, "how many cameras BenchmarkCutToScreen cuts")
)

// desk is an operator's browser on the console, and a fan who taps each new replay as soon as it is listed.
type desk struct {
	*browser
	fan fan
}

func (f fan) openDesk(t testing.TB) desk {
	console := *f.hall
	console.door = serve(t, f.Console())
	d := desk{console.openBrowser(t), f}
	d.do(t, "goto", console.door)
	d.do(t, "eval", "spy.wire = null")
	d.await(t, `document.querySelector(".monitor video")?.currentTime > 0`)
	return d
}

// seat has a fan watch a camera, and tap each new replay.
func (f fan) seat(t testing.TB, clock bool) {
	f.do(t, "goto", "about:blank")
	f.do(t, "goto", "https://"+f.public(0)+"/#ticket="+f.ticket(t))
	f.do(t, "eval", fmt.Sprint("spy.wire = null, spy.clock = ", clock))
	f.awaitPlay(t, 5)
	f.do(t, "eval", `new MutationObserver(([{ addedNodes: [button] }]) => {
		if (!button) return;
		const now = () => performance.timeOrigin + performance.now();
		spy.replay = { listed: now(), before: video.currentSrc };
		button.querySelector("img").addEventListener("load", () => (spy.replay.pictured = now()));
		video.addEventListener("loadeddata", () => (spy.replay.decoded = now()), { once: true });
		button.click();
	}).observe(replays, { childList: true })`)
}

// arrival is how many milliseconds after the press a replay was in the fan's list, had its small picture, and was playing.
type arrival struct{ listed, pictured, playing float64 }

// replayFrames are those that the fan has been shown of the last replay. It runs on the page's thread, where anything slower than
// a pass or two over the frames would hold up the picture that it measures.
const replayFrames = `((first) => spy.frames.filter((f) => f.source === first?.source))(
	spy.frames.find((f) => f.source !== spy.replay.before && performance.timeOrigin + f.at > spy.replay.listed))`

func (d desk) pressCut(t testing.TB, angles int) arrival {
	t.Helper()
	d.fan.do(t, "eval", "spy.replay = undefined")
	d.do(t, "tap", "#cut")
	pressed := eval[float64](t, d.browser, "performance.timeOrigin + spy.tapped")
	d.fan.await(t, "spy.replay?.pictured && spy.replay.decoded && %s.length", replayFrames)
	// The time that Chromium gives for a source's first frame is sometimes from before it had the frame.
	at := eval[[3]float64](t, d.fan.browser,
		"[spy.replay.listed, spy.replay.pictured, Math.max(spy.replay.decoded, performance.timeOrigin + "+replayFrames+"[0].at)]")
	d.await(t, `replay.innerText.includes("from %d angles, and saved on")`, angles)
	return arrival{at[0] - pressed, at[1] - pressed, at[2] - pressed}
}

// clockOn reads the filmed clock off a monitor, once all have found their pictures.
func (d desk) clockOn(t testing.TB, title string) frame {
	t.Helper()
	return frame{Clock: eval[float64](t, d.browser, fmt.Sprintf(`(async () => {
		const videos = [...monitors.querySelectorAll("video")], pen = new OffscreenCanvas(16, 1).getContext("2d");
		do await new Promise((wake) => setTimeout(wake, 300)); while (videos.some((video) => video.seeking));
		pen.imageSmoothingEnabled = false;
		pen.drawImage(videos.find((video) => video.nextSibling.innerText.startsWith(%q)), 0, 0, 16, 1);
		return pen.getImageData(0, 0, 16, 1).data.filter((_, i) => i %% 4 === 0).values().reduce((time, red, bit) => time + (red > 128) * 2 ** bit, 0);
	})()`, title))}
}

// TestTheDesk has two cameras film one clock, with their key frames out of step, so every instant can be read from the pixels.
func TestTheDesk(t *testing.T) {
	if !*testDesk {
		t.Skip("needs -desk, as make desk gives")
	}
	h := openHall(t, camera.Pattern, demo.Config{Ladder: thin, LinkKbps: 30_000})
	h.filmOneClock(t, "east", "west")
	f := fan{h, h.openBrowser(t)}
	f.seat(t, true)
	f.awaitPlay(t, 7)
	d := f.openDesk(t)
	d.do(t, "tap", ".monitor:has-text('West')")
	fan{h, d.browser}.tell(t, []step{
		{"all cameras show one instant, and step by frames", d.showsOneInstant},
		{"fans get what was marked, within a second", d.cutsWhatIsMarked},
		{"it works on without the origin that it was using", d.outlivesOrigin},
	})
}

func (d desk) showsOneInstant(t *testing.T) {
	var apartMs []float64
	for _, share := range []float64{0.3, 0.9, 0.45, 0.7, 0.6, 0.8} {
		d.do(t, "touch", fmt.Sprint("#timeline ", share))
		apartMs = append(apartMs, d.clockOn(t, "East").since(d.clockOn(t, "West")))
	}
	if t.Logf("the cameras were %.0f ms apart", apartMs); slices.Max(apartMs) > 100 || slices.Min(apartMs) < -100 {
		t.Error("that is over 0.1 s")
	}
	before := d.clockOn(t, "West")
	for range 3 {
		d.do(t, "tap", "#back")
	}
	if stepped := d.clockOn(t, "West").since(before); math.Abs(stepped+3*frameMs) > 2 {
		t.Errorf("three frames back went %.0f ms", stepped)
	}
}

func (d desk) cutsWhatIsMarked(t *testing.T) {
	d.do(t, "touch", "#timeline 0.85")
	d.do(t, "tap", "#from")
	from := d.clockOn(t, "West")
	d.do(t, "tap", "#live")
	d.await(t, `play.innerText === "Pause"`)
	d.do(t, "tap", "#play") // at the newest picture, whose segment is most likely still being filmed
	d.do(t, "tap", "#to")
	to := d.clockOn(t, "West")
	took := d.pressCut(t, 4)
	d.fan.await(t, "spy.frames.at(-1).source !== %s[0].source", replayFrames)
	frames := untilNextSource(eval[[]frame](t, d.fan.browser, replayFrames))
	early, late := from.since(frames[0]), frames[len(frames)-1].since(to)
	t.Logf("it came in %+.0f ms, began %.0f ms before its mark, and ended %.0f ms after the other", took, early, late)
	if took.playing > 1000 || early < 0 || early >= 2000 || late < -math.Ceil(frameMs) || late > 200 { // the clock has whole ms
		t.Error("it must play within 1 s, from the last key frame before one mark to the end of the other's part")
	}
}

// untilNextSource leaves out what is already the next source's. Chromium can show a source's first picture before it says that it has
// loaded that source, so that the picture has the last one's name. But its count of pictures has started again.
func untilNextSource(frames []frame) []frame {
	for i := 1; i < len(frames); i++ {
		if frames[i].Presented < frames[i-1].Presented {
			return frames[:i]
		}
	}
	return frames
}

func TestTheCamerasFirstPictureIsNotTakenForAReplaysLast(t *testing.T) {
	seen := []frame{{Clock: 14665, Presented: 99}, {Clock: 14698, Presented: 100}, {Clock: 39143, Presented: 1}}
	if got := untilNextSource(seen); !slices.Equal(got, seen[:2]) {
		t.Errorf("the replay is taken to be %v", got)
	}
	seen[2].Presented = 101
	if got := untilNextSource(seen); !slices.Equal(got, seen) {
		t.Errorf("a wrong picture in the replay itself is left out of %v", got)
	}
}

func (d desk) outlivesOrigin(t *testing.T) {
	rig.Must(t, d.fan.Kill(d.fan.Venue.Origins[0].Name))
	killed := frame{Clock: float64(time.Now().UnixMilli())}
	rig.Eventually(t, func() error {
		if since := d.clockOn(t, "East").since(killed); since < 3000 {
			return fmt.Errorf("the monitor has got %.0f ms past the kill", since)
		}
		return nil
	})
	took := d.pressCut(t, 4)
	if t.Logf("it came in %+.0f ms", took); took.playing > 1000 {
		t.Error("that is over 1 s")
	}
	d.await(t, `replay.innerText.includes("saved on %s.")`, d.fan.Venue.Origins[1].Name)
}

// BenchmarkCutToScreen cuts 16 s of every camera in the console, and measures from the press to a fan's first frame of it.
// One fan taps them all, a few seconds apart.
func BenchmarkCutToScreen(b *testing.B) {
	f, clip := openFan(b), b.TempDir()
	rig.Must(b, camera.Encode(b.Context(), *footage, 4, f.Venue.Ladder, clip))
	for i := 3; i <= *cameras; i++ {
		f.Film(demo.Camera{Name: fmt.Sprint("camera", i), Clip: clip})
	}
	d := f.openDesk(b)
	f.awaitPlay(b, 12)
	f.seat(b, false)
	var listed, pictured, playing, still []float64
	for b.Loop() {
		time.Sleep(time.Second + rand.N(plan.SegmentTime))
		took := d.pressCut(b, *cameras)
		f.awaitPlay(b, 2)
		still = append(still, eval[float64](b, f.browser, "Math.max(..."+replayFrames+".map((f, i, all) => i && f.at - all[i - 1].at))"))
		listed, pictured, playing = append(listed, took.listed), append(pictured, took.pictured), append(playing, took.playing)
	}
	b.Logf("listed after %.0f ms, with its picture after %.0f ms; the longest between two frames was %.0f ms", listed, pictured, still)
	f.report(b, playing)
}
