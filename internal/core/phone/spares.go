package phone

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// A phone holds plan.MaxPaths paths at most, and may reach more links. The one path that can carry its picture may be to any of them, and with
// no signal only a trial shows which. So while its paths cannot carry the top rung, it gives up the weakest for a spare that promises twice as much.

// spare is a link in reach to which the phone holds no path.
type spare struct {
	Reach
	kbps plan.Kbps // what its path carried when it was given up, or else the first guess
}

type spares struct {
	all   []spare
	tryAt time.Duration
}

// sort returns the links to hold, which are those that are held and then the first, and keeps the others. A new path has a segment's time to show its rate.
func (s *spares) sort(now time.Duration, reach []Reach, ps *paths) (hold []Reach) {
	free, before := plan.MaxPaths, s.all
	for _, r := range reach {
		if ps.to(r.Link) != nil {
			free--
		}
	}
	s.all, s.tryAt = nil, now+plan.SegmentTime
	for _, r := range reach {
		switch known := slices.IndexFunc(before, func(old spare) bool { return old.Reach == r }); {
		case ps.to(r.Link) != nil:
			hold = append(hold, r)
		case free > 0:
			hold, free = append(hold, r), free-1
		case known >= 0:
			s.all = append(s.all, before[known])
		default:
			s.all = append(s.all, spare{r, plan.Path{SignalKbps: r.SignalKbps}.Ceiling()})
		}
	}
	return hold
}

// swap returns the links to hold from now on, or nil for no change. wanted is what the top rung takes.
func (s *spares) swap(now time.Duration, ps *paths, wanted plan.Kbps) (hold []Reach) {
	if len(s.all) == 0 || now < s.tryAt || ps.peak() >= wanted {
		return nil
	}
	if slices.ContainsFunc(ps.all, func(a *path) bool { return a.status.Overloaded }) { // its paths only seem weak, and handshakes are dear
		return nil
	}
	carries := func(a *path) plan.Kbps {
		if a.grade == down && !a.rests {
			return 0
		}
		return max(a.high, a.kbps())
	}
	weakest := slices.MinFunc(ps.all, func(a, b *path) int { return cmp.Compare(carries(a), carries(b)) })
	best := slices.MaxFunc(s.all, func(a, b spare) int { return cmp.Compare(a.kbps, b.kbps) })
	if best.kbps < 2*carries(weakest) {
		return nil
	}
	s.all = append(slices.DeleteFunc(s.all, func(other spare) bool { return other == best }), spare{weakest.Reach, carries(weakest)})
	s.tryAt = now + plan.SegmentTime
	for _, a := range ps.all {
		if a != weakest {
			hold = append(hold, a.Reach)
		}
	}
	return append(hold, best.Reach)
}
