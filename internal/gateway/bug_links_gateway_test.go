package gateway

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/discovery"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
)

// FEED is a short name or a full one (docs/players.md). While an origin is away, kestrel replay confirms only the full name.
func TestBugTheGatewayFindsAFeedByItsFullName(t *testing.T) {
	if knownbug.MayFail(t, "H14") {
		return
	}
	link := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(discovery.Programme{Feeds: []discovery.Feed{{Name: "goal", Take: 0x3f9a01c2b7e4, Length: 8}}})
	}))
	defer link.Close()
	g := &gateway{links: discovery.Client{HTTP: link.Client(), URLs: []string{link.URL}}}
	for _, name := range []string{"goal", "goal~3f9a01c2b7e4"} {
		if err := g.find(t.Context(), name); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}
