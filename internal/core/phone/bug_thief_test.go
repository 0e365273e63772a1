package phone_test

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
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

// The thief needs only one connection. It asks there for old segments, with the fan's entitlement.
func TestBugAThiefWithTheFansTicketCannotSpendItsShareOfAnHonestLink(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "N-security-5") {
		return
	}
	h := newHall(t, 2, live(rightTake, 0, 0))
	h.tells(1, "no bytes")
	h.tap("main")
	h.run(5 * time.Second)
	honest, thief := h.links[0].core, &conn{}
	posing := honest.Open(h.now, 0, &proto.Hello{Stamp: h.now}, thief)
	for viewing := range 120 {
		s := &proto.Subscription{Stamp: h.now, Viewing: viewing, Feed: "main", Take: rightTake, PartTime: media.PartTime, SignalKbps: 100_000, Rewound: true}
		for i := range proto.MaxWishes {
			w := proto.Wish{Seq: int(h.now/plan.SegmentTime) - 6 + i, Rung: 2, Plays: h.now}
			for index := range w.Slices {
				w.Slices[index] = media.AllSlices
			}
			s.Wishes = append(s.Wishes, w)
		}
		_ = honest.Receive(h.now, posing, s)
		for range 25 {
			thief.unsent = nil
			h.run(20 * ms)
		}
	}
	if _, total := h.stalls(); total > time.Second {
		t.Error(h.story())
	}
}
