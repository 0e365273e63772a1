package demo_test

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/discovery"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// lie has a link answer every question about the list of feeds with what a function makes of the true one.
func (e *phonesEvening) lie(link string, alter func(*discovery.Programme) any) {
	door := e.Door()
	e.mu.Lock()
	defer e.mu.Unlock()
	e.before = func(w http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path != "/"+link+"/v1/feeds" {
			return false
		}
		var programme discovery.Programme
		truth := httptest.NewRecorder()
		r.URL.RawQuery = ""
		r.Header.Del("Accept-Encoding")
		door.ServeHTTP(truth, r)
		_ = json.Unmarshal(truth.Body.Bytes(), &programme)
		text, _ := json.Marshal(alter(&programme))
		_, _ = w.Write(text)
		return true
	}
}

// The page's own link and both its neighbours hang, and it must find the fourth. Then one link at a time hides the feeds.
func TestThePageFindsLinksAndFeeds(t *testing.T) {
	if !*pageFaults {
		t.Skip("needs -page-faults, as make promises gives")
	}
	e := phonesOpen(t)
	e.enter(t)
	e.awaitPlay(t, 5)
	e.forget(t)
	var probed atomic.Pointer[time.Time]
	e.mu.Lock()
	e.before = func(_ http.ResponseWriter, r *http.Request) bool {
		if strings.HasPrefix(r.URL.Path, "/L2/") {
			probed.CompareAndSwap(nil, new(time.Now()))
		}
		return false
	}
	e.mu.Unlock()
	hung := time.Now()
	e.away(t, "pause", 10*time.Second, "L0", "L1", "L3")
	e.awaitPlay(t, 1)
	if probed.Load() == nil {
		t.Fatal("L2 was never probed")
	}
	// A silent path is down after 0.9 s and two round trips, and lost 2 s later. The page looks once a second.
	after, stall := probed.Load().Sub(hung), e.longestStall(t)
	if t.Logf("L2 was probed after %v, and the picture stood still for %v", after, stall); after > 4200*time.Millisecond || stall > 5*time.Second {
		t.Error("that is too late")
	}
	e.cutGoal(t, "goal", 6)
	for _, link := range []string{"L0", "L1", "L3"} {
		for _, alter := range []func(*discovery.Programme) any{
			func(p *discovery.Programme) any { p.Feeds = p.Feeds[:0]; return p },
			func(p *discovery.Programme) any {
				p.Feeds = slices.Repeat([]discovery.Feed{{Name: "goal", Title: "False", Length: 1}}, 600)
				return p
			},
			func(*discovery.Programme) any { return map[string]any{"feeds": []any{nil, 7}} },
		} {
			e.lie(link, alter)
			e.do(t, "goto", e.door)
			e.await(t, `cameras.children.length === 2 && replays.innerText.includes("Goal")`)
			e.awaitPlay(t, 1)
		}
	}
}

// journal/trust.md: "A page shows what either of two links lists, so one bad link can hide nothing." The page came from an
// honest link, which has since died. Of the two that it then asks, one lists a replay without its other angle.
func TestOneLinkCannotHideAReplaysAngles(t *testing.T) {
	if !*pageFaults {
		t.Skip("needs -page-faults, as make promises gives; web/player has the same case with no browser")
	}
	for _, liar := range []string{"L1", "L3"} {
		t.Run(liar, func(t *testing.T) {
			e := phonesOpen(t)
			e.lie(liar, func(p *discovery.Programme) any {
				for i := range p.Feeds {
					p.Feeds[i].Angles = nil
				}
				return p
			})
			e.enter(t)
			rig.Must(t, e.Kill("L0"))
			e.awaitPlay(t, 5)
			e.cutGoal(t, "goal", 6)
			e.await(t, "replays.children.length === 1")
			e.awaitPlay(t, 2)
			if text := eval[string](t, e.browser, "replays.innerText"); !strings.Contains(text, "2 angles") {
				t.Errorf("the page offers %q, though an honest link lists two angles", text)
			}
		})
	}
}
