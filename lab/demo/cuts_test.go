package demo_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/camera"
	"github.com/kestrel-fabric/kestrel/lab/demo"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// faultyDesk is a desk whose cuts reach the console, and whose answers a test can hold up or lose.
type faultyDesk struct {
	*browser
	hall *hall
	// onAnswer is called when the console has answered a cut, and tells whether the desk is to hear that.
	onAnswer atomic.Pointer[func() bool]
}

func (d *faultyDesk) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	answer := httptest.NewRecorder()
	d.hall.Console().ServeHTTP(answer, r)
	if f := d.onAnswer.Load(); f != nil && !(*f)() {
		_ = http.NewResponseController(w).Flush() // or the browser itself would try again
		panic(http.ErrAbortHandler)
	}
	w.WriteHeader(answer.Code)
	_, _ = answer.Body.WriteTo(w) // it fails only if the browser has gone
}

func TestEachPressOfCutMakesOneReplay(t *testing.T) {
	d := &faultyDesk{hall: openHall(t, camera.Pattern, demo.Config{Ladder: thin, LinkKbps: 30_000})}
	console, mux := *d.hall, http.NewServeMux()
	mux.Handle("/", d.hall.Console())
	mux.Handle("POST /api/v1/replays", d)
	console.door = serve(t, mux)
	d.browser = console.openBrowser(t)
	d.do(t, "goto", console.door)
	d.do(t, "eval", "spy.wire = null")
	d.await(t, `document.querySelector(".monitor video")?.currentTime > 0`)
	t.Run("no more is offered than the origins hold", d.offersWhatThereIs)
	t.Run("a second press during a slow one", d.pressesTwice)
	t.Run("a press after a lost answer, and the death of the console and an origin", d.losesAnswers)
}

func (d *faultyDesk) press(t *testing.T, title string) {
	d.do(t, "eval", fmt.Sprintf("replay.caption.value = %q", title))
	d.do(t, "tap", "#cut")
}

func (d *faultyDesk) awaitWords(t *testing.T, words string) {
	t.Helper()
	d.await(t, "replay.innerText.includes(%q)", words)
}

func (d *faultyDesk) wantReplays(t *testing.T, titles ...string) {
	t.Helper()
	feeds, err := d.hall.Origins.Feeds(t.Context())
	var got []string
	for _, f := range feeds {
		if f.Length > 0 && f.AngleOf == "" {
			got = append(got, f.Title)
		}
	}
	if slices.Sort(got); err != nil || !slices.Equal(got, titles) {
		t.Errorf("the replays are %q: %v", got, err)
	}
}

func (d *faultyDesk) offersWhatThereIs(t *testing.T) {
	d.do(t, "touch", "#timeline 0.1")
	d.await(t, `/^[0-4]\.\d s up to this picture/.test(marked.innerText)`)
	d.do(t, "tap", "#live")
	d.await(t, `parseFloat(marked.innerText) > 4`)
}

func (d *faultyDesk) pressesTwice(t *testing.T) {
	release := make(chan struct{})
	d.onAnswer.Store(new(func() bool { <-release; return true }))
	d.press(t, "First")
	d.press(t, "Second")
	close(release)
	d.awaitWords(t, "“First” is on fans' screens")
	d.awaitWords(t, "“Second” is on fans' screens")
	d.wantReplays(t, "First", "Second")
}

func (d *faultyDesk) losesAnswers(t *testing.T) {
	d.onAnswer.Store(new(func() bool { return false }))
	d.press(t, "Third")
	d.awaitWords(t, "“Third” is not confirmed yet")
	d.do(t, "eval", "cut.click()") // a tap within 0.3 s of the last would be a double one, which is one press
	d.awaitWords(t, "“Third” is already being cut")
	rig.Must(t, d.hall.Kill(d.hall.Venue.Controllers[0].Name))
	rig.Must(t, d.hall.Kill(d.hall.Venue.Origins[0].Name))
	d.onAnswer.Store(nil)
	d.awaitWords(t, "“Third” is on fans' screens")
	d.wantReplays(t, "First", "Second", "Third")
}
