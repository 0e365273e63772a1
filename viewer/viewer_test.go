package viewer

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"
)

func TestEachRadioKeepsItsPathThoughNoLinkIsGiven(t *testing.T) {
	v := &Viewer{paths: []Path{{Interface: "wifi"}, {Interface: "cellular"}, {Interface: "wifi"}, {Link: 1, Address: "own"}}}
	want := []Path{{Interface: "wifi"}, {Link: 2, Interface: "cellular"}, {Link: 1, Address: "own"}}
	if got := v.resolve(); !slices.Equal(got, want) {
		t.Errorf("the paths are %+v, want %+v", got, want)
	}
}

func TestAPausedViewerKeepsItsPlace(t *testing.T) {
	v, err := Open(Config{Ticket: "any", ManifestKeys: []ed25519.PublicKey{make([]byte, ed25519.PublicKeySize)}, OnPart: func(*Part) {}})
	if err != nil {
		t.Fatal(err)
	}
	defer v.Close()
	for _, at := range []time.Duration{7 * time.Second, time.Second} {
		want := Cue{Take: 9, At: at, Speed: HalfSpeed}
		v.Seek("goal", want)
		if got := []Cue{v.Pause(), v.Showing(), v.Pause()}; !slices.Equal(got, []Cue{want, want, want}) {
			t.Errorf("the cues are %+v, want %+v", got, want)
		}
	}
}
