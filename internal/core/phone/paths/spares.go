package paths

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/phone/clock"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// A plan splits a viewer over plan.MaxPaths paths at most, and a phone may reach more links. The one path that can carry its picture may be to
// any of them, and with no signal only video shows which. So while its paths cannot carry the top rung, it connects to the others as well.
//
// No path is given up for another. All stay connected and are dealt to by what they carry, and the plan is told of the best. So a wrong guess
// at a spare costs the fan nothing. One with no signal is first on trial: it is asked for the lowest rung, and nothing depends on that.

const (
	// MostSlots is how many paths a phone holds. If it reaches even more links, they take turns at the slots of the weakest, and of any that are down.
	MostSlots = 2 * plan.MaxPaths
	// turnTime is the least time between two changes of the links that it holds. It covers a far link's handshakes and its trial.
	turnTime = 3 * plan.SegmentTime
	// A path on trial is asked for trialBytes at a time, which is about TCP's first window. More would overflow a weak one's queue, since its link
	// writes by the first guess. The better of trialRounds counts, in case its link stops in one.
	trialBytes, trialRounds = 14 << 10, 2
)

// trial times a spare that has no signal. The result then stands in for one, at the link and in the plan.
type trial struct {
	rounds  int // that are left
	brought int // in this one
	began   time.Duration
	timed   plan.Kbps
}

// OnTrial tells whether the path has yet to show its rate.
func (t *trial) OnTrial() bool { return t.rounds > 0 }

// Signal is the path's first guess, or zero if there is none.
func (a *Path) Signal() plan.Kbps {
	if a.OnTrial() {
		return a.SignalKbps
	}
	return cmp.Or(a.SignalKbps, a.timed)
}

// time follows a piece. Even the fastest path takes two round trips over a round: one to be asked, and one to open its window.
func (a *Path) time(now time.Duration, bytes int) {
	if a.brought, a.Outdated = a.brought+bytes, true; a.brought >= trialBytes {
		rate := plan.RateOf(a.brought, max(now-a.began-2*a.leastRoundTrip-Grace, time.Millisecond))
		a.Status.PathKbps, a.high = 0, 0
		a.trial = trial{rounds: a.rounds - 1, began: now, timed: min(max(a.timed, rate, 1), plan.Guess)}
	}
}

// askTrial makes a wish of the next round. Only the first segment has any. The last round is not topped up, or the path's first parts would wait behind it.
func (a *Path) askTrial(now time.Duration, w *proto.Wish, c media.Cadence, first bool) {
	w.Rung, w.Slices = 0, proto.PartSlices{}
	left := trialBytes
	if a.rounds == 1 {
		left -= a.brought
	}
	for index := probeIndex; first && a.ladder != nil && index < c.Parts() && left > 0; index++ {
		if w.Slices[index] = media.AllSlices; a.rounds == 1 {
			w.Slices[index] = media.AllSlices.Head(left/max(1, c.UsualBytes(a.ladder[0], index, 1)) + 1)
		}
		left -= c.UsualBytes(a.ladder[0], index, w.Slices[index])
		a.began = cmp.Or(a.began, now)
	}
}

// spares are the links in reach to which the phone holds no path, the longest waiting first.
type spares struct {
	all    []Reach
	turnAt time.Duration
}

// carries is what the fan would lose with the path.
func (a *Path) carries() plan.Kbps {
	if a.Grade == Down && !a.Rests {
		return 0
	}
	return max(a.high, a.Kbps())
}

func byCarries(a, b *Path) int { return cmp.Compare(a.carries(), b.carries()) }

// sort returns the links to hold, which are those that are held and then the first, and keeps the others.
func (s *spares) sort(reach []Reach, ps *Set) (hold []Reach) {
	free := plan.MaxPaths
	for _, r := range reach {
		if ps.To(r.Link) != nil {
			free--
		}
	}
	s.all = nil
	for _, r := range reach {
		switch {
		case ps.To(r.Link) != nil:
			hold = append(hold, r)
		case free > 0:
			hold, free = append(hold, r), free-1
		default:
			s.all = append(s.all, r)
		}
	}
	return hold
}

// TrySpares connects to the spares, or lets go of them, for a phone that wants some bitrate.
func (ps *Set) TrySpares(c *clock.Clock, wanted plan.Kbps) {
	s := &ps.spares
	if len(ps.All)+len(s.all) <= plan.MaxPaths {
		return
	}
	ps.promote()
	var sum plan.Kbps
	for _, a := range ps.Used() {
		sum += a.carries()
	}
	switch {
	case c.Now < s.turnAt:
	case sum >= wanted:
		for len(ps.All) > plan.MaxPaths {
			ps.release(ps.All[plan.MaxPaths])
		}
	case slices.ContainsFunc(ps.All, func(a *Path) bool { return a.Status.Overloaded }): // its path only seems weak, and handshakes are dear
	case len(s.all) > 0:
		if len(ps.All) == MostSlots {
			others := slices.SortedStableFunc(slices.Values(ps.All[plan.MaxPaths:]), byCarries)
			for i, a := range others[:min(len(others), len(s.all))] {
				if i == 0 || a.carries() == 0 {
					ps.release(a)
				}
			}
		}
		for s.turnAt = c.Now + turnTime; len(s.all) > 0 && len(ps.All) < MostSlots; s.all = s.all[1:] {
			if a := ps.add(s.all[0]); a.SignalKbps == 0 {
				a.rounds = trialRounds
			}
		}
	}
}

// promote tells the plan of a path that is clearly better than the weakest that it knows.
func (ps *Set) promote() {
	for i := plan.MaxPaths; i < len(ps.All); i++ {
		weakest := slices.Index(ps.All, slices.MinFunc(ps.Used(), byCarries))
		if ps.All[i].carries() > ps.All[weakest].carries()*5/4 {
			ps.All[i], ps.All[weakest] = ps.All[weakest], ps.All[i]
		}
	}
}

// release makes a spare of a path.
func (ps *Set) release(a *Path) {
	ps.All, ps.spares.all = slices.DeleteFunc(ps.All, func(other *Path) bool { return other == a }), append(ps.spares.all, a.Reach)
	ps.leave(a)
}
