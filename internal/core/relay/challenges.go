package relay

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// Each link gathers its phones' nonces under one root, and the relay gathers its links' roots under another. So an origin signs once
// in each proto.ChallengeEvery for an edge, however many links that has.

// challenges are the roots that wait for the next round, and the rounds that origins may yet answer, the oldest first.
type challenges struct {
	waiting []linkRoot
	rounds  []round
	nextAt  time.Duration
	answers map[plan.LinkID][]*proto.Attestation
}

type linkRoot struct {
	link plan.LinkID
	proto.Inquiry
}

type round struct {
	roots  []linkRoot
	tree   media.NonceTree
	sentAt time.Duration // comes back as the answer's Stamp
}

// Challenge asks every origin to attest a link's root, and whether some replays have expired.
func (r *Relay) Challenge(now time.Duration, link plan.LinkID, m proto.Inquiry) {
	r.challenges.waiting = append(r.challenges.waiting, linkRoot{link, m})
	r.askOrigins(now)
}

// askOrigins begins a round if one is due. A root whose replays do not fit waits for the next.
func (r *Relay) askOrigins(now time.Duration) {
	cs := &r.challenges
	if len(cs.waiting) == 0 || now < cs.nextAt {
		return
	}
	next, waiting := round{sentAt: now.Truncate(time.Millisecond)}, cs.waiting
	var nonces [][]byte
	var replays []media.ID
	cs.waiting = nil
	for _, root := range waiting {
		more := slices.DeleteFunc(slices.Clone(root.Replays), func(id media.ID) bool { return slices.Contains(replays, id) })
		if len(replays)+len(more) <= proto.MaxInquired {
			next.roots, nonces, replays = append(next.roots, root), append(nonces, root.Challenge.Nonce), append(replays, more...)
		} else if now < root.Challenge.Stamp+media.OffAir {
			cs.waiting = append(cs.waiting, root)
		}
	}
	next.tree, cs.nextAt = media.NewNonceTree(nonces), now+proto.ChallengeEvery
	cs.rounds = append(slices.DeleteFunc(cs.rounds, func(old round) bool { return now > old.sentAt+media.OffAir }), next)
	r.work.Challenges = append(r.work.Challenges, &proto.Inquiry{Challenge: proto.Challenge{Stamp: next.sentAt, Nonce: next.tree.Root()}, Replays: replays})
}

// Attested takes in an origin's answer. Only phones check it.
func (r *Relay) Attested(m *proto.Attestation) {
	cs := &r.challenges
	i := slices.IndexFunc(cs.rounds, func(asked round) bool { return asked.sentAt == m.Challenge.Stamp })
	if i < 0 {
		return
	}
	for place, root := range cs.rounds[i].roots {
		siblings := append(cs.rounds[i].tree.Siblings(place), m.Siblings...) // the origin gathers its edges' roots in turn
		answer := &proto.Attestation{Challenge: root.Challenge, Siblings: siblings, List: m.List, Signed: m.Signed}
		cs.answers[root.link] = append(cs.answers[root.link], answer)
	}
}

// Attestations returns those that have come for a link since its last call.
func (r *Relay) Attestations(link plan.LinkID) []*proto.Attestation {
	defer delete(r.challenges.answers, link)
	return r.challenges.answers[link]
}

// Cameras lists the take that each camera's name stands for, by name.
func (r *Relay) Cameras() (takes []proto.Camera) {
	for _, t := range r.Live() {
		if t.Stated != nil {
			takes = append(takes, proto.Camera{ID: t.ID(), Front: t.Stated.Front})
		}
	}
	return takes
}
