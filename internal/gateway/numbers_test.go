package gateway

import (
	"crypto/ed25519"
	"encoding/json"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/discovery"
	"github.com/kestrel-fabric/kestrel/lab/rig"
	"github.com/kestrel-fabric/kestrel/viewer"
)

// The camera's next seq begins between the two starts, but within the same 2 s of the gateway's clock.
func TestBugAGatewayThatRestartsAtOnceGivesNoNumberTwice(t *testing.T) {
	const shift = 1000
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	keys, take := []ed25519.PublicKey{key.Public().(ed25519.PublicKey)}, media.ID{Feed: "main", Take: 1}
	synctest.Test(t, func(t *testing.T) {
		links := handlers{"link": func(w http.ResponseWriter, r *http.Request) {
			if init, _ := oneFrame(t, 0, 1); strings.HasSuffix(r.URL.Path, "/0") {
				_ = json.NewEncoder(w).Encode(discovery.Rendition{Init: init, Signed: media.Vouch(key, media.InitRef(take, 0), init), Shift: shift})
				return
			}
			_ = json.NewEncoder(w).Encode(discovery.Programme{Feeds: []discovery.Feed{{Name: "main"}}})
		}}
		v, err := viewer.Open(viewer.Config{
			Ticket: "any", ManifestKeys: keys, OnPart: func(*viewer.Part) {},
		})
		rig.Must(t, err)
		defer v.Close()
		for _, seq := range []int{100, 101} {
			g := &Gateway{viewer: v, keys: keys, links: discovery.Client{HTTP: &http.Client{Transport: links}, URLs: []string{"http://link"}}}
			watched, err := g.watch(t.Context(), "main")
			rig.Must(t, err)
			_, video := oneFrame(t, seq, 1)
			rig.Must(t, g.receive(t.Context(), arrival{watched.id, media.Header{Ref: take.Ref(seq, 0)}, video}))
			if watched.first != seq+shift || watched.begun != 1 {
				t.Errorf("seq %d has the number %d, and on the edges %d", seq, watched.first, seq+shift)
			}
			time.Sleep(time.Second)
		}
	})
}
