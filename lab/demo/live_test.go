package demo_test

import (
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// picture keeps a screenshot among the test's artifacts.
func (b *browser) picture(t *testing.T, name string) {
	b.do(t, "shot", filepath.Join(t.ArtifactDir(), name+".png"))
}

// Two cameras film one clock, so how far behind the screen is can be read from its pixels.
//
//suite:test takes=100s
func TestThePageSaysWhereInTimeItIs(t *testing.T) {
	h := openFarHall(t)
	h.filmOneClock(t, "east", "west")
	f := fan{h, h.openBrowser(t)}
	f.do(t, "goto", "https://"+h.public(0)+"/#ticket="+h.ticket(t))
	f.do(t, "eval", "spy.wire = null, spy.clock = true")
	f.awaitPlay(t, 15)
	t.Logf("it is %.0f ms behind the camera, of which it has lost %.0f", f.behindMs(t), f.lostMs(t))
	f.tell(t, []step{
		{"quick changes of camera stay live", f.hopsAndStaysLive},
		{"a picture that has fallen behind is not called live", f.fallsBehind},
		{"a double tap on a camera keeps the rewound place", f.tapsTwice},
		{"it says so when a paused instant has left the window", f.outstaysTheWindow},
		{"a damaged ticket leaves the good one", f.scansDamagedTickets},
	})
}

func TestThePageSaysThatALiveChangeHasGoneBack(t *testing.T) {
	h := openFarHall(t)
	h.startFilming(t, "east", 0)
	h.startFilming(t, "west", 10_000)
	h.awaitFeed(t, "east")
	h.awaitFeed(t, "west")
	f := fan{h, h.openBrowser(t)}
	f.do(t, "goto", "https://"+h.public(0)+"/#ticket="+h.ticket(t))
	f.do(t, "eval", "spy.wire = null")
	f.awaitPlay(t, 2)
	f.watch(t, "west")
	f.await(t, `news.textContent.startsWith("Went back")`)
	t.Log(eval[string](t, f.browser, "news.textContent"))
}

func TestThePageSaysThatAnAngleLacksTheInstant(t *testing.T) {
	h := openFarHall(t)
	h.filmOneClock(t, "east")
	f := fan{h, h.openBrowser(t)}
	f.do(t, "goto", "https://"+h.public(0)+"/#ticket="+h.ticket(t))
	f.do(t, "eval", "spy.wire = null")
	f.awaitPlay(t, 2)
	h.filmOneClock(t, "west")
	_, err := f.Origins.Cut(t.Context(), ingest.Cut{Name: "goal", Feed: "east", Seconds: 60, Angles: []string{"west"}})
	rig.Must(t, err)
	f.watch(t, "goal")
	f.awaitPlay(t, 1)
	f.do(t, "tap", "#pause")
	f.do(t, "touch", "#scrubber 0.02")
	f.await(t, `time.innerText.startsWith("0 /")`)
	f.do(t, "tap", "#angles :text('West')")
	f.await(t, `news.textContent.startsWith("Skipped")`)
	t.Log(eval[string](t, f.browser, "news.textContent"))
}

// liveSlackMs is how much further behind than usual the page may call live, with a little for the measuring.
const liveSlackMs = 1500 + 200

// lostMs is how much further behind its camera the screen is than the venue's delay and the encoder's put it. The origins tell the
// encoder's. A first reading could not stand for either: a tap starts up to 0.75 s nearer than the venue's, and the encoder's varies.
func (f fan) lostMs(t *testing.T) float64 {
	c := f.watchedCamera(t)
	due := media.Position(0).Until(c.End) + media.InstantOf(time.Now()).Sub(c.LastOnAir) - f.Venue.LiveDelay()
	return float64(due.Milliseconds()) - f.onScreen(t).StampMs
}

// encoderMs is the delay that lostMs leaves out: from the clock in a picture to when the origins say that they had it.
func (f fan) encoderMs(t *testing.T) float64 {
	c, shown := f.watchedCamera(t), f.onScreen(t)
	return frame{Clock: zeroOf(c) + shown.StampMs}.since(shown)
}

// zeroOf is when a camera's media time 0 would have reached the origins, at its encoder's present delay.
func zeroOf(c ingest.Camera) float64 {
	return float64(int64(c.LastOnAir) - media.Position(0).Until(c.End).Milliseconds())
}

func (f fan) zeros(t *testing.T) map[string]float64 {
	cameras, err := f.Origins.Cameras(t.Context())
	rig.Must(t, err)
	zeros := map[string]float64{}
	for _, c := range cameras {
		zeros[c.Name] = zeroOf(c)
	}
	return zeros
}

func (f fan) watchedCamera(t *testing.T) ingest.Camera {
	cameras, err := f.Origins.Cameras(t.Context())
	rig.Must(t, err)
	watched := eval[string](t, f.browser, `cameras.querySelector("[aria-pressed=true]").dataset.feed`)
	return cameras[slices.IndexFunc(cameras, func(c ingest.Camera) bool { return c.Name == watched })]
}

func (f fan) hopsAndStaysLive(t *testing.T) {
	var encoderMs []float64
	for _, c := range []struct{ taps, apartMs int }{{10, 300}, {10, 600}, {30, 150}, {100, 30}} {
		f.do(t, "eval", fmt.Sprintf(`(async () => {
			for (let i = 0; i < %d; i++) {
				cameras.querySelector("[aria-pressed=false]").click();
				await new Promise((wake) => setTimeout(wake, %d));
			}
		})()`, c.taps, c.apartMs))
		atLastTap := f.zeros(t)
		f.awaitPlay(t, 1)
		lostMs, gainedMs := f.lostMs(t), math.Inf(-1)
		for name, zero := range f.zeros(t) { // no tap could allow for what an encoder has made up since
			gainedMs = max(gainedMs, atLastTap[name]-zero)
		}
		if t.Logf("%+v lost %.0f ms, of which %.0f since the last tap to an encoder", c, lostMs, gainedMs); lostMs-gainedMs > liveSlackMs {
			t.Error("that is not live")
		}
		if lostMs > liveSlackMs && eval[string](t, f.browser, "time.innerText") == "Live" {
			t.Error("it calls that live")
		}
		f.do(t, "tap", "#live")
		f.awaitPlay(t, 2)
		if lostMs := f.lostMs(t); lostMs > liveSlackMs {
			t.Errorf("after a tap on Live it has still lost %.0f ms", lostMs)
		}
		encoderMs = append(encoderMs, f.encoderMs(t))
	}
	if t.Logf("the encoder took %.0f ms", encoderMs); math.Abs(slices.Min(encoderMs)) > liveSlackMs {
		t.Error("it never keeps up with its camera, or the origins misstate how far it has got")
	}
	if n := eval[int](t, f.browser, "spy.hangUps"); n > 0 {
		t.Errorf("links hung up on it %d times", n)
	}
}

// fallsBehind has the element play at half speed and heed no seek, as on a phone that cannot keep up.
func (f fan) fallsBehind(t *testing.T) {
	f.do(t, "eval", `video.playbackRate = 0.5, ["playbackRate", "currentTime"].forEach((name) => Object.defineProperty(video, name,
		{ configurable: true, get: Object.getOwnPropertyDescriptor(HTMLMediaElement.prototype, name).get, set() {} }))`)
	for f.lostMs(t) < liveSlackMs+300 {
		time.Sleep(100 * time.Millisecond)
	}
	if says := eval[string](t, f.browser, "time.innerText"); says == "Live" {
		t.Errorf("it says %s, %.0f ms behind the camera", says, f.behindMs(t))
	}
	f.picture(t, "behind")
	f.do(t, "eval", "delete video.playbackRate, delete video.currentTime, live.click()")
	f.awaitPlay(t, 1)
	if lostMs := f.lostMs(t); lostMs > liveSlackMs {
		t.Errorf("after a tap on Live it has still lost %.0f ms", lostMs)
	}
	f.await(t, `time.innerText === "Live"`)
}

func (f fan) tapsTwice(t *testing.T) {
	f.cut(t, "touch", "#scrubber 0.5")
	before := f.behindMs(t)
	f.watch(t, "west")
	f.watch(t, "west")
	f.awaitPlay(t, 1)
	if after := f.behindMs(t); math.Abs(after-before) > 2000 {
		t.Errorf("it was %.0f ms behind, and is %.0f", before, after)
	}
}

func (f fan) outstaysTheWindow(t *testing.T) {
	f.do(t, "eval", `news.textContent = ""`) // an earlier step's remark stays there, unseen
	f.cut(t, "touch", "#scrubber 0.05")
	f.do(t, "tap", "#pause")
	for range 3 {
		f.do(t, "tap", "#speed")
	}
	time.Sleep(16 * time.Second)
	if said := eval[string](t, f.browser, "news.textContent + pause.ariaLabel"); said != "Play" {
		t.Errorf("nothing has been skipped, and it should be paused, but it says %q", said)
	}
	f.forget(t)
	f.do(t, "tap", "#pause")
	f.await(t, `news.matches(".shown") && news.textContent.startsWith("Skipped")`)
	saidMs := 1000 * eval[float64](t, f.browser, `Number(news.textContent.match(/\d+/))`)
	f.picture(t, "skipped")
	f.awaitPlay(t, 1)
	var jumpMs float64
	for frames := f.frames(t); len(frames) > 1; frames = frames[1:] {
		jumpMs = max(jumpMs, frames[1].since(frames[0]))
	}
	if math.Abs(jumpMs-saidMs) > 1000 {
		t.Errorf("it jumped by %.0f ms, and said %.0f", jumpMs, saidMs)
	}
}

func (f fan) scansDamagedTickets(t *testing.T) {
	page, ticket := "https://"+f.public(0)+"/", f.ticket(t)
	open := func(address string) {
		f.do(t, "goto", "about:blank")
		f.do(t, "goto", address)
	}
	open(page)
	f.await(t, `now.innerText === "West"`) // as before the reload
	open(page + "#ticket=" + ticket[:len(ticket)/2])
	f.awaitNotice(t, "This ticket was not accepted")
	open(page)
	f.awaitPlay(t, 1)

	open(page + "#ticket=" + ticket + "%E2%80%9D")
	f.do(t, "see", "your earlier one is used")
	f.awaitPlay(t, 1)
	f.picture(t, "ticket")
}
