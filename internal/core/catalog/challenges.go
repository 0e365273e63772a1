package catalog

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// Each edge may send a challenge in every proto.ChallengeEvery, and there may be thousands of edges. A signature and an answer for
// each would leave the origin no time for video. So challenges wait for a round, whose nonces go under one root with one signature.
//
//   - A round has at most RoundChallenges, and the next begins RoundPause later. That bounds the work, however many call.
//   - Callers take turns, a challenge each. So none waits for more than one turn of each other caller.
//   - A caller's newest challenge goes first, and its oldest are given up. Phones ask again, and have no use for a late answer.

const (
	// RoundChallenges adds at most eight siblings to an answer. With RoundPause it serves a thousand edges that ask all they may.
	RoundChallenges = 256
	// RoundPause adds a fifth to the time for which an edge may hold a challenge back.
	RoundPause = proto.ChallengeEvery / 5
	// ChallengeBurst is how many of an honest edge's challenges may come together, after a second's delay on the way.
	ChallengeBurst = int(time.Second / proto.ChallengeEvery)
)

// Challenge is one that waits for its round.
type Challenge[Caller comparable] struct {
	proto.Challenge
	From Caller
	// Expired is what Catalog.Expired gave for the replays that it asks about.
	Expired []media.Filming
}

// Challenges is a queue of them. The zero value is empty.
type Challenges[Caller comparable] struct {
	turns   []Caller                       // each that has any waiting, once
	waiting map[Caller][]Challenge[Caller] // the oldest first
}

// Add queues a challenge.
func (q *Challenges[Caller]) Add(c Challenge[Caller]) {
	if q.waiting == nil {
		q.waiting = map[Caller][]Challenge[Caller]{}
	}
	own := q.waiting[c.From]
	switch len(own) {
	case 0:
		q.turns = append(q.turns, c.From)
	case ChallengeBurst:
		own = slices.Delete(own, 0, 1)
	}
	q.waiting[c.From] = append(own, c)
}

// NextRound takes the challenges whose turn it is, and lists the expiries that they ask about. Every phone of the round is sent that
// list, so it is no longer than one caller's may be.
func (q *Challenges[Caller]) NextRound() (round []Challenge[Caller], expired []media.Filming) {
	for len(q.turns) > 0 && len(round) < RoundChallenges {
		own := q.waiting[q.turns[0]]
		c, rest := own[len(own)-1], own[:len(own)-1]
		more := slices.DeleteFunc(slices.Clone(c.Expired), func(line media.Filming) bool { return slices.Contains(expired, line) })
		if len(round) > 0 && len(expired)+len(more) > proto.MaxInquired {
			break
		}
		round, expired, q.turns = append(round, c), append(expired, more...), q.turns[1:]
		if len(rest) == 0 {
			delete(q.waiting, c.From)
		} else {
			q.waiting[c.From], q.turns = rest, append(q.turns, c.From)
		}
	}
	return round, expired
}
