package gateway

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/discovery"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/viewer"
)

func TestTwoRequestsAtOnceShareOneViewing(t *testing.T) {
	var asking sync.WaitGroup
	asking.Add(2)
	link := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		asking.Done()
		asking.Wait() // until both have found that nothing is being watched
		_ = json.NewEncoder(w).Encode(discovery.Programme{Feeds: []discovery.Feed{{Name: "main"}}})
	}))
	defer link.Close()
	v, err := viewer.Open(viewer.Config{
		Ticket: "any", ManifestKeys: []ed25519.PublicKey{make([]byte, ed25519.PublicKeySize)}, OnPart: func(*viewer.Part) {},
	})
	if err != nil {
		t.Fatal(err)
	}
	defer v.Close()
	g := &Gateway{viewer: v, links: discovery.Client{HTTP: link.Client(), URLs: []string{link.URL}}}

	var got [2]*viewing
	var requests sync.WaitGroup
	for i := range got {
		requests.Go(func() { got[i], _ = g.watch(t.Context(), "main") })
	}
	if requests.Wait(); got[0] == nil || got[0] != got[1] {
		t.Errorf("the requests wait on %p and %p, and only one viewing gets segments", got[0], got[1])
	}
}

// handlers is a network with no sockets, from a host's name to its server.
type handlers map[string]http.HandlerFunc

func (h handlers) RoundTrip(r *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	h[r.URL.Host](w, r)
	return w.Result(), nil
}

func TestOneLinkCannotHideAFeed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		links := handlers{
			"liar": func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(discovery.Programme{}) },
			"honest": func(w http.ResponseWriter, _ *http.Request) {
				synctest.Wait() // until the liar's answer has been taken in
				_ = json.NewEncoder(w).Encode(discovery.Programme{Feeds: []discovery.Feed{{Name: "main"}}})
			},
		}
		g := &Gateway{links: discovery.Client{HTTP: &http.Client{Transport: links}, URLs: []string{"http://liar", "http://honest"}}}
		if err := g.find(t.Context(), "main"); err != nil {
			t.Error(err)
		}
	})
}

func TestASegmentIsPassedOnPartByPartUntilItIsFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := newViewing(1, "main")
		v.add(partAt(0, 0), []byte("a"), playout{plays: time.Now()})
		got := make(chan string, 9)
		go func() {
			for part, err := range v.parts(t.Context(), v.segment(0)) {
				if err != nil {
					t.Error(err)
				}
				got <- string(part.stream)
			}
			got <- "end"
		}()
		want := func(next string) {
			t.Helper()
			synctest.Wait()
			if len(got) != 1 || <-got != next {
				t.Fatalf("the player did not get %q, and only that", next)
			}
		}
		want("a")
		v.add(partAt(0, 1), []byte("b"), playout{plays: time.Now()})
		want("b")
		for index := range media.Parts - 3 { // of the next seq
			v.add(partAt(0, index), []byte("c"), playout{plays: time.Now()})
			want("c")
		}
		v.add(partAt(0, media.Parts-3), []byte("d"), playout{plays: time.Now()})
		if synctest.Wait(); len(got) != 2 || <-got != "d" || <-got != "end" {
			t.Fatal("the segment did not end with its last part")
		}
	})
}

// FEED is a short name or a full one (docs/players.md). While an origin is away, kestrel replay confirms only the full name.
func TestTheGatewayFindsAFeedByItsFullName(t *testing.T) {
	link := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(discovery.Programme{Feeds: []discovery.Feed{{Name: "goal", Take: 0x3f9a01c2b7e4, Length: 8}}})
	}))
	defer link.Close()
	g := &Gateway{links: discovery.Client{HTTP: link.Client(), URLs: []string{link.URL}}}
	for _, name := range []string{"goal", "goal~3f9a01c2b7e4"} {
		if err := g.find(t.Context(), name); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestTheGatewaysNumbersGoOnAfterItsPlayerHasBeenAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v, err := viewer.Open(viewer.Config{
			Ticket: "any", ManifestKeys: []ed25519.PublicKey{make([]byte, ed25519.PublicKeySize)}, OnPart: func(*viewer.Part) {},
		})
		if err != nil {
			t.Fatal(err)
		}
		defer v.Close()
		links := handlers{"link": func(w http.ResponseWriter, _ *http.Request) {
			_ = json.NewEncoder(w).Encode(discovery.Programme{Feeds: []discovery.Feed{{Name: "main"}}})
		}}
		g := &Gateway{viewer: v, links: discovery.Client{HTTP: &http.Client{Transport: links}, URLs: []string{"http://link"}}}
		const count = 20
		for first, round := 0, 0; round < 3; first, round = first+count, round+1 {
			watched, _ := g.watch(t.Context(), "main")
			for i := range count * media.Parts {
				watched.add(partAt(0, i%media.Parts), []byte("video"), playout{plays: time.Now()})
			}
			watched.describe(false, false)
			if playlist, _ := watched.playlist(t.Context()); playlist.First != first+count-window || watched.remuxer.ticks != int64(first)*ticksPerSegment {
				t.Errorf("after %d segments the playlist is %+v, and its time starts at tick %d", first, playlist, watched.remuxer.ticks)
			}
			time.Sleep(patience + time.Second)
			g.leaveIfAbandoned()

			w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/", nil)
			r.SetPathValue("feed", "main")
			r.SetPathValue("segment", fmt.Sprint(first+count-1, ".ts"))
			if g.serveSegment(w, r); w.Body.String() != strings.Repeat("video", media.Parts) {
				t.Errorf("a player that wakes gets %d %q for a segment that was listed", w.Code, w.Body)
			}
		}
	})
}

