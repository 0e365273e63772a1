package paths

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/phone/clock"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// A phone uses plan.MaxPaths paths at most, and may reach more links. The one path that can carry its picture may be to any of them, and with
// no signal only a trial shows which. So while its paths cannot carry the top rung, it dials a spare that promises twice as much as the weakest.
//
// That path is a candidate: it is dealt nothing, and no report names it. It takes the weakest's place only once its link has answered, so
// a dead link costs the fan nothing, and no spare need ever be written off. A spare that has fallen short of its promise, or that would be the
// second on trial, must also bring some of the lowest rung, and intact. Not all must, since a full link has little for a fan with no share of it.

const (
	// MostSlots has room for the candidate.
	MostSlots = plan.MaxPaths + 1
	// answerTime is how long a candidate has to answer, and the first paths have to connect.
	answerTime = plan.SegmentTime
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
	// It has brought so many bytes of video. A candidate is asked for the lowest rung, again with each status, until they come to toBring.
	brought, toBring int
}

func (t *trial) proven() bool { return t.brought >= provenBytes }

// shown tells whether the path's rate is more than a first guess.
func (a *Path) shown() bool {
	return a.proven() || a.Kbps() != (plan.Path{SignalKbps: a.SignalKbps}).Ceiling()
}

// onTrial tells whether the path was a spare, and nothing is known of its rate yet.
func (a *Path) onTrial() bool { return a.assumed > 0 && a.SignalKbps == 0 && !a.shown() }

// signal is what the plan is told.
func (a *Path) signal() plan.Kbps {
	if a.proven() {
		return a.SignalKbps
	}
	return cmp.Or(a.SignalKbps, a.assumed)
}

// carries is what the fan would lose with the path.
func (a *Path) carries() plan.Kbps {
	if a.Grade == Down && !a.Rests {
		return 0
	}
	return max(a.high, a.Kbps())
}

// offers is what a candidate would carry, by its link's word.
func (a *Path) offers() plan.Kbps {
	if a.Status.Feed.Take == 0 || a.Status.Lacks || a.Status.Resting || a.probe != nil || a.brought < a.toBring {
		return 0
	}
	return a.Kbps()
}

// spare is a link in reach to which the phone holds no path.
type spare struct {
	Reach
	// Until healsAt it promises what its path last carried. From then on it promises the most that this has shown, or else the first guess.
	last, once plan.Kbps
	healsAt    time.Duration // 0 if it has never been dialled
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

// TrySpare sees to the candidate. If there is none it may dial one, for a phone that wants some bitrate.
func (ps *Set) TrySpare(c *clock.Clock, wanted plan.Kbps) {
	if a := ps.candidate(); a != nil {
		if loser := ps.spares.settle(c, ps, a); loser != nil {
			ps.leave(loser)
		}
	} else if wanted > 0 {
		ps.spares.begin(c.Now, ps, wanted)
	}
}

// sort returns the links to hold, which are those that are held and then the first, and keeps the others.
func (s *spares) sort(now time.Duration, reach []Reach, ps *Set) (hold []Reach) {
	free, before := plan.MaxPaths, s.all
	for _, r := range reach {
		if ps.To(r.Link) != nil {
			free--
		}
	}
	s.all, s.tryAt = nil, now+answerTime
	for _, r := range reach {
		switch known := slices.IndexFunc(before, func(old spare) bool { return old.Reach == r }); {
		case ps.To(r.Link) != nil:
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

// begin dials the best spare, if that is worth it.
func (s *spares) begin(now time.Duration, ps *Set, wanted plan.Kbps) {
	if len(s.all) == 0 || now < s.tryAt {
		return
	}
	var sum plan.Kbps
	for _, a := range ps.All {
		if a.shown() {
			a.once = max(a.once, a.Kbps())
		}
		if a.onTrial() {
			sum += min(a.carries(), a.assumed)
		} else {
			sum += a.carries()
		}
	}
	// The paths to an overloaded link only seem weak, and handshakes are dear.
	if sum >= wanted || slices.ContainsFunc(ps.All, func(a *Path) bool { return a.Status.Overloaded }) {
		return
	}
	least := ps.weakest().carries()
	best := slices.MaxFunc(s.all, func(a, b spare) int { return cmp.Compare(a.promise(now), b.promise(now)) })
	if best.promise(now) < max(1, 2*least) {
		return
	}
	s.all, s.tryAt = slices.DeleteFunc(s.all, func(other spare) bool { return other == best }), now+answerTime
	a := ps.add(best.Reach)
	a.trial = trial{once: best.once, assumed: 2 * least}
	if ladder := ps.Ladder(); ladder != nil {
		a.assumed = max(a.assumed, ladder[0]*9/8)
	}
	fellShort := best.healsAt != 0 && best.promise(now) > 2*best.last
	if least > 0 && (fellShort || slices.ContainsFunc(ps.Used(), (*Path).onTrial)) {
		a.probe, a.probeAt = &media.Joiner{}, clock.Never
		// Half of provenBytes may pass even a slow path at once, and half of its time may go to the handshake.
		a.toBring = min(provenBytes/2+(2*least).Bytes(answerTime/2), 2*provenBytes)
	}
}

// settle makes a spare of the weakest path if the candidate offers more, or of the candidate once its time is up. It returns that path, or nil.
func (s *spares) settle(c *clock.Clock, ps *Set, candidate *Path) *Path {
	if weakest := ps.weakest(); candidate.offers() > weakest.carries() {
		candidate.Outdated, s.tryAt = true, c.Now
		return s.giveUp(c.Now, ps, weakest)
	}
	due := s.tryAt
	if candidate.far() { // its first dials were in vain, and its handshakes take three round trips
		due += answerTime
	}
	if c.Reached(due) {
		return s.giveUp(c.Now, ps, candidate)
	}
	return nil
}

// giveUp makes a spare of a path, and returns that.
func (s *spares) giveUp(now time.Duration, ps *Set, a *Path) *Path {
	ps.All = slices.DeleteFunc(ps.All, func(other *Path) bool { return other == a })
	s.all = append(s.all, spare{a.Reach, a.carries(), a.once, now + healTime})
	return a
}

// candidate is nil if there is none.
func (ps *Set) candidate() *Path {
	if len(ps.All) > plan.MaxPaths {
		return ps.All[plan.MaxPaths]
	}
	return nil
}

func (ps *Set) weakest() *Path {
	return slices.MinFunc(ps.Used(), func(a, b *Path) int { return cmp.Compare(a.carries(), b.carries()) })
}
