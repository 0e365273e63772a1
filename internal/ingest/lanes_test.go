package ingest

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

func TestTheBaseIsOnTimeWhileHigherRungsAreStuckAndTheyComeLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const seqs, stuck = 8, 10 * time.Second
		var mu sync.Mutex
		began, parts := time.Now(), map[string]int{} // taken, by track
		listener := &pipes{conns: make(chan net.Conn)}
		origin := &httptest.Server{Listener: listener, Config: &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			_, _ = io.Copy(io.Discard, r.Body)
			tracks, sizes := r.URL.Query().Get("tracks"), strings.Split(r.URL.Query().Get("sizes"), ",")
			if tracks != "" && tracks != "0,sound0" {
				select {
				case <-time.After(stuck - time.Since(began)):
				case <-r.Context().Done():
					return
				}
			}
			mu.Lock()
			defer mu.Unlock()
			for track := range strings.SplitSeq(tracks, ",") {
				parts[track] += len(sizes) / (strings.Count(tracks, ",") + 1)
			}
			_, _ = w.Write([]byte("{}"))
		})}}
		origin.StartTLS()
		defer origin.Close()
		c := New(&venue.Venue{Ladder: smallLadder[:3], WindowSeconds: 30, WindowMB: 1024, Origins: []venue.Origin{{Name: "o0", Address: "127.0.0.1:1"}}}, origin.Client().Transport.(*http.Transport).TLSClientConfig)
		c.DialWith(func(context.Context, string, string) (net.Conn, error) { return listener.dial(), nil })
		defer c.Close()

		out, some := c.NewLanes(t.Context()), make([]byte, media.PartAlign)
		feed := Feed{Name: "main", Inits: [][]byte{some, some, some}, Sound: []Side{{Init: some}}}
		for n := range seqs * media.Parts {
			filmed := make([]Part, n%media.Parts+1)
			for i := range filmed {
				filmed[i] = Part{some, some, some, some}
			}
			out.Post(Parcel{Feed: feed, Seq: n / media.Parts, Parts: filmed, Sent: len(filmed) - 1})
			synctest.Wait()
			mu.Lock()
			if parts["0"] != n+1 || parts["sound0"] != n+1 {
				t.Errorf("after part %d the origin has %v", n, parts)
			}
			mu.Unlock()
			time.Sleep(media.PartTime)
		}
		out.Close()
		mu.Lock()
		defer mu.Unlock()
		if min(parts["1"], parts["2"]) < seqs*media.Parts {
			t.Errorf("in the end the origin has %v", parts)
		}
	})
}
