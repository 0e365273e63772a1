// Package paths keeps a phone's connections, and knows which are fit to use.
//
// There is a path (path.go) for each link that the phone uses. It is dialled (dial.go) at the edge that sends on that link (edges.go), unless only
// another has the camera (scout.go). A phone that reaches more links than it can use tries the others when it needs to (spares.go). Of what is being
// watched, the package knows only the name.
package paths

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/phone/clock"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// Config is as in the phone's Config.
type Config struct {
	Seed      uint32
	BlindDial bool
	Edges     []plan.EdgeID
}

// Fetcher is told when what a path was asked for will not come.
type Fetcher interface {
	// Withdraw takes back what the path owes from a position on, and disown drops what it has brought of parts that are not yet checked.
	Withdraw(a *Path, from media.PartNumber)
	Disown(a *Path)
}

// Set is all of a phone's.
type Set struct {
	Config  Config
	fetcher Fetcher
	All     []*Path // those that the plan is told of, and then any others (spares.go)
	spares  spares
	watched media.ID // as it was tapped
	// lastGrant may be from a connection that has ended.
	lastGrant proto.Granted
	backoff   backoff
	// The caller carries these out, and empties them.
	Hangups, Dials []Route
}

// New has none.
func New(config Config, f Fetcher) *Set { return &Set{Config: config, fetcher: f} }

// Move replaces the links in reach.
func (ps *Set) Move(reach []Reach) {
	for _, left := range ps.replace(ps.spares.sort(reach, ps)) {
		ps.leave(left)
	}
}

// Tap forgets what the links have said of the last viewing, if there was one.
func (ps *Set) Tap(now time.Duration, name media.ID, wasWatching bool) {
	ps.watched = name
	for _, a := range ps.All {
		a.forgetViewing()
		a.searchAt, a.edgesAsked = 0, 0
		a.Outdated, a.CheckAt, a.hadAt, a.blankSince, a.greeted = true, 0, now, 0, false
		if !wasWatching { // links say nothing to a phone that is not watching
			a.Heard = now
		}
	}
}

// Accepted follows TCP's handshake.
func (ps *Set) Accepted(r Route) {
	if _, l := ps.find(r); l != nil && l.stage == connecting {
		l.stage = handshaking
	}
}

// Greet says that a greeting leaves. It returns the path, unless the route is a standby or has been left.
func (ps *Set) Greet(now time.Duration, r Route) *Path {
	a, l := ps.find(r)
	if l != nil {
		l.Heard = now
	}
	if l == nil || l == a.standby {
		return nil
	}
	return a
}

// Lost follows the failure of a dial or of a connection.
func (ps *Set) Lost(now time.Duration, r Route, rejected bool) {
	a, l := ps.find(r)
	if l == nil || l.stage == idle {
		return
	}
	pause := redialPause
	if rejected {
		pause = rejectedPause
	} else if l == a.standby && a.Grade != Down && a.MissedAt == 0 || l != a.standby && a.Shared && ps.covers(now, a) {
		pause = unhurried
	}
	reset := l != a.standby && !rejected && a.worthRedial(now)
	if l.lost(now, max(pause, ps.backoff.at(now))); reset {
		a.redials, a.resetAt, a.dialAt = true, now, clock.Never
	}
	if l != a.standby {
		ps.disconnected(a)
	}
}

// Hear notes what a message says of its path. It returns that, if the message is also for the rest of the phone.
func (ps *Set) Hear(now time.Duration, r Route, message proto.Message, viewing int) *Path {
	a, l := ps.find(r)
	if _, welcome := message.(*proto.Welcome); welcome && l != nil && l.awaitsEdge() {
		ps.backoff.note(now, &l.dialer)
	}
	switch {
	case l == nil:
	case l == a.standby:
		a.hearStandby(now, message)
	case a.hear(now, message, viewing):
		return a
	}
	return nil
}

// Dial gives up and begins what is due. The phone has woken so much later than it asked to.
func (ps *Set) Dial(c *clock.Clock, watching bool, overslept time.Duration) {
	for _, a := range ps.All {
		a.Heard = min(c.Now, a.Heard+overslept) // what a link sent meanwhile may lie unread
		if ps.giveUp(c, &a.leg, watching && a.stage == connected && c.Reached(a.hangUpAt()+2*ps.backoff.at(c.Now))) {
			ps.hangUp(a)
		}
		if a.dial(c, a.standby) {
			ps.Dials = append(ps.Dials, a.Route())
		}
	}
}

// Bench follows a late part.
func (ps *Set) Bench(c *clock.Clock, a *Path) {
	a.benchedUntil = c.Now + plan.Slot
	ps.Regrade(c, true)
}

