package viewer

import (
	"crypto/ed25519"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

func TestOneViewersTrustIsNotAnothers(t *testing.T) {
	ours, key, _ := ed25519.GenerateKey(nil)
	theirs, _, _ := ed25519.GenerateKey(nil)
	manifest := media.Describe(media.Ref{Feed: "main", Seq: 3}, []byte("video"))
	var memo manifestMemo
	for range 2 {
		if got, err := memo.open(manifest.Sign(key), []ed25519.PublicKey{ours}); err != nil || got.Digest != manifest.Digest {
			t.Errorf("with the origin's key: %+v, %v", got, err)
		}
		if _, err := memo.open(manifest.Sign(key), []ed25519.PublicKey{theirs}); err == nil {
			t.Error("opened with another venue's key")
		}
	}
}
