package link

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/link/schedule"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// A phone doubts a camera's take that one of its links does not list, and then asks the origins (media.Attest). So a link keeps its
// phones told of its cameras, and passes their challenges on. However many they send, the origins get one in each proto.ChallengeEvery.

// A phone sends at most one challenge a slot, and one more for each tap. Beyond that only its newest counts, and waits its turn.
const challengeBurst = 4

// challenges are those that wait for the next batch, and the batches that origins may yet answer, the oldest first.
type challenges struct {
	waiting []*Path
	batches []challengeBatch
	nextAt  time.Duration
}

type challenge struct {
	proto.Challenge
	from *Path // nil once it has left for another link
}

type challengeBatch struct {
	all  []challenge
	tree media.NonceTree
	// sentAt comes back as the answer's Stamp. The root is no name for it, since a thief can make another batch of the same nonce.
	sentAt time.Duration
}

func (cs *challenges) add(from *Path, m *proto.Challenge) {
	if from.challenge == nil {
		cs.waiting = append(cs.waiting, from)
	}
	from.challenge = &proto.Challenge{Stamp: m.Stamp, Nonce: bytes.Clone(m.Nonce)}
}

// release takes back a path's challenges, and leaves it the newest. adopt has another link pass that on.
func (cs *challenges) release(p *Path) {
	cs.waiting = slices.DeleteFunc(cs.waiting, func(other *Path) bool { return other == p })
	for _, b := range slices.Backward(cs.batches) {
		if i := slices.IndexFunc(b.all, func(c challenge) bool { return c.from == p }); i >= 0 {
			p.challenge, b.all[i].from = cmp.Or(p.challenge, new(b.all[i].Challenge)), nil
		}
	}
}

func (cs *challenges) adopt(p *Path) {
	if p.challenge != nil {
		cs.waiting = append(cs.waiting, p)
	}
}

// send makes a batch of the challenges whose turn it is, if there are any. It names the replays that their phones watch, if those have expired here.
func (cs *challenges) send(now time.Duration, l *Link) {
	var all []challenge
	var nonces [][]byte
	var replays []media.ID
	for _, p := range cs.waiting {
		if p.closed || p.challenges.TokensAt(schedule.Date(now)) < 1 {
			continue
		}
		if s := media.ReadStatement(l.Store.Statement(p.sched.Subscription.ID())); s != nil && s.Removal == media.Expired && !slices.Contains(replays, s.ID) {
			if len(replays) == proto.MaxInquired {
				continue
			}
			replays = append(replays, s.ID)
		}
		p.challenges.AllowN(schedule.Date(now), 1)
		all, nonces, p.challenge = append(all, challenge{*p.challenge, p}), append(nonces, p.challenge.Nonce), nil
	}
	cs.waiting = slices.DeleteFunc(cs.waiting, func(p *Path) bool { return p.closed || p.challenge == nil })
	if all != nil {
		batch := challengeBatch{all, media.NewNonceTree(nonces), now.Truncate(time.Millisecond)}
		cs.batches, cs.nextAt = append(cs.batches, batch), now+proto.ChallengeEvery
		l.Store.Challenge(now, l.ID, proto.Inquiry{Challenge: proto.Challenge{Stamp: batch.sentAt, Nonce: batch.tree.Root()}, Replays: replays})
	}
}

// advance sends a batch if one is due, and gives each origin's answer to the phones. An answer later than media.OffAir is of no use to them.
func (cs *challenges) advance(now time.Duration, l *Link) {
	if now >= cs.nextAt {
		cs.send(now, l)
	}
	if len(cs.batches) == 0 {
		return
	}
	for _, answer := range l.Store.Attestations(l.ID) {
		if i := slices.IndexFunc(cs.batches, func(b challengeBatch) bool { return b.sentAt == answer.Challenge.Stamp }); i >= 0 {
			cs.batches[i].answer(now, answer)
		}
	}
	cs.batches = slices.DeleteFunc(cs.batches, func(b challengeBatch) bool { return now > b.sentAt+media.OffAir })
}

func (b *challengeBatch) answer(now time.Duration, m *proto.Attestation) {
	for place, c := range b.all {
		if p := c.from; p != nil && !p.closed {
			siblings := append(b.tree.Siblings(place), m.Siblings...)
			p.say(now, &proto.Attestation{Challenge: c.Challenge, Siblings: siblings, List: m.List, Signed: m.Signed})
		}
	}
}
