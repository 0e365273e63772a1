package gateway

import (
	"crypto/ed25519"
	"encoding/json"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/discovery"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
	"github.com/kestrel-fabric/kestrel/lab/rig"
	"github.com/kestrel-fabric/kestrel/viewer"
)

// The camera's next seq begins between the two starts, but within the same 2 s of the gateway's clock.
func TestBugAGatewayThatRestartsAtOnceGivesNoNumberTwice(t *testing.T) {
	if knownbug.Fails(t, "N-app-3") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		links := handlers{"link": func(w http.ResponseWriter, _ *http.Request) {
			_ = json.NewEncoder(w).Encode(discovery.Programme{Feeds: []discovery.Feed{{Name: "main"}}})
		}}
		v, err := viewer.Open(viewer.Config{
			Ticket: "any", ManifestKeys: []ed25519.PublicKey{make([]byte, ed25519.PublicKeySize)}, OnPart: func(*viewer.Part) {},
		})
		rig.Must(t, err)
		defer v.Close()
		seqs := map[int]int{}
		for _, seq := range []int{100, 101} {
			g := &Gateway{viewer: v, links: discovery.Client{HTTP: &http.Client{Transport: links}, URLs: []string{"http://link"}}}
			watched, err := g.watch(t.Context(), "main")
			rig.Must(t, err)
			watched.reach(media.Header{Ref: media.Ref{Feed: "main", Take: 1, Seq: seq}})
			if earlier, used := seqs[watched.first]; used {
				t.Errorf("seqs %d and %d both have the number %d", earlier, seq, watched.first)
			}
			seqs[watched.first] = seq
			time.Sleep(time.Second)
		}
	})
}