func TestAPlayerIsToldOfAReplayThatEveryLinkHasLost(t *testing.T) {
	g := &Gateway{current: newViewing(1, "goal")}
	g.current.add(partAt(0, 0), []byte("a"), playout{plays: time.Now()})
	g.current.describe(true, false)
	for _, want := range []int{http.StatusNotFound, http.StatusOK} {
		g.current.setMissing(want == http.StatusNotFound)
		w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/goal/index.m3u8", nil)
		r.SetPathValue("feed", "goal")
		if g.servePlaylist(w, r); w.Code != want {
			t.Errorf("it got %d, want %d", w.Code, want)
		}
	}
}

// Links list no camera from when both origins have restarted until its encoder is back.
func TestAPlayerWaitsForATapThatNoLinkHasAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := newViewing(1, "main")
		v.describe(false, false)
		v.setMissing(true)
		time.AfterFunc(time.Second, func() {
			v.add(partAt(0, 0), []byte("a"), playout{plays: time.Now()})
			v.describe(false, false)
		})
		if playlist, err := v.playlist(t.Context()); err != nil || playlist.Count != 1 {
			t.Errorf("it got %+v, %v", playlist, err)
		}
	})
}

// The replay may have been cut again under its name, which only a new tap finds.
func TestAPlayerThatKeepsAskingDoesNotHoldTheGatewayToALostReplay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := newViewing(1, "goal")
		v.describe(true, false)
		v.setMissing(true)
		for range patience/time.Second + 1 {
			time.Sleep(time.Second)
			_, _ = v.playlist(t.Context())
		}
		if !v.abandoned() {
			t.Error("it still answers from the lost replay's viewing")
		}
	})
}

func TestALinkThatHearsNoOriginIsBelievedOnlyIfNoOtherAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		links := handlers{
			"deaf": func(w http.ResponseWriter, _ *http.Request) {
				_ = json.NewEncoder(w).Encode(discovery.Programme{Feeds: []discovery.Feed{{Name: "withdrawn"}}, Stale: true})
			},
			"well": func(w http.ResponseWriter, _ *http.Request) {
				time.Sleep(time.Second)
				_ = json.NewEncoder(w).Encode(discovery.Programme{})
			},
		}
		for _, urls := range [][]string{{"http://deaf", "http://well"}, {"http://deaf"}} {
			g := &Gateway{links: discovery.Client{HTTP: &http.Client{Transport: links}, URLs: urls}}
			listed, err := g.Programme(t.Context())
			if found, alone := g.find(t.Context(), "withdrawn") == nil, len(urls) == 1; err != nil || found != alone || len(listed.Feeds) > 0 != alone {
				t.Errorf("from %v it is found: %v, and the list is %v: %v", urls, found, listed, err)
			}
		}
	})
}

// A camera drops again and again, in segments that have been listed.
func TestAListedSegmentKeepsItsDuration(t *testing.T) {
	v, before := newViewing(1, "main"), ""
	for _, parts := range []int{2, 10, 10, 7, 1, 5, 10, 10} {
		v.reach(media.Header{})
		for index := range parts {
			v.add(partAt(0, index), []byte{byte(index)}, playout{plays: time.Now()})
			v.describe(false, false)
			after, _ := v.playlist(t.Context())
			if !strings.HasPrefix(after.String(), before) {
				t.Fatalf("%v\nis followed by\n%v", before, after)
			}
			before = after.String()
		}
	}
	listed, _ := v.playlist(t.Context())
	var firsts []byte
	for i, s := range v.segments {
		if firsts = append(firsts, s.parts[0].stream[0]); !s.whole || time.Duration(len(s.parts))*media.PartTime != listed.Cadence.Time(media.PartNumber(listed.Filled[i])) {
			t.Errorf("segment %d is listed with %d0 ms, and has %d parts", i, listed.Filled[i], len(s.parts))
		}
	}
	if want := []byte{0, 8, 0, 0, 2, 5, 0}; !bytes.Equal(firsts, want) {
		t.Errorf("the segments begin with the parts %v of their seqs, want %v", firsts, want)
	}
}

