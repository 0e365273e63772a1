package gateway

import (
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"math"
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
func TestAGatewayThatRestartsAtOnceGivesNoNumberTwice(t *testing.T) {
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
			rig.Must(t, g.receive(t.Context(), arrival{watched.id, media.Header{Ref: take.Ref(seq, 0)}, video, playout{plays: time.Now()}}))
			if watched.first != seq+shift || watched.begun != 1 {
				t.Errorf("seq %d has the number %d, and on the edges %d", seq, watched.first, seq+shift)
			}
			time.Sleep(time.Second)
		}
	})
}

// firstNumber is the media sequence number at which a new gateway begins, if an edge tells it of some shift.
func firstNumber(t *testing.T, seq int, shift int64) (number int64) {
	key, take := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), media.ID{Feed: "main", Take: 1}
	init, video := oneFrame(t, seq, 1)
	links := handlers{"link": func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(map[string]any{"init": init, "signed": media.Vouch(key, media.InitRef(take, 0), init), "shift": shift})
	}}
	g := &Gateway{
		keys: []ed25519.PublicKey{key.Public().(ed25519.PublicKey)}, current: newViewing(1, "main"),
		links: discovery.Client{HTTP: &http.Client{Transport: links}, URLs: []string{"http://link"}},
	}
	rig.Must(t, g.receive(t.Context(), arrival{1, media.Header{Ref: take.Ref(seq, 0)}, video, playout{plays: time.Now()}}))
	g.current.describe(false, false)
	playlist, err := g.current.playlist(t.Context())
	rig.Must(t, err)
	_, rest, _ := strings.Cut(playlist.String(), "#EXT-X-MEDIA-SEQUENCE:")
	if _, err := fmt.Sscan(rest, &number); err != nil || g.current.segment(playlist.First) == nil {
		t.Fatalf("it cannot play %v", playlist)
	}
	return number
}

// Only a build for 32 bits can fail this.
func TestAShiftOfOver31BitsIsPassedOn(t *testing.T) {
	for _, shift := range []int64{math.MaxInt32, 1 << 33} {
		if got := firstNumber(t, 100, shift) - firstNumber(t, 100, 0); got != shift {
			t.Errorf("a shift of %d moves the numbers by %d", shift, got)
		}
	}
}

func TestAGatewayGivesASegmentTheNumberThatItHasOnTheEdges(t *testing.T) {
	if got := firstNumber(t, 100, 7); got != 107 {
		t.Errorf("the number is %d", got)
	}
}
