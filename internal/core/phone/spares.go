package phone

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// A phone holds plan.MaxPaths paths at most, and may reach more links. The one path that can carry its picture may be to any of them, and with
// no signal only a trial shows which. So while its paths cannot carry the top rung, it gives up the weakest for a spare that promises twice as much.

const (
	// healTime is how long a path that was given up is taken to be as it then was.
	healTime = 2 * plan.SegmentTime
	// A path that has brought provenBytes has been measured, if it is weak.
	provenBytes = 32 << 10
)

// trial is what a path keeps for the choice of spares.
type trial struct {
	once plan.Kbps // the most that it has been shown to carry
	// assumed is the signal that the plan is told of a spare that has none, until it is proven. By the usual first guess each trial would
	// raise the rung, and stall the fan.
	assumed plan.Kbps
	brought int
}

func (t *trial) bring(bytes int) {
	if t.brought = min(t.brought+bytes, provenBytes); t.brought == provenBytes {
		t.assumed = 0
	}
}

// spare is a link in reach to which the phone holds no path.
type spare struct {
	Reach
	// Until healsAt it promises what its path last carried. From then on it promises the most that this has shown, or else the first guess.
	last, once plan.Kbps
	healsAt    time.Duration
}

func (s spare) promise(now time.Duration) plan.Kbps {
	if now < s.healsAt {
		return s.last
	}
	return plan.Path{SignalKbps: s.SignalKbps, MeasuredKbps: s.once}.Ceiling()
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
			s.all = append(s.all, spare{Reach: r})
		}
	}
	return hold
}

// swap returns the links to hold from now on, or nil for no change, and the trial of the last. wanted and lowest are the top rung and the lowest.
func (s *spares) swap(now time.Duration, ps *paths, wanted, lowest plan.Kbps) (hold []Reach, t trial) {
	if len(s.all) == 0 || now < s.tryAt {
		return nil, t
	}
	for _, a := range ps.all {
		if a.brought == provenBytes || a.kbps() != (plan.Path{SignalKbps: a.SignalKbps}).Ceiling() {
			a.once = max(a.once, a.kbps())
		}
	}
	// The paths to an overloaded link only seem weak, and handshakes are dear.
	if ps.peak() >= wanted || slices.ContainsFunc(ps.all, func(a *path) bool { return a.status.Overloaded }) {
		return nil, t
	}
	carries := func(a *path) plan.Kbps {
		if a.grade == down && !a.rests {
			return 0
		}
		return max(a.high, a.kbps())
	}
	weakest := slices.MinFunc(ps.all, func(a, b *path) int { return cmp.Compare(carries(a), carries(b)) })
	best := slices.MaxFunc(s.all, func(a, b spare) int { return cmp.Compare(a.promise(now), b.promise(now)) })
	if best.promise(now) < max(1, 2*carries(weakest)) {
		return nil, t
	}
	// A spare has had its trial, even if it crawls too much to tell of it. One of the first paths may only have lost its link, and so gets one.
	if weakest.assumed > 0 && (weakest.stage == connected || weakest.brought > 0) {
		weakest.once = max(weakest.once, 1)
	}
	s.all = append(slices.DeleteFunc(s.all, func(other spare) bool { return other == best }), spare{weakest.Reach, carries(weakest), weakest.once, now + healTime})
	s.tryAt = now + plan.SegmentTime
	for _, a := range ps.all {
		if a != weakest {
			hold = append(hold, a.Reach)
		}
	}
	return append(hold, best.Reach), trial{once: best.once, assumed: max(lowest*9/8, 2*carries(weakest))}
}
