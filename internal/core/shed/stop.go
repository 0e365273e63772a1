package shed

import (
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// An encoder that stops has little time, and origins copy from each other. So what no origin has goes first, and to only one.

// Unsent is the rungs of one seq that no origin has all of.
type Unsent struct {
	Seq   int
	Rungs media.Tracks
}

// UnsentBy lists what would be lost with one camera's queues.
func UnsentBy(all []*Queue) (list []Unsent) {
	for _, q := range all {
		for _, s := range q.seqs {
			var rungs media.Tracks
			for rung := range plan.Rung(plan.MaxRungs) {
				if has, _ := s.anywhere(rung, all); s.owes(rung) && !has {
					rungs |= 1 << rung
				}
			}
			if i := slices.IndexFunc(list, func(u Unsent) bool { return u.Seq == s.Seq }); i >= 0 {
				list[i].Rungs |= rungs
			} else if rungs != 0 {
				list = append(list, Unsent{s.Seq, rungs})
			}
		}
	}
	slices.SortFunc(list, func(a, b Unsent) int { return a.Seq - b.Seq })
	return list
}

// anywhere tells whether any origin has all that this queue has of a rung, and whether another has been sent more of it, or is being.
func (s *seq) anywhere(rung plan.Rung, all []*Queue) (has, ahead bool) {
	for _, q := range all {
		for _, other := range q.seqs {
			if other != s && other.ID == s.ID && other.Seq == s.Seq {
				has = has || other.sent[rung] >= s.filmed[rung]
				ahead = ahead || max(other.sent[rung], other.offered[rung]) > max(s.sent[rung], s.offered[rung])
			}
		}
	}
	return has, ahead
}

// nextUnsent is the lowest rung, and its oldest seq, that no origin has and no other is nearer to having.
func (q *Queue) nextUnsent() (*seq, plan.Rung) {
	for rung := range plan.Rung(plan.MaxRungs) {
		for _, s := range q.seqs {
			if !s.owes(rung) {
				continue
			}
			if has, ahead := s.anywhere(rung, q.all); !has && !ahead {
				return s, rung
			}
		}
	}
	return nil, 0
}
