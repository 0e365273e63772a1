package origin

import (
	"bytes"
	"context"
	"sync"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/catalog"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/net/relay"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
)

type challenge = catalog.Challenge[*relay.Conn]

// challengeQueue has a lock of its own, so that callers do not hold up video.
type challengeQueue struct {
	mu      sync.Mutex
	waiting catalog.Challenges[*relay.Conn]
	added   chan struct{}
}

func newChallengeQueue() *challengeQueue { return &challengeQueue{added: make(chan struct{}, 1)} }

// challenged queues a challenge, which may ask whether some replays have expired.
func (o *origin) challenged(from *relay.Conn, m proto.Challenge, replays []media.ID) {
	m.Nonce = bytes.Clone(m.Nonce)
	c, q := challenge{Challenge: m, From: from}, o.challenges
	if len(replays) > 0 {
		o.look(func(time.Time) { c.Expired = o.catalog.Expired(replays) })
	}
	if len(c.Expired) > 0 {
		q = o.inquiries
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	q.waiting.Add(c)
	select {
	case q.added <- struct{}{}:
	default:
	}
}

// attest answers a queue's challenges, round by round, until ctx ends.
func (o *origin) attest(ctx context.Context, q *challengeQueue) {
	for ctx.Err() == nil {
		q.mu.Lock()
		round, expired := q.waiting.NextRound()
		q.mu.Unlock()
		if len(round) > 0 {
			o.answerRound(round, expired)
			sleep.For(ctx, catalog.RoundPause)
			continue
		}
		select {
		case <-q.added:
		case <-ctx.Done():
		}
	}
}

// answerRound signs once, with no lock held. What it attests is read after every nonce has come.
func (o *origin) answerRound(round []challenge, expired []media.Filming) {
	var takes []media.Filming
	o.look(func(now time.Time) { takes = o.catalog.Filming(now) })
	nonces := make([][]byte, len(round))
	for place, c := range round {
		nonces[place] = c.Nonce
	}
	tree := media.NewNonceTree(nonces)
	list, signed := media.Attest(o.node.Keys.ManifestKey(), tree.Root(), append(takes, expired...))
	for place, c := range round {
		c.From.Send(&proto.Attestation{Challenge: c.Challenge, Siblings: tree.Siblings(place), List: list, Signed: signed})
	}
}
