package trust

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
)

func TestOneCamerasKeyOpensNoOtherEncoder(t *testing.T) {
	if knownbug.Fails(t, "N-trust-2", "the same key") {
		return
	}
	a := must(NewAuthority(t.TempDir()))
	keyOf := func(name string) string {
		dir := filepath.Join(t.TempDir(), "keys")
		if err := a.Issue(dir, Identity{Role: Encoder, Name: name}); err != nil {
			t.Fatal(err)
		}
		return must(Load(dir)).CameraKey()
	}
	if keyOf("north") == keyOf("south") {
		t.Error("both take the same key")
	}
}

func TestAStockPlayersAddressDoesNotStandForItsFansPhone(t *testing.T) {
	if knownbug.Fails(t, "N-trust-8", "passes for the fan") {
		return
	}
	a, keys := openVenue(t)
	_, inAddress := proto.SplitTicket(must(a.Ticket("42", 12*time.Hour)))
	if pass, err := keys[2].CheckTicket(proto.Shown(inAddress, 2), time.Now().Add(time.Hour)); err == nil && pass.Viewer == 42 {
		t.Error("an hour later, at another edge, whoever has read it passes for the fan")
	}
}
