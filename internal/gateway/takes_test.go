package gateway

import (
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/discovery"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

const withdrawn = -1 // in place of a status

// watcher is a gateway that watches a camera. Its edge knows every take, but for those that it has a refusal for.
type watcher struct {
	*Gateway
	t        *testing.T
	refusals map[media.Take]int
}

func newWatcher(t *testing.T) watcher {
	key, refusals := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), map[media.Take]int{}
	links := handlers{"link": func(w http.ResponseWriter, r *http.Request) {
		take := media.ParseID(path.Base(path.Dir(r.URL.Path)))
		if status := refusals[take.Take]; status == withdrawn {
			w.Header().Set(discovery.RefusalHeader, discovery.Withdrawn)
			w.WriteHeader(http.StatusNotFound)
			return
		} else if status != 0 {
			w.WriteHeader(status)
			return
		}
		init, _ := oneFrame(t, 0, 1)
		_ = json.NewEncoder(w).Encode(discovery.Rendition{Init: init, Signed: media.Vouch(key, media.InitRef(take, 0), init)})
	}}
	return watcher{&Gateway{
		keys: []ed25519.PublicKey{key.Public().(ed25519.PublicKey)}, current: newViewing(1, "main"),
		links: discovery.Client{HTTP: &http.Client{Transport: links}, URLs: []string{"http://link"}},
	}, t, refusals}
}

func (w watcher) film(take media.Take, seq, parts int) {
	_, video := oneFrame(w.t, seq, 1)
	for index := range parts {
		rig.Must(w.t, w.receive(w.t.Context(), arrival{1, media.Header{Ref: media.Ref{Feed: "main", Take: take, Seq: seq}, Index: index}, video, playout{plays: time.Now()}}))
	}
}

func (w watcher) want(when string, number any, status int) {
	answer, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/", nil)
	r.SetPathValue("feed", "main")
	r.SetPathValue("segment", fmt.Sprint(number, ".ts"))
	w.last = w.current
	if w.serveSegment(answer, r); answer.Code != status {
		w.t.Errorf("%s, segment %v is answered with %d", when, number, answer.Code)
	}
}

func TestTheGatewayServesNoWithdrawnCamera(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWatcher(t)
		w.film(1, 100, media.Parts)
		time.Sleep(plan.SegmentTime)
		w.want("once the camera has stopped", 100, http.StatusOK)
		w.refusals[1] = http.StatusServiceUnavailable
		w.want("while no edge knows", 100, http.StatusOK)
		w.refusals[1] = http.StatusNotFound
		w.want("after the origins have lost it", 100, http.StatusOK)
		w.refusals[1] = withdrawn
		w.want("after its withdrawal", 100, http.StatusNotFound)
		w.film(2, 101, media.Parts)
		w.want("once it is back", 100, http.StatusNotFound)
		w.want("once it is back", 101, http.StatusOK)
	})
}

// The next take fills the segment in which the blackout began.
func TestAPlayerOfPartsGoesOnAfterABlackout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWatcher(t)
		w.film(1, 100, 6)
		w.refusals[1] = withdrawn
		time.Sleep(4 * plan.SegmentTime)
		w.film(2, 104, media.Parts)
		w.want("after the lift", "100", http.StatusNotFound)
		w.want("after the lift", "100.5", http.StatusNotFound)
		w.want("after the lift", "100.6", http.StatusOK)
	})
}

func TestTheGatewayRemembersThatACameraWasWithdrawn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWatcher(t)
		w.film(1, 100, media.Parts)
		time.Sleep(plan.SegmentTime)
		w.refusals[1] = withdrawn
		w.want("after its withdrawal", 100, http.StatusNotFound)
		w.refusals[1] = http.StatusServiceUnavailable
		w.want("once no edge knows any more", 100, http.StatusNotFound)
		w.film(1, 101, media.Parts)
		time.Sleep(plan.SegmentTime)
		w.want("once more of the take has come", 100, http.StatusOK)
	})
}

func TestAPlayerThatIsOpenedJustAfterAWithdrawalWaitsAtTheGateway(t *testing.T) {
	for _, c := range []struct {
		feed        string
		away, waits time.Duration
		status      int
	}{
		{"main", 4 * time.Second, 4 * time.Second, http.StatusOK},
		{"main", time.Hour, backWithin + plan.Slot, http.StatusNotFound},
		{"main~000000000001", time.Hour, 0, http.StatusNotFound},
	} {
		synctest.Test(t, func(t *testing.T) {
			g, opened := newWatcher(t).Gateway, time.Now()
			back := g.current
			back.ready, g.current = true, nil
			for index := range media.Parts {
				back.add(partAt(0, index), nil, playout{plays: opened})
			}
			g.links.HTTP.Transport = handlers{"link": func(w http.ResponseWriter, r *http.Request) {
				var p discovery.Programme
				if time.Since(opened) >= c.away {
					p.Feeds, g.current = []discovery.Feed{{Name: "main"}}, back // so that it needs no viewer
				} else if r.URL.Path != "/v1/feeds" {
					w.Header().Set(discovery.RefusalHeader, discovery.Withdrawn)
					w.WriteHeader(http.StatusNotFound)
				}
				_ = json.NewEncoder(w).Encode(p)
			}}
			w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/", nil)
			r.SetPathValue("feed", c.feed)
			if g.servePlaylist(w, r); w.Code != c.status || time.Since(opened) != c.waits {
				t.Errorf("%+v: the answer is %d after %v", c, w.Code, time.Since(opened))
			}
		})
	}
}

func TestASecondEncoderPutsTheGatewaysNumbersNoFurther(t *testing.T) {
	w := newWatcher(t)
	w.film(1, 100, 4)
	for seq := 100; seq < 103; seq++ {
		w.film(2, seq, media.Parts)
	}
	if next := w.current.first + w.current.begun; next != 103 {
		t.Errorf("seq 103 gets the number %d", next)
	}
	if w.film(3, 0, 1); w.current.first+w.current.begun < 104 {
		t.Error("a take that no origin has shifted is left out")
	}
}

func TestAPlayerWithCaptionsPlaysAWithdrawnCameraOut(t *testing.T) {
	w := newWatcher(t)
	w.film(1, 100, 1)
	w.last = w.current
	w.current.segments[0].parts[0].sound = []byte("sound")
	for refusal, want := range map[int]int{http.StatusServiceUnavailable: http.StatusServiceUnavailable, withdrawn: http.StatusOK} {
		w.refusals[1] = refusal
		answer, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/", nil)
		r.SetPathValue("feed", "main")
		r.SetPathValue("track", "captions0")
		r.SetPathValue("segment", "100.0.vtt")
		if w.serveCameraTrack(answer, r); answer.Code != want {
			t.Errorf("while edges say %d, a part gets %d %s", refusal, answer.Code, answer.Body)
		}
	}
}
