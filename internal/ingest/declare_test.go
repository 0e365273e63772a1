package ingest

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

// An origin refuses a declaration with any field that it does not know, and that of v0.5.0 knows no doubts.
func TestAnOriginThatRefusesACamerasDoubtsStillGetsItsVideo(t *testing.T) {
	var takesDoubts, hasDoubts atomic.Bool
	origin := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var fields map[string]any
		_ = json.NewDecoder(r.Body).Decode(&fields) // video has none
		if fields["doubts"] != nil && !takesDoubts.Load() {
			http.Error(w, `unknown field "doubts"`, http.StatusBadRequest)
			return
		} else if fields["doubts"] != nil {
			hasDoubts.Store(true)
		}
		_, _ = w.Write([]byte("{}"))
	}))
	defer origin.Close()
	c := New(&venue.Venue{Origins: []venue.Origin{{Name: "o0", Address: origin.Listener.Addr().String()}}}, origin.Client().Transport.(*http.Transport).TLSClientConfig)
	defer c.Close()
	camera := Feed{Name: "main", Doubts: media.Doubts{Revision: 1, Stretches: []media.Stretch{{From: 1, To: 5}}}}
	for seq, upgraded := range []bool{false, true} {
		takesDoubts.Store(upgraded)
		if err := c.PutParts(t.Context(), camera, seq, []Part{{make([]byte, 64)}}, 0); err != nil || hasDoubts.Load() != upgraded {
			t.Errorf("seq %d: the origin has the doubts: %v: %v", seq, hasDoubts.Load(), err)
		}
	}
}
