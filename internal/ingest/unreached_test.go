package ingest

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

func TestACutIsNotRefusedForGoodIfTheOriginWithItsFootageDiesOnceItIsSettled(t *testing.T) {
	const filmed = media.Instant(1e12)
	var dead atomic.Bool
	origin := func(cameras ...Camera) *httptest.Server {
		server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Connection", "close")
			switch {
			case r.Method == http.MethodPost:
				http.Error(w, "main/0 is not in the window", http.StatusConflict)
			case r.URL.Path == "/v1/cameras" && cameras != nil:
				dead.Store(true)
				_ = json.NewEncoder(w).Encode(cameras)
			default:
				_, _ = w.Write([]byte("[]"))
			}
		}))
		t.Cleanup(server.Close)
		return server
	}
	o0 := origin(Camera{Status: Status{Name: "main", FullName: "main~000000000001", Seqs: []int{0}}, End: media.Parts, Dates: media.Dates{{Filmed: filmed}}})
	origins := []venue.Origin{{Name: "o0", Address: o0.Listener.Addr().String()}, {Name: "o1", Address: origin().Listener.Addr().String()}}
	c := New(&venue.Venue{Origins: origins}, o0.Client().Transport.(*http.Transport).TLSClientConfig)
	defer c.Close()
	c.DialWith(func(ctx context.Context, network, address string) (net.Conn, error) {
		if address == origins[0].Address && dead.Load() {
			return nil, net.ErrClosed
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	})
	_, err := c.Cut(t.Context(), Cut{Name: "goal", Feed: "main", From: filmed, To: filmed + 2000})
	if refusal, ok := errors.AsType[*Refusal](err); !ok || refusal.Status != http.StatusServiceUnavailable {
		t.Errorf("it gets %v", err)
	}
}
