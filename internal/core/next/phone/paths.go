package phone

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/knob"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

var reachBenched = knob.On("reachBenched")

var downDrop = proto.Ceiling(knob.F("downDrop", 200))

// benchTime is how long a path that was late or wrong is used only for what the others cannot bring.
var benchTime = knob.D("benchTime", 2000)

// Reach says that the phone reaches a link. A SignalKbps of zero means that it cannot read the signal.
type Reach struct {
	Link       plan.LinkID
	SignalKbps plan.Kbps
}

// grade says how fit a path is. The lowest is the best.
type grade int

const (
	good    grade = iota
	second        // its link has no plan, or asks to be left
	benched       // it was late, or wrong a while ago
	down          // it is silent or not connected, its link lacks the take, or it has just been wrong
)

// path is the way to one link.
type path struct {
	Reach
	dialer
	connection
	slot  int // its place in arrays that are by path
	grade grade

	// It is benched until benchedUntil, and was last behind by lateBy. It last sent bytes that no origin signed at wrongAt.
	benchedUntil time.Duration
	probe        *probe
}

// connection is what a link has said over the present one, and so ends with it.
type connection struct {
	ladder plan.Ladder
	status proto.Status
	seen   int // the Number of the last piece
	// heard is when anything last came, and delivered when a piece that was wanted did.
	connectedAt, heard, delivered time.Duration
	// outdated says that the link's subscription is no longer what the phone wants.
	outdated bool
}

func (a *path) takeStatus(now time.Duration, m *proto.Status) {
	before := a.status
	a.status = *m
	a.status.Granted.Born, a.status.Feed.EndAt = min(m.Granted.Born, now), min(m.Feed.EndAt, now)
	if m.RoundTrip <= 0 || m.RoundTrip > proto.MostQuiet {
		a.status.RoundTrip = min(before.RoundTrip, proto.MostQuiet)
	}
}

func (a *path) late(now time.Duration) { a.benchedUntil = max(a.benchedUntil, now+benchTime) }

func (a *path) wrong(now time.Duration) {
	a.probe, a.outdated = &probe{askAt: now + proto.MostQuiet}, true
}

func (a *path) silentAt() time.Duration { return a.heard + proto.SilentAfter + 2*a.status.RoundTrip }

// kbps is the payload that the path carries while its link is sending on it.
func (a *path) kbps() plan.Kbps {
	return max(1, plan.Path{SignalKbps: a.SignalKbps, MeasuredKbps: a.status.PathKbps}.Ceiling())
}

// paths is all of a phone's.
type paths struct {
	all  []*path
	best grade // of any of them
}

func (ps *paths) to(link plan.LinkID) *path {
	for _, a := range ps.all {
		if a.Link == link {
			return a
		}
	}
	return nil
}

// replace keeps the paths that are still in reach, adds the new ones, and returns the others.
func (ps *paths) replace(reach []Reach, config Config) (left []*path) {
	reach = reach[:min(len(reach), plan.MaxPaths)]
	ps.all = slices.DeleteFunc(ps.all, func(a *path) bool {
		gone := !slices.ContainsFunc(reach, func(r Reach) bool { return r.Link == a.Link })
		if gone {
			left = append(left, a)
		}
		return gone
	})
	for _, r := range reach {
		a := ps.to(r.Link)
		if a == nil {
			a = &path{Reach: r, grade: down, dialer: dialer{blind: config.BlindDial, seed: config.Seed + uint32(r.Link)}}
			for slices.ContainsFunc(ps.all, func(other *path) bool { return other.slot == a.slot }) {
				a.slot++
			}
			ps.all = append(ps.all, a)
		}
		if a.Reach != r {
			a.Reach, a.status.PathKbps, a.outdated = r, 0, true
		}
	}
	return left
}

func (ps *paths) outdate() {
	for _, a := range ps.all {
		a.outdated = true
	}
}

// expectWord starts the count of silence, since links say nothing to a phone that is not watching.
func (ps *paths) expectWord(now time.Duration) {
	for _, a := range ps.all {
		a.heard = now
	}
}

