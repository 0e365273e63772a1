package phone_test

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/core/relay/relaytest"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
)

// The thief sends nothing itself, and takes all of the ticket's places at the honest link whenever the phone has one.
func TestBugAThiefWithTheFansTicketCannotPushItOffAnHonestLink(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "N-security-5") {
		return
	}
	h := newHall(t, 2, live(rightTake, 0, 0))
	h.tells(1, "no bytes")
	h.tap("main")
	h.run(5 * time.Second)
	for honest := h.links[0]; h.now < h.tapped+25*time.Second; h.run(20 * ms) {
		for i := 0; i < plan.MaxPaths && honest.conn != nil && honest.conn.path != nil; i++ {
			honest.core.Open(h.now, 0, &proto.Hello{}, &conn{})
		}
	}
	if h.longestStall() > time.Second {
		t.Error(h.story())
	}
}

// The replay expired. Then every node lost the origins' time with their clocks set back, and an origin holds it again, from an old disk.
func TestBugAnExpiryFromBeforeTheClocksWereSetBackEndsNoReplay(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "N-security-6") {
		return
	}
	take := replay(rightTake, 10)
	expiry := relaytest.Sign(&media.Statement{ID: take.ID, Kind: media.Replay, Removal: media.Expired, AsOf: relaytest.AsOf(time.Hour)})
	h := newHall(t, 2, take)
	h.lied, h.links[0].lie = true, says(func(m *proto.Status) { m.Statements = [][]byte{expiry} })
	h.tap("main")
	if h.run(25 * time.Second); len(h.played) != 10*media.Parts {
		t.Error(h.story())
	}
}
