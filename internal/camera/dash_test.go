package camera

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/camera/decode"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// Its window of ten segments slides. Each lasts 2 s, and so has one flash and one beep.
func TestLiveDASHIsFetchedOnlyOnce(t *testing.T) {
	t.Parallel()
	const window, listing = 10, `<AdaptationSet contentType="%s"><Representation id="%d"><SegmentTemplate timescale="1000" startNumber="%d" ` +
		`initialization="init-stream$RepresentationID$.m4s" media="chunk-stream$RepresentationID$-$Number%%05d$.m4s">` +
		`<SegmentTimeline><S t="%d" d="2000" r="%d"/></SegmentTimeline></SegmentTemplate></Representation></AdaptationSet>`
	files := http.FileServer(http.Dir(filepath.Dir(fileOf(t, "mpd", flashes+beeps+x264+"-tune zerolatency -c:a aac -t 90 -seg_duration 2"))))
	var fetched sync.Map
	began := time.Now()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/live.mpd" {
			if _, again := fetched.Swap(r.URL.Path, true); again && strings.Contains(r.URL.Path, "chunk") {
				t.Errorf("%s is fetched again", r.URL.Path)
			}
			files.ServeHTTP(w, r)
			return
		}
		gone := 3 + time.Since(began)/(2*time.Second)
		fmt.Fprint(w, `<MPD profiles="urn:mpeg:dash:profile:isoff-live:2011" type="dynamic"><Period>`)
		for id, kind := range []string{"video", "audio"} {
			fmt.Fprintf(w, listing, kind, id, gone+1, 2000*gone, window-1)
		}
		fmt.Fprint(w, `</Period></MPD>`)
	}))
	defer server.Close()
	var m movie
	if err := toldCoder(decode.Told{}).run(t.Context(), httpInput(server.URL+"/live.mpd"), m.record(6)); !errors.Is(err, errEnough) {
		t.Fatalf("the source ended early: %v", err)
	}
	m.wantInStep(t, 6, 0)
}

func TestASegmentsOwnPasswordIsUsed(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, password, _ := r.BasicAuth(); password != "own" {
			w.Header().Set("WWW-Authenticate", "Basic")
			w.WriteHeader(http.StatusUnauthorized)
		}
	}))
	defer server.Close()
	segment := url.URL{Scheme: "http", Host: server.Listener.Addr().String(), User: url.UserPassword("a", "own")}
	for _, user := range []*url.Userinfo{nil, url.UserPassword("a", "other"), segment.User} {
		source := segment
		source.User = user
		if body, err := newWebSource(&source, nil).segment(t.Context(), &segment); err != nil || body.Close() != nil {
			t.Errorf("if the source's is %v: %v", user, err)
		}
	}
}

func TestEveryFormOfLiveDASHPlaysThreeSegmentsBehind(t *testing.T) {
	for name, form := range map[string]string{"a list": "-use_template 0", "numbers": "-use_timeline 0", "low latency": "-use_timeline 0 -streaming 1 -ldash 1"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			manifest := filepath.Join(t.TempDir(), "live.mpd")
			camera := exec.CommandContext(t.Context(), "ffmpeg", strings.Fields(flashes+beeps+"-t 90 -vf realtime"+x264+
				"-tune zerolatency -c:a aac -f dash -seg_duration 2 -window_size 5 "+form+" "+manifest)...)
			rig.Must(t, camera.Start())
			t.Cleanup(func() { _ = camera.Wait() }) // it is killed
			rig.Eventually(t, func() error {
				_, err := os.Stat(filepath.Join(filepath.Dir(manifest), "chunk-stream0-00001.m4s"))
				return err
			})
			var m movie
			coder := toldCoder(decode.Told{})
			if err := coder.run(t.Context(), servedFile(t, manifest), m.record(4)); !errors.Is(err, errEnough) {
				t.Fatalf("the source ended early: %v", err)
			}
			if m.wantInStep(t, 4, 0); coder.facts.Lag(0, 0) != 6*time.Second {
				t.Errorf("its lag is %v", coder.facts.Lag(0, 0))
			}
		})
	}
}

// Its manifest does not say where its segments are, so nothing shows when they appear.
func TestDASHWhoseSegmentsCannotBeFoundIsFlagged(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, `<MPD type="dynamic"><Period><AdaptationSet contentType="video"><SegmentTemplate duration="2"/></AdaptationSet></Period></MPD>`)
	}))
	defer server.Close()
	coder := toldCoder(decode.Told{})
	_ = coder.run(t.Context(), httpInput(server.URL), new(movie).record(1)) // it has no video
	if !coder.facts.InDoubt() || coder.facts.Lag(time.Second, 0) != time.Second {
		t.Errorf("it is flagged: %v, and its lag is %v", coder.facts.InDoubt(), coder.facts.Lag(time.Second, 0))
	}
}