// grade judges every path, and tells whether one has gone down.
func (ps *paths) grade(c *clock, watching bool) (fell bool) {
	ps.best = down
	for _, a := range ps.all {
		before := a.grade
		switch {
		case a.stage != connected || watching && c.reached(a.silentAt()) || a.status.Lacks || a.probe != nil:
			a.grade = down
		case !c.reached(a.benchedUntil):
			a.grade = benched
		case !a.status.Planned || a.status.Draining:
			a.grade = second
		default:
			a.grade = good
		}
		ps.best, fell = min(ps.best, a.grade), fell || a.stage != connected && before != down || a.probe != nil
	}
	return fell
}

// reach is what the paths carry together, but for those that are down and, if there are others, those that are benched.
func (ps *paths) reach() (kbps plan.Kbps) {
	for _, a := range ps.all {
		if a.grade <= max(ps.best, second) || reachBenched && a.grade == benched {
			kbps += a.kbps()
		}
	}
	return kbps
}

// planned tells whether any link can begin a segment above the lowest rung.
func (ps *paths) planned() bool {
	return slices.ContainsFunc(ps.all, func(a *path) bool { return a.grade != down && a.status.Planned })
}

// ladder is the longest that any link has told of.
func (ps *paths) ladder() (longest plan.Ladder) {
	for _, a := range ps.all {
		if len(a.ladder) > len(longest) {
			longest = a.ladder
		}
	}
	return longest
}

// granted is the youngest fresh grant, and zero if there is none. It goes by age and not by the plan's number, since epochs
// start again when a venue is founded again. The fan waits only if no link says otherwise.
func (ps *paths) granted(now time.Duration) (best proto.Granted) {
	for _, a := range ps.all {
		g := &a.status.Granted
		if g.Plan.Epoch == 0 || now >= g.Born+plan.GrantLife {
			continue
		}
		if best.Plan.Epoch == 0 || best.Grant.Waiting && !g.Grant.Waiting || g.Born > best.Born && g.Grant.Waiting == best.Grant.Waiting {
			best = *g
		}
	}
	return best
}

// ceiling is that of the links together, each by its share of a grant.
func (ps *paths) ceiling(g plan.Grant) proto.Ceiling {
	var sum, shares proto.Ceiling
	for _, a := range ps.all {
		share, ceiling := proto.Ceiling(g.On(a.Link)), min(a.status.Ceiling, proto.CeilingAt(g.Rung))
		if a.grade == down {
			ceiling = max(0, proto.CeilingAt(g.Rung)-downDrop)
		}
		sum, shares = sum+share*ceiling, shares+share
	}
	if shares == 0 {
		return proto.NoCeiling
	}
	return sum / shares
}

// believed is the status to go by for what a viewing's feed is now, or nil. It is that of the fittest path, and of equals the one
// with the newest pictures. Another take than the viewing's must be clearly newer, or two links could pull it to and fro.
func (ps *paths) believed(now time.Duration, viewing int, take media.Take) *proto.Status {
	var best *path
	var bestAt time.Duration
	for _, a := range ps.all {
		s, at := &a.status, a.status.Feed.EndAt
		if s.Viewing != viewing || s.Feed.Take == 0 && !s.Lacks {
			continue
		}
		if s.Feed.Take == take {
			at += proto.SilentAfter
		}
		if now < a.benchedUntil || now >= a.silentAt() || s.Feed.Take == 0 {
			at -= never
		}
		if best == nil || at > bestAt {
			best, bestAt = a, at
		}
	}
	if best == nil {
		return nil
	}
	return &best.status
}

// lack tells whether every link says that a viewing's take is gone. Once it is hopeless, links that say nothing do not count.
func (ps *paths) lack(viewing int, hopeless bool) bool {
	said := false
	for _, a := range ps.all {
		s := &a.status
		gone := s.Viewing == viewing && s.Lacks && s.Feed.Take == 0 && !s.Draining
		if !gone && (a.grade != down || !hopeless) {
			return false
		}
		said = said || gone
	}
	return said
}

// describe is for the controller. A path that was merely late stays up, since its link sees to that.
func (ps *paths) describe(now time.Duration) []plan.Path {
	described := make([]plan.Path, len(ps.all))
	for i, a := range ps.all {
		described[i] = plan.Path{Link: a.Link, SignalKbps: a.SignalKbps}
		if a.probe != nil {
			described[i].State = plan.Corrupt
		} else if a.grade == down {
			described[i].State = plan.Down
		}
	}
	return described
}
