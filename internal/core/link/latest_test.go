package link_test

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/edge/edgetest"
	"github.com/kestrel-fabric/kestrel/internal/core/link"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

type countsOffers struct {
	link.Store
	offers int
}

func (s *countsOffers) Offer([]byte) { s.offers++ }

// Each may cost the check of a signature.
func TestATicketMayOfferOneStatementASecond(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	store := &countsOffers{Store: b.origin.Relay}
	b.Link = edgetest.New(0, link.Config{Ladder: ladder, Store: store}, settings(benchKbps))
	for range 50 {
		e := b.open(0)
		_ = b.Receive(b.now, e.path, &proto.Latest{Statement: []byte("forged")})
		b.wait(time.Second / 10)
		e.leave()
	}
	if store.offers < 4 || store.offers > 6 {
		t.Errorf("in 5 s the link took %d", store.offers)
	}
}
