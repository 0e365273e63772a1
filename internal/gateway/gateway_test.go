package gateway

import (
	"crypto/ed25519"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/discovery"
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
		Ticket: "any", ManifestKeys: []ed25519.PublicKey{make([]byte, ed25519.PublicKeySize)}, OnSegment: func(*viewer.Segment) {},
	})
	if err != nil {
		t.Fatal(err)
	}
	defer v.Close()
	g := &gateway{viewer: v, guide: discovery.Client{HTTP: link.Client(), URLs: []string{link.URL}}}

	var got [2]*viewing
	var requests sync.WaitGroup
	for i := range got {
		requests.Go(func() { got[i], _ = g.watch(t.Context(), "main") })
	}
	if requests.Wait(); got[0] == nil || got[0] != got[1] {
		t.Errorf("the requests wait on %p and %p, and only one viewing gets segments", got[0], got[1])
	}
}

func TestOneLinkCannotHideAFeed(t *testing.T) {
	denied := make(chan struct{})
	liar := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		defer close(denied)
		_ = json.NewEncoder(w).Encode(discovery.Programme{})
	}))
	defer liar.Close()
	honest := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		<-denied
		time.Sleep(50 * time.Millisecond) // so that the liar's answer is all but sure to come first
		_ = json.NewEncoder(w).Encode(discovery.Programme{Feeds: []discovery.Feed{{Name: "main"}}})
	}))
	defer honest.Close()
	g := &gateway{guide: discovery.Client{HTTP: http.DefaultClient, URLs: []string{liar.URL, honest.URL}}}
	if err := g.find(t.Context(), "main"); err != nil {
		t.Error(err)
	}
}
