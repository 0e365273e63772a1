package demo_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/gorilla/websocket"

	"github.com/kestrel-fabric/kestrel/internal/camera"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/lab/demo"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// phonesEvening is a hall on loopback with two cameras that can be stopped, and a browser that comes in by the door.
type phonesEvening struct {
	fan
	clip string
	stop func() // the cameras

	mu sync.Mutex
	// prelude runs in the page ahead of its own script. before sees each request ahead of the door, and may answer it.
	prelude string
	before  func(http.ResponseWriter, *http.Request) (answered bool)
}

func phonesOpen(t *testing.T) *phonesEvening {
	config := demo.Config{Ladder: thin, LinkKbps: 30_000, Loopback: true}
	e := &phonesEvening{clip: t.TempDir()}
	rig.Must(t, camera.Encode(t.Context(), camera.Pattern, 4, thin, e.clip))
	e.hall = startHall(t, config, func(d *demo.Demo) http.Handler { return e.through(d.Door()) })
	e.film(t)
	e.awaitFeed(t, "camera1")
	e.awaitFeed(t, "camera2")
	e.browser = e.openBrowser(t)
	return e
}

func (e *phonesEvening) through(door http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		e.mu.Lock()
		prelude, before := e.prelude, e.before
		e.mu.Unlock()
		if before != nil && before(w, r) {
			return
		}
		if prelude == "" || !strings.HasSuffix(r.URL.Path, "/main.js") {
			door.ServeHTTP(w, r)
			return
		}
		script := httptest.NewRecorder()
		r.Header.Del("Accept-Encoding")
		door.ServeHTTP(script, r)
		w.Header().Set("Content-Type", "text/javascript")
		_, _ = io.Copy(w, io.MultiReader(bytes.NewBufferString(prelude+";\n"), script.Body))
	})
}

// film starts an encoder, and so a new take of each camera.
func (e *phonesEvening) film(t *testing.T) {
	encoder, began := ingest.New(e.Venue, e.rig.Keys(node.EncoderFolder).ClientTLS(trust.Origin)), time.Now()
	ctx, cancel := context.WithCancel(t.Context())
	var filming sync.WaitGroup
	for _, name := range []string{"camera1", "camera2"} {
		filming.Go(func() { _ = camera.Loop(ctx, encoder, ingest.Feed{Name: name, Title: name}, e.clip, began) })
	}
	e.stop = sync.OnceFunc(func() { cancel(); filming.Wait(); encoder.Close() })
	t.Cleanup(e.stop)
}

func (e *phonesEvening) enter(t *testing.T) {
	e.do(t, "goto", e.door)
	e.awaitPlay(t, 2)
}

// cutGoal cuts a replay of both cameras.
func (e *phonesEvening) cutGoal(t *testing.T, name string, seconds int) {
	rig.Eventually(t, func() error {
		feeds, err := e.Origins.Feeds(t.Context())
		if err == nil && slices.ContainsFunc(feeds, func(f ingest.Status) bool { return strings.HasPrefix(f.Name, "camera") && len(f.Seqs) < seconds/2+2 }) {
			err = errors.New("the cameras have not filmed enough")
		}
		return err
	})
	_, err := e.Origins.Cut(t.Context(), ingest.Cut{Name: name, Title: "Goal", Feed: "camera1", Seconds: seconds, Angles: []string{"camera2"}})
	rig.Must(t, err)
}

func (e *phonesEvening) scrub(t *testing.T, share string) {
	e.do(t, "eval", "scrubber.value = "+share+`, ["input", "change"].forEach((type) => scrubber.dispatchEvent(new Event(type, { bubbles: true })))`)
}

// wantPicture fails unless the picture moves within some time, with no help from the fan.
func (e *phonesEvening) wantPicture(t *testing.T, within time.Duration) {
	t.Helper()
	e.forget(t)
	for deadline := time.Now().Add(within); eval[int](t, e.browser, "spy.frames.length") < 30; time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("no picture after %v: %s", within, e.do(t, "eval", `({ watching: now.innerText, notice: notice.hidden ? "" : notice.innerText, button: pause.ariaLabel,
				live: live.ariaPressed, at: video.currentTime, seeking: video.seeking, readyState: video.readyState,
				buffered: video.buffered.length ? [video.buffered.start(0), video.buffered.end(0)] : [] })`))
		}
	}
}

// The fan has paused a camera, and scrubs while the origins are back and the encoder is not.
func TestThePageFindsACameraThatReturnsAfterTheOriginsRestart(t *testing.T) {
	e := phonesOpen(t)
	e.enter(t)
	e.do(t, "tap", "#pause")
	time.Sleep(3 * time.Second)
	e.stop()
	for _, origin := range e.Venue.Origins {
		rig.Must(t, e.Kill(origin.Name))
	}
	for _, origin := range e.Venue.Origins {
		rig.Must(t, e.Start(origin.Name))
	}
	e.await(t, "cameras.children.length === 0")
	time.Sleep(time.Second)
	e.do(t, "tap", "#pause")
	e.scrub(t, "0")
	time.Sleep(2 * time.Second)
	e.film(t)
	e.wantPicture(t, 15*time.Second)
}

// phonesFalseCamera has link L1 list a camera that there is not, and say that this is live. It sends no video.
func phonesFalseCamera(w http.ResponseWriter, r *http.Request) (answered bool) {
	switch r.URL.Path {
	case "/L1/v1/feeds":
		_, _ = io.WriteString(w, `{"version": "1", "feeds": [{"name": "false", "take": 1, "title": "False", "length": 0}]}`)
	case "/L1" + proto.PathURL:
		ws, err := (&websocket.Upgrader{Subprotocols: []string{proto.Subprotocol}}).Upgrade(w, r, nil)
		if err != nil {
			return true
		}
		defer ws.Close()
		_ = ws.WriteMessage(websocket.BinaryMessage, proto.Append(nil, &proto.Welcome{Version: proto.PhoneVersion, Link: 1, Ladder: thin}))
		for frame := proto.Greeting(websocket.Subprotocols(r)); err == nil; _, frame, err = ws.ReadMessage() {
			_ = proto.Each(frame, func(m proto.Message) error {
				if s, ok := m.(*proto.Subscription); ok && s.Feed == "false" {
					return ws.WriteMessage(websocket.BinaryMessage, proto.Append(nil, &proto.Status{Viewing: s.Viewing, Feed: proto.Feed{Take: 1, Kind: media.Live}}))
				}
				return nil
			})
		}
	default:
		return false
	}
	return true
}

// The fan opens the page, from an honest link, before the cameras are on the air.
func TestAFalseCameraIsLeftOnceATrueOneIsOnTheAir(t *testing.T) {
	e := phonesOpen(t)
	e.mu.Lock()
	e.before = phonesFalseCamera
	e.mu.Unlock()
	e.stop()
	time.Sleep(2 * time.Second)
	e.do(t, "goto", e.door)
	time.Sleep(5 * time.Second)
	e.film(t)
	e.wantPicture(t, 20*time.Second)
}
