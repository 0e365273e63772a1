package demo_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// An angle can be withdrawn alone. Its lead is then still listed.
func TestThePageLeavesAnAngleThatHasBeenWithdrawn(t *testing.T) {
	e := phonesOpen(t)
	e.enter(t)
	e.cutGoal(t, "goal", 10)
	e.watch(t, "goal")
	e.do(t, "tap", "[data-angle^='goal.camera2']")
	e.awaitPlay(t, 1)
	_, err := e.Origins.Withdraw(t.Context(), "goal.camera2")
	rig.Must(t, err)
	time.Sleep(500 * time.Millisecond)
	e.scrub(t, "0")
	e.wantPicture(t, 10*time.Second)
}

// A page that was opened in a tab behind is hidden from its start, and so hears of no change.
func TestAPageThatStartsHiddenGivesItsShareBack(t *testing.T) {
	e := phonesOpen(t)
	e.mu.Lock()
	e.prelude = `Object.defineProperties(document, { hidden: { get: () => true }, visibilityState: { get: () => "hidden" } })`
	e.mu.Unlock()
	e.do(t, "goto", e.door)
	e.await(t, "cameras.children.length === 2")
	time.Sleep(6 * time.Second)
	before := len(e.received(t, e.hall))
	time.Sleep(4 * time.Second)
	if pieces := len(e.received(t, e.hall)) - before; pieces > 0 {
		t.Errorf("hidden and silent, it took %d more pieces of video in 4 s", pieces)
	}
}

// A hidden page rests, and goes on when it is seen. If its button still said "Play" then, a tap on that would pause it.
func TestThePauseButtonIsRightAsSoonAsThePageIsSeenAgain(t *testing.T) {
	e := phonesOpen(t)
	e.enter(t)
	e.do(t, "eval", `window.away = true, Object.defineProperty(document, "hidden", { get: () => away }), 0`)
	e.await(t, `pause.ariaLabel === "Play"`)
	if label := eval[string](t, e.browser, `(away = false, document.dispatchEvent(new Event("visibilitychange")), pause.ariaLabel)`); label != "Pause" {
		t.Errorf("it has gone on, and its button says %q", label)
	}
}

// One link is slow to answer over HTTP, so each init segment comes from the next link, 250 ms late. A change of angle often
// has one segment at a lower rung between two at the granted one, whose init segment the page has.
func TestALateInitSegmentCostsAReplayNoSegment(t *testing.T) {
	e := phonesOpen(t)
	e.enter(t)
	e.mu.Lock()
	e.before = func(_ http.ResponseWriter, r *http.Request) bool {
		if strings.HasPrefix(r.URL.Path, "/L0/v1/feeds/goal") && !strings.HasSuffix(r.URL.Path, "/picture") {
			time.Sleep(time.Second)
		}
		return false
	}
	e.mu.Unlock()
	var all []*media.Header
	for _, goal := range []string{"goal1", "goal2", "goal3", "goal4", "goal5"} { // a page keeps the init segments that it has had
		e.cutGoal(t, goal, 14)
		e.watch(t, goal)
		e.awaitPlay(t, 1)
		for i := range 4 {
			angle := []string{goal + ".camera2", goal}[i%2]
			e.do(t, "eval", fmt.Sprintf("spy.wire = [], spy.appended = [], angles.children[%d].click()", 1-i%2))
			time.Sleep(1100 * time.Millisecond)
			parts := e.signed(t, e.hall, angle)
			wantUnbroken(t, parts)
			all = append(all, parts...)
		}
	}
	e.wantPublished(t, all) // which takes seconds, so a replay could have run out meanwhile
}

// Chromium pauses an element that has failed, as when its decoder is taken from it. Here one append is spoiled instead.
func TestThePagePlaysOnAfterTheDecoderFails(t *testing.T) {
	e := phonesOpen(t)
	e.enter(t)
	e.do(t, "eval", `void (({ appendBuffer }) => (SourceBuffer.prototype.appendBuffer = function (bytes) {
		SourceBuffer.prototype.appendBuffer = appendBuffer;
		appendBuffer.call(this, bytes.slice().fill(255, 8, 400));
	}))(SourceBuffer.prototype)`)
	e.await(t, "video.error")
	e.wantPicture(t, 10*time.Second)
}

func TestThePageFitsAPhoneThatIsTurned(t *testing.T) {
	e := phonesOpen(t)
	e.enter(t)
	e.cutGoal(t, "goal", 4)
	e.await(t, `news.matches(".shown") && news.textContent === "New replay: Goal"`)
	e.do(t, "tap", "#picture")
	e.do(t, "resize", "667x320")
	e.await(t, `controls.checkVisibility() && replays.querySelector("span").getBoundingClientRect().bottom <= shelf.getBoundingClientRect().bottom`)
	e.picture(t, "turned")
	e.do(t, "tap", "#full")
	e.await(t, `full.ariaPressed === "true" && picture.clientWidth === innerWidth`)
}

// Origins take a segment that begins up to 0.1 s early, as other encoders' may.
func TestASeekToAnEarlyKeyFrameLosesNoPicture(t *testing.T) {
	e, dir := phonesOpen(t), t.TempDir()
	run(t, "ffmpeg -v error -f lavfi -i testsrc2=size=256x144:rate=30 -t 10 -b:v 120k -c:v libx264 -bf 0 -g 999 -sc_threshold 0 "+
		"-force_key_frames expr:gte(t,n_forced*2-0.067) -f hls -hls_time 1 -hls_list_size 0 -hls_segment_type fmp4 %s/s.m3u8", dir)
	atEveryRung := func(name string) [][]byte {
		video, err := os.ReadFile(filepath.Join(dir, name))
		rig.Must(t, err)
		return slices.Repeat([][]byte{video}, len(thin))
	}
	replay := ingest.Feed{Name: "early", Length: 5, Inits: atEveryRung("init.mp4")}
	for seq := range replay.Length {
		rig.Must(t, e.Encoder.Put(t.Context(), replay, seq, atEveryRung(fmt.Sprintf("s%d.m4s", seq))))
	}
	e.enter(t)
	e.watch(t, "early")
	e.awaitPlay(t, 1)
	before := eval[string](t, e.browser, "video.currentSrc")
	e.scrub(t, "scrubber.max * 0.4")
	e.await(t, "video.currentSrc !== %q && video.duration < Infinity", before)
	if held := eval[float64](t, e.browser, "video.buffered.end(0) - video.buffered.start(0)"); held < 5.9 {
		t.Errorf("from 4 s of a replay of 10 s, the decoder has %.2f s", held)
	}
}
