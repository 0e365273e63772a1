package phone_test

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/phone"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/core/relay/relaytest"
)

// In these the replay expired. Then every node lost the origins' time with their clocks set back, and an origin holds it again, from an old disk.

func expiryOf(take *relaytest.Take, at time.Duration) [][]byte {
	return [][]byte{relaytest.Sign(&media.Statement{ID: take.ID, Kind: media.Replay, Removal: media.Expired, AsOf: relaytest.AsOf(at)})}
}

// runRestating has a link's origin do as a real one does when it is shown a later time: it tells of its replay again, as of that time.
func (h *hall) runRestating(span time.Duration, n *node, take *relaytest.Take) {
	for end := h.now + span; h.now < end; h.run(40 * ms) {
		if shown := media.ReadStatement(n.origin.Relay.Latest()); shown != nil && shown.Removal == media.Expired {
			d := take.Description()
			s := d.Statement()
			s.AsOf = shown.AsOf
			d.Proof = relaytest.Sign(s)
			n.origin.Relay.Describe(h.now, "origin", d)
		}
	}
}

func TestBugAnExpiryFromBeforeTheClocksWereSetBackEndsNoReplay(t *testing.T) {
	t.Parallel()
	take := replay(rightTake, 10)
	expiry := expiryOf(take, time.Hour)
	h := newHall(t, 2, take)
	h.lied, h.links[0].lie = true, says(func(m *proto.Status) { m.Statements = expiry })
	h.tap("main")
	if h.runRestating(25*time.Second, h.links[1], take); len(h.played) != 10*media.Parts {
		t.Error(h.story())
	}
}

func TestBugAnOldExpiryEndsNoReplayWheneverItComes(t *testing.T) {
	t.Parallel()
	for _, from := range []time.Duration{0, 20 * ms, 300 * ms, 2 * time.Second, 5100 * ms} {
		for _, delay := range []time.Duration{4 * ms, 100 * ms} {
			for _, seeks := range []bool{false, true} {
				take := replay(rightTake, 10)
				h := newHall(t, 2, take)
				h.links[1].delay = delay
				h.run(time.Second)
				if h.tap("main"); seeks {
					h.seek(phone.Cue{Take: rightTake})
				}
				h.run(from)
				h.lied, h.links[0].lie = true, says(func(m *proto.Status) { m.Statements = expiryOf(take, time.Hour) })
				h.runRestating(25*time.Second, h.links[1], take)
				if len(h.played) != 10*media.Parts || h.startedIn() > 1500*ms || h.longestStall() > time.Second {
					t.Errorf("from %v, with a delay of %v, seeking %t: %s", from, delay, seeks, h.story())
				}
			}
		}
	}
}
