package catalog

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

func TestThousandsOfEdgesGetFairSharesOfBoundedRounds(t *testing.T) {
	const edges = 2500
	var q Challenges[int]
	answers := make([]int, edges)
	for at := time.Duration(0); at < 3*time.Second; at += RoundPause {
		for edge := 0; edge < edges && at%proto.ChallengeEvery == 0; edge++ {
			q.Add(Challenge[int]{Challenge: proto.Challenge{Stamp: at}, From: edge})
		}
		round, _ := q.NextRound()
		if len(round) != RoundChallenges || len(q.waiting[0]) > ChallengeBurst {
			t.Fatalf("at %v a round has %d, and an edge has %d waiting", at, len(round), len(q.waiting[0]))
		}
		for _, c := range round {
			if answers[c.From]++; at-c.Stamp >= proto.ChallengeEvery {
				t.Fatalf("at %v a challenge of %v is answered", at, c.Stamp)
			}
		}
	}
	if least, most := slices.Min(answers), slices.Max(answers); most-least > 1 {
		t.Errorf("edges have from %d to %d answers", least, most)
	}
}

func TestARoundListsEveryExpiryThatItsChallengesAskAboutAndStaysShort(t *testing.T) {
	const edges = 3 * proto.MaxInquired
	var q Challenges[int]
	for edge := range edges { // each two ask about the same replay
		q.Add(Challenge[int]{From: edge, Expired: []media.Filming{media.ExpiredLine(media.ID{Feed: "goal", Take: media.Take(1 + edge/2)})}})
	}
	for _, want := range []int{2 * proto.MaxInquired, proto.MaxInquired, 0} {
		round, expired := q.NextRound()
		unlisted := slices.ContainsFunc(round, func(c Challenge[int]) bool { return !slices.Contains(expired, c.Expired[0]) })
		if len(round) != want || len(expired) != want/2 || unlisted {
			t.Errorf("a round of %d, want %d, lists %v", len(round), want, expired)
		}
	}
}
