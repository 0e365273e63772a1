package ingest

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/venue"
)

func TestPartsDoNotOvertakeEachOtherOnTheWayToASlowOrigin(t *testing.T) {
	var mu sync.Mutex
	var taken []string
	quick := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write([]byte("{}")) }))
	slow := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		part := r.URL.Query().Get("part")
		if part == "0" {
			time.Sleep(100 * time.Millisecond)
		}
		mu.Lock()
		defer mu.Unlock()
		if part != "" {
			taken = append(taken, part)
		}
		_, _ = w.Write([]byte("{}"))
	}))
	defer quick.Close()
	defer slow.Close()
	origins := []venue.Origin{{Name: "quick", Address: quick.Listener.Addr().String()}, {Name: "slow", Address: slow.Listener.Addr().String()}}
	c := New(&venue.Venue{Origins: origins}, quick.Client().Transport.(*http.Transport).TLSClientConfig)
	defer c.Close()

	var parts []Part
	for sent := range 4 {
		parts = append(parts, Part{make([]byte, 64)})
		if err := c.PutParts(t.Context(), Feed{Name: "main"}, 0, parts, sent); err != nil {
			t.Fatal(err)
		}
	}
	c.calls.Wait()
	mu.Lock()
	defer mu.Unlock()
	if !slices.Equal(taken, []string{"0", "1", "2", "3"}) {
		t.Errorf("the slow origin was sent the parts %v", taken)
	}
}