// leave ends a path.
func (ps *Set) leave(a *Path) {
	ps.hangUp(a)
	ps.dropStandby(a)
}

func (ps *Set) hangUp(a *Path) {
	ps.Hangups = append(ps.Hangups, a.Route())
	ps.disconnected(a)
}

// disconnected regrades the path at once, since more inputs may come before the next Regrade. A path that is not Down always has a ladder.
func (ps *Set) disconnected(a *Path) {
	a.connection, a.Grade = connection{}, Down
	ps.fetcher.Withdraw(a, 0)
}

// Best is the best grade of any path.
func (ps *Set) Best() Grade {
	best := Down
	for _, a := range ps.All {
		best = min(best, a.Grade)
	}
	return best
}

// Used is those that the plan is told of.
func (ps *Set) Used() []*Path { return ps.All[:min(len(ps.All), plan.MaxPaths)] }

// To is nil if there is no path to a link.
func (ps *Set) To(link plan.LinkID) *Path {
	if i := slices.IndexFunc(ps.All, func(a *Path) bool { return a.Link == link }); i >= 0 {
		return ps.All[i]
	}
	return nil
}

// replace keeps the paths that are still in reach, adds the new ones, and returns the others.
func (ps *Set) replace(reach []Reach) (left []*Path) {
	gone := func(a *Path) bool {
		return !slices.ContainsFunc(reach, func(r Reach) bool { return r.Link == a.Link && r.Shared == a.Shared })
	}
	left = slices.DeleteFunc(slices.Clone(ps.All), func(a *Path) bool { return !gone(a) })
	ps.All = slices.DeleteFunc(ps.All, gone)
	for _, r := range reach {
		a := ps.To(r.Link)
		if a == nil {
			a = ps.add(r)
		}
		if a.Reach != r {
			a.Reach, a.Status.PathKbps, a.Outdated = r, 0, true
		}
	}
	return left
}

func (ps *Set) add(r Reach) *Path {
	config, a := ps.Config, &Path{Reach: r, leg: leg{Crosses: r.Link}, Grade: Down}
	if a.edge, a.blind, a.seed = plan.EdgeID(r.Link), config.BlindDial, config.Seed+uint32(r.Link); r.Shared {
		a.edge = config.Edges[int(r.Link)%len(config.Edges)]
	}
	for slices.ContainsFunc(ps.All, func(other *Path) bool { return other.Slot == a.Slot }) {
		a.Slot++
	}
	ps.All = append(ps.All, a)
	return a
}

// Age follows each segment that has played.
func (ps *Set) Age() {
	for _, a := range ps.All {
		a.lately /= 2
	}
}

// Outdate has every link sent a new subscription.
func (ps *Set) Outdate() {
	for _, a := range ps.All {
		a.Outdated = true
	}
}

// Regrade judges every path. Silence counts only while the phone is watching.
func (ps *Set) Regrade(c *clock.Clock, watching bool) {
	for _, a := range ps.All {
		if a.probe != nil && c.Reached(a.probeAt) {
			a.probeAt, a.Outdated = clock.Never, true
		}
		failed := a.stage != connected || a.OnTrial() || a.probe != nil || ps.outrun(a) || ps.isTwin(a) || watching && c.Reached(a.silentAt())
		a.idles, a.Rests = !failed && a.Status.Lacks, !failed && !a.Status.Lacks && a.Status.Resting
		switch {
		case failed || a.idles || a.Rests:
			a.Grade = Down
		case !c.Reached(a.benchedUntil) || a.MissedAt != 0 || !a.Status.Planned || a.Status.Draining || a.Status.Jammed():
			a.Grade = Benched
		default:
			a.Grade = Good
		}
	}
}

// Resting tells whether no path can be used, and some link has said that this is for want of a place.
func (ps *Set) Resting() bool {
	return ps.Best() == Down && slices.ContainsFunc(ps.All, func(a *Path) bool { return a.Rests })
}

// Describe is for the controller. A path that was merely late stays up, since its own link sees to that. So does one
// whose link lacks the take, unless another could bring it: nothing is wrong with the network.
func (ps *Set) Describe() []plan.Path {
	described := make([]plan.Path, 0, len(ps.Used()))
	for _, a := range ps.Used() {
		state := plan.Up
		switch {
		case ps.isTwin(a):
			continue
		case a.probe != nil:
			state = plan.Corrupt
		case a.Grade == Down && !a.Rests && !(a.idles && ps.Best() == Down):
			state = plan.Down
		case a.placement != nil && a.placement.Edge != a.edge:
			state = plan.Elsewhere
		}
		described = append(described, plan.Path{Link: a.Crosses, SignalKbps: a.Signal(), State: state})
	}
	return described
}
