package trust

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
)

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
