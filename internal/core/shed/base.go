package shed

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// The base's calls are not the queue's to make. It hears how they go, and has a say in what they carry.

// Short tells whether rungs are being held back, or the base is slow enough for that. The origin is told, since it has work that can wait too.
func (q *Queue) Short() bool {
	return q.top < q.ladder.Top() || !q.room() || q.owes(0, max(0, len(q.seqs)-liveSeqs))
}

// Beside takes in the camera's queues for all origins, which may include this one.
func (q *Queue) Beside(now time.Time, all []*Queue) {
	q.all, q.elsewhere = all, 0
	for _, other := range all {
		if other != q && other.heard(now) {
			q.elsewhere = max(q.elsewhere, other.top)
		}
	}
}

// Top is the highest rung that is live.
func (q *Queue) Top() plan.Rung { return q.top }

// Answer is an origin's to a part of the base.
type Answer struct {
	Took time.Duration
	// Watched is the camera's tracks that it is being asked for, and Tired says that it is short of processor time.
	Watched media.Tracks
	Tired   bool
}

// Asked says that a call for the base is being made. Ended must follow, with the same time.
func (q *Queue) Asked(at time.Time) { q.asked = append(q.asked, at) }

// Ended says that it is over, with or without an answer.
func (q *Queue) Ended(at time.Time) {
	if i := slices.Index(q.asked, at); i >= 0 {
		q.asked = slices.Delete(q.asked, i, i+1)
	}
}

// Answered takes in an answer.
func (q *Queue) Answered(now time.Time, a Answer) {
	q.sample(now, a)
	q.review(now)
}

// Gathers tells whether the origin should be spared calls. A call costs its processor as much as a part of the lowest three rungs does.
// So it is better served by two parts at a time, and by the live rungs in the base's call (With).
func (q *Queue) Gathers(now time.Time) bool { return q.gathers && q.heard(now) }

// Prompt tells whether the origin takes every rung, part by part.
func (q *Queue) Prompt(now time.Time) bool {
	return q.top == q.ladder.Top() && !q.gathers && q.heard(now)
}

// With is the rungs that go in the base's call for some footage, which has the parts from first to end. Name them when it is posted.
// The call must then go from an earlier part if one of them is a call behind, or that rung would need calls of its own for good.
func (q *Queue) With(now time.Time, f Footage, first, end int) (rungs media.Tracks, from int) {
	if from = first; !q.gathers {
		return 0, first
	}
	s := q.seqOf(f)
	for rung := plan.Rung(1); rung <= q.ladder.Top(); rung++ {
		sent := s.sent[rung]
		follows := rung <= min(s.top, q.top, q.open(now)) && sent <= first && first-sent <= end-first
		if (follows || q.plays(s, rung) && sent < end) && len(f.Rungs[rung]) == end {
			rungs, from = rungs|1<<rung, min(from, sent)
		}
	}
	return rungs, from
}
