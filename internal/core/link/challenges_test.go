package link_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/edge/edgetest"
	"github.com/kestrel-fabric/kestrel/internal/core/link"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/core/relay/relaytest"
)

type countsChallenges struct {
	link.Store
	challenges int
}

func (s *countsChallenges) Challenge(now time.Duration, from plan.LinkID, m proto.Inquiry) {
	s.challenges++
	s.Store.Challenge(now, from, m)
}

// Each ticket sends ten a second, at its own phase.
func TestManyChallengesCostTheOriginsFewSignatures(t *testing.T) {
	t.Parallel()
	const tickets, span = 100, 5 * time.Second
	origin := relaytest.NewOrigin(ladder, relaytest.Live(1, 0, 0))
	store := &countsChallenges{Store: origin.Relay}
	l := edgetest.New(0, link.Config{Ladder: ladder, Store: store}, settings(benchKbps))
	var paths []*link.Path
	for id := range plan.ViewerID(tickets) {
		paths = append(paths, l.Open(0, id, &proto.Hello{}, id))
	}
	nonce := func(id plan.ViewerID, stamp time.Duration) []byte {
		return media.Nonce([]byte(stamp.String() + string(rune(id))))
	}
	answers := map[plan.ViewerID]int{}
	for now := time.Duration(0); now < span; now += time.Millisecond {
		id := plan.ViewerID(now / time.Millisecond % tickets)
		_ = l.Receive(now, paths[id], &proto.Challenge{Stamp: now, Nonce: nonce(id, now)})
		origin.Supply(now)
		for _, send := range l.Advance(now).Sends {
			for _, message := range send.Messages {
				if m, is := message.(*proto.Attestation); is {
					to := send.Path.Conn.(plan.ViewerID)
					own := nonce(to, m.Challenge.Stamp)
					if answers[to]++; !bytes.Equal(own, m.Challenge.Nonce) || !media.Attested(relaytest.Checker{}, media.RootOf(own, m.Siblings...), m.List, m.Signed) {
						t.Fatalf("viewer %d was sent an answer that is not to its challenge", to)
					}
				}
			}
		}
	}
	if store.challenges > int(span/proto.ChallengeEvery) {
		t.Errorf("the origins were sent %d challenges", store.challenges)
	}
	for id := range plan.ViewerID(tickets) {
		if slots := int(span / plan.Slot); answers[id] < slots || answers[id] > slots+4 {
			t.Errorf("viewer %d had %d answers in %d slots", id, answers[id], slots)
		}
	}
}
