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

func TestAnExpiryFromBeforeTheClocksWereSetBackEndsNoReplay(t *testing.T) {
	t.Parallel()
	take := replay(rightTake, 10)
	expiry := expiryOf(take, time.Hour)
	h := newHall(t, 2, take)
	h.lied, h.links[0].lie = true, says(func(m *proto.Status) { m.Statements = expiry })
	h.tap("main")
	if h.run(25 * time.Second); len(h.played) != 10*media.Parts {
		t.Error(h.story())
	}
}

func TestAnOldExpiryEndsNoReplayWheneverItComes(t *testing.T) {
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

// The thief has kept an expiry from every ten seconds, and shows the next before the origins can have outdone the last.
func TestAStockOfExpiriesFromBeforeTheClocksWereSetBackEndsNoReplay(t *testing.T) {
	t.Parallel()
	take := replay(rightTake, 10)
	h := newHall(t, 2, take)
	h.tap("main")
	h.run(3 * time.Second)
	h.lied, h.links[0].lie = true, says(func(m *proto.Status) { m.Statements = expiryOf(take, time.Hour+100*h.now) })
	if h.runRestating(30*time.Second, h.links[1], take); len(h.played) != 10*media.Parts {
		t.Error(h.story())
	}
}

// No origin outdoes this one: its time has passed the expiry's by itself, or the honest link is away and cannot show it.
func TestAnOldExpiryEndsNoReplayThoughNoOriginOutdoesIt(t *testing.T) {
	t.Parallel()
	for _, away := range []time.Duration{0, 12 * time.Second} {
		take := replay(rightTake, 10)
		h := watching(t, take)
		h.lied, h.links[0].lie = true, says(func(m *proto.Status) { m.Lacks, m.Statements = true, expiryOf(take, time.Second) })
		h.links[1].dead = true
		h.run(away)
		h.links[1].dead = false
		if h.run(30 * time.Second); len(h.played) != 10*media.Parts {
			t.Errorf("away for %v: %s", away, h.story())
		}
	}
}

// One link is a thief's, and goes on serving the replay. It may have shown an old expiry first. The origin may be silent for a while.
func TestATrueExpiryEndsAViewingOnceAnOriginAttestsIt(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		old            bool
		silent, within time.Duration
	}{{false, 0, time.Second}, {true, 0, 2500 * ms}, {false, 9 * time.Second, 2500 * ms}} {
		take := replay(1, 40)
		h := watching(t, take)
		if h.lied = true; c.old {
			h.links[1].lie = says(func(m *proto.Status) { m.Statements = expiryOf(take, time.Second) })
		}
		h.run(3 * time.Second)
		h.expire(h.links[0])
		h.links[0].origin.Stopped = true
		h.run(c.silent)
		h.links[0].origin.Stopped = false
		if h.run(c.within); !h.status().Ended {
			t.Errorf("%+v: %s", c, h.story())
		}
	}
}

// The thief had the expiry attested for this very phone, before the loss. It shows that answer under its own stamp, and under a new one.
func TestAnOldAttestationOfAnExpiryEndsNoReplay(t *testing.T) {
	t.Parallel()
	take := replay(rightTake, 20)
	h := watching(t, take)
	var kept *proto.Attestation
	h.watch = func(work phone.Work) {
		for _, send := range work.Sends {
			for _, message := range send.Messages {
				if m, is := message.(*proto.Challenge); is && kept == nil {
					kept = relaytest.AttestList(m, media.ExpiredLine(take.ID))
				}
			}
		}
	}
	h.lied, h.links[0].lie = true, says(func(m *proto.Status) { m.Statements = expiryOf(take, time.Hour) })
	h.run(media.OffAir + time.Second)
	for _, stamp := range []time.Duration{kept.Challenge.Stamp, h.now} {
		kept.Challenge.Stamp = stamp
		h.phone.Receive(h.now, phone.OwnRoute(0), kept)
	}
	if h.run(40 * time.Second); len(h.played) != 20*media.Parts {
		t.Error(h.story())
	}
}

// Here the thief has kept a statement that the replay is held, from before the loss. The replay has expired since, at an earlier time.
func TestAStatementFromBeforeTheClocksWereSetBackKeepsNoExpiredReplayPlaying(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{4 * ms, 300 * ms} {
		take := replay(1, 40)
		h := watching(t, take)
		h.links[0].delay, h.lied = delay, true
		h.links[1].lie = says(func(m *proto.Status) {
			d := take.Description()
			s := d.Statement()
			s.AsOf = relaytest.AsOf(time.Hour + 100*h.now)
			m.Statements = [][]byte{relaytest.Sign(s)}
		})
		h.run(2 * time.Second)
		h.expire(h.links[0])
		if h.run(2 * time.Second); !h.status().Ended {
			t.Errorf("with a delay of %v: %s", delay, h.story())
		}
	}
}

// The thief has a stock of those, and shows the next as soon as the expiry has been attested. It never answers the tap, so the phone waits for its word.
func TestAStockOfStatementsUndoesNoAttestedExpiry(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{4 * ms, 300 * ms} {
		take := replay(1, 40)
		h := watching(t, take)
		h.links[0].delay, h.lied = delay, true
		h.links[1].lie = says(func(m *proto.Status) {
			d := take.Description()
			s := d.Statement()
			s.AsOf = relaytest.AsOf(time.Hour + 100*h.now)
			m.Feed, m.Statements = proto.Feed{}, [][]byte{relaytest.Sign(s)}
		})
		h.run(2 * time.Second)
		h.expire(h.links[0])
		if h.run(40 * time.Second); !h.status().Ended {
			t.Errorf("with a delay of %v: %s", delay, h.story())
		}
	}
}

// The thief keeps showing the expiry that ended the last viewing.
func TestAReplayThatIsHeldAgainPlaysInANewViewing(t *testing.T) {
	t.Parallel()
	take := replay(1, 10)
	h := watching(t, take)
	h.expire(h.links...)
	if h.run(2 * time.Second); !h.status().Ended {
		t.Fatal(h.story())
	}
	for _, n := range h.links {
		h.start(n, take)
	}
	h.lied, h.links[1].lie = true, says(func(m *proto.Status) { m.Statements = expiryOf(take, time.Hour) })
	h.run(3 * time.Second)
	h.tap("main")
	if h.run(25 * time.Second); len(h.played) != 10*media.Parts || h.longestStall() > 0 {
		t.Error(h.story())
	}
}