func TestAReplaysShortSegmentEndsWhenTheNextBegins(t *testing.T) {
	v := newViewing(1, "goal")
	for seq := range 2 {
		v.reach(media.Header{Ref: media.Ref{Feed: "goal", Take: 1, Seq: seq}, Length: 3})
		v.add(partAt(0, 0), []byte("video"), playout{plays: time.Now()})
	}
	if first := v.at(0); !first.whole || len(first.parts) != 1 || len(v.at(1).parts) != 1 {
		t.Errorf("the segments are %+v and %+v", first, v.at(1))
	}
}

// A player gives up at a 404.
func TestTheGatewayDeniesOnlyAFeedThatAnEdgeIsSureOf(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edge := func(stale bool, forTheFeed int) http.HandlerFunc {
			return func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Path != "/v1/feeds" {
					w.WriteHeader(forTheFeed)
				}
				_ = json.NewEncoder(w).Encode(discovery.Programme{Stale: stale})
			}
		}
		links := handlers{
			"deaf": edge(true, http.StatusServiceUnavailable), "half": edge(false, http.StatusServiceUnavailable), "sure": edge(false, http.StatusNotFound),
		}
		for urls, want := range map[string]string{"http://deaf": "503 503", "http://half": "503 200", "http://deaf http://sure": "404 200"} {
			g := &Gateway{links: discovery.Client{HTTP: &http.Client{Transport: links}, URLs: strings.Fields(urls)}}
			playlist, index, r := httptest.NewRecorder(), httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/", nil)
			r.SetPathValue("feed", "goal")
			g.servePlaylist(playlist, r)
			if g.serveIndex(index, r); fmt.Sprint(playlist.Code, index.Code) != want {
				t.Errorf("from %s the playlist has the status %d and the list %d, want %s", urls, playlist.Code, index.Code, want)
			}
		}
	})
}

func TestAnEdgeThatHangsDoesNotHoldUpAnAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edge := func(delay time.Duration, p discovery.Programme, forTheFeed int) http.HandlerFunc {
			return func(w http.ResponseWriter, r *http.Request) {
				if !sleep.For(r.Context(), delay) {
					return
				}
				if r.URL.Path != "/v1/feeds" {
					w.WriteHeader(forTheFeed)
				}
				_ = json.NewEncoder(w).Encode(p)
			}
		}
		goal := []discovery.Feed{{Name: "goal"}}
		links := handlers{
			"hung": edge(time.Hour, discovery.Programme{}, http.StatusNotFound),
			"sure": edge(0, discovery.Programme{}, http.StatusNotFound),
			"slow": edge(time.Second, discovery.Programme{Feeds: goal}, http.StatusNotFound),
			"deaf": edge(0, discovery.Programme{Feeds: goal, Stale: true}, http.StatusServiceUnavailable),
		}
		gateway := func(edges string) *Gateway {
			urls := strings.Fields(strings.ReplaceAll(" "+edges, " ", " http://"))
			return &Gateway{links: discovery.Client{HTTP: &http.Client{Transport: links}, URLs: urls}}
		}
		for edges, want := range map[string]int{"sure hung sure": 404, "sure hung": 503, "sure deaf hung": 503, "deaf hung": 503} {
			w, r, asked := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/", nil), time.Now()
			r.SetPathValue("feed", "gaol")
			if gateway(edges).servePlaylist(w, r); w.Code != want || time.Since(asked) > 2*time.Second {
				t.Errorf("%s: after %v the answer is %d %s, want %d", edges, time.Since(asked), w.Code, w.Body, want)
			}
		}
		for edges, most := range map[string]time.Duration{"deaf hung": 5 * time.Second, "sure sure slow hung": time.Second} {
			if asked, err := time.Now(), gateway(edges).find(t.Context(), "goal"); err != nil || time.Since(asked) > most {
				t.Errorf("%s: a feed that is listed takes %v: %v", edges, time.Since(asked), err)
			}
		}
	})
}
