package gateway

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/discovery"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

func TestAShortLastSegmentIsWholeOnlyIfItsReplayIsStillThere(t *testing.T) {
	for _, status := range []int{http.StatusOK, http.StatusGone} {
		links := handlers{"link": func(w http.ResponseWriter, _ *http.Request) { http.Error(w, "{}", status) }}
		v, ref, mux := newViewing(1, "goal"), media.Ref{Feed: "goal", Take: 1}, http.NewServeMux()
		g := &Gateway{last: v, wanted: map[media.Ref]int{}, links: discovery.Client{HTTP: &http.Client{Transport: links}, URLs: []string{"http://link"}}}
		v.reach(media.Header{Ref: ref, Length: 1})
		v.add(partAt(0, 0), []byte("video"), playout{plays: time.Now()})
		mux.HandleFunc(replayRoute, g.serveReplay)
		server := httptest.NewServer(mux)
		defer server.Close()
		response, err := http.Get(fmt.Sprintf("%s/%v/replay/0.ts", server.URL, ref.ID()))
		rig.Must(t, err)
		defer response.Body.Close()
		v.describe(true, true)
		if _, err := io.ReadAll(response.Body); (err == nil) != (status == http.StatusOK) {
			t.Errorf("the edge says %d, and the segment ends with %v", status, err)
		}
	}
}
