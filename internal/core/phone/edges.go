package phone

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// A shared link can be reached at any of the venue's edges, and the plan names the one that is to send on it. So a path follows that
// sender, and leaves it for the backup if it fails. Every move is made in the same way: the path opens a second connection, its
// standby, and changes over once that has been welcomed. Until then it keeps what it has, so no word of an edge can cost it a
// connection that works. A standby subscribes to nothing, and is told only of changes of the sender.
//
// Silence alone shows a failed edge only after proto.SilentAfter, which is too long for a fan who has just tapped. So a path also dials when
// a part is overdue, its edge is silent and no other path is good. It changes over if the silence outlasts TCP's repair of a lost packet.
// A path that is well keeps no standby (journal/standby-connection.md).

const (
	// answerWithin is how long a first dial has to itself.
	answerWithin = proto.MostQuiet
	// shunFor is how long a path stays away from an edge that has sent it wrong bytes. The plan moves the link sooner, if most phones agree.
	shunFor = 5 * plan.SegmentTime
	// unhurried is the mean delay of a dial that can wait. It outlasts the slot by which edges may hear of one plan apart.
	unhurried = 2 * plan.Slot
	// waryFor is how long a path keeps a standby after its edge has missed a part, and the least time between two changes for that alone.
	waryFor = 5 * plan.SegmentTime
)

// Route names one connection: the path, by its Reach's Link, and the edge that it leads to.
type Route struct {
	Link plan.LinkID
	Edge plan.EdgeID
}

// OwnRoute is the only one to a link that is not shared.
func OwnRoute(link plan.LinkID) Route { return Route{link, plan.EdgeID(link)} }

// leg is a path's connection to one edge, from its dial on.
type leg struct {
	edge plan.EdgeID
	// crosses is the link as plans name it, by the edge's last word. It changes when the phone roams.
	crosses plan.LinkID
	dialer
	connection
}

// steering is what a path keeps in order to choose its edge.
type steering struct {
	standby *leg
	// placement is the one that it goes by, or nil.
	placement *proto.Placement
	// wantedAt is since when a standby has been wanted, if one is, and turn counts its dials since the path's own edge last answered.
	wantedAt    time.Duration
	wanted      bool
	turn        int
	wasStranded bool

	// After a missed part it keeps a standby until waryUntil. hastyAt is the earliest that it next changes over for no more than that.
	waryUntil, hastyAt time.Duration

	shunned      plan.EdgeID
	shunnedUntil time.Duration
}

func (a *path) route() Route { return Route{a.Link, a.edge} }

// legTo is nil if the path has no connection to an edge.
func (a *path) legTo(edge plan.EdgeID) *leg {
	switch {
	case a.edge == edge:
		return &a.leg
	case a.standby != nil && a.standby.edge == edge:
		return a.standby
	}
	return nil
}

// find gives no leg for a route that the phone has left.
func (ps *paths) find(r Route) (*path, *leg) {
	if a := ps.to(r.Link); a != nil {
		return a, a.legTo(r.Edge)
	}
	return nil, nil
}

// welcome takes in a leg's first message. An edge knows a shared link by the phone's address, so its word on which one counts.
func (a *path) welcome(now time.Duration, l *leg, m *proto.Welcome) {
	if (a.Shared || m.Link == a.Link) && len(m.Ladder) > 0 && l.stage != idle && l.stage != connected {
		l.stage, l.failed, l.ladder, l.status.RoundTrip, l.crosses = connected, false, m.Ladder, now-l.heard, m.Link
	}
}

// hearPlacement follows a leg's status. For a moment after a roam, two edges may each name the other. So the path goes by its own edge's
// word, unless that is of a clearly older plan.
func (a *path) hearPlacement(l *leg) {
	told := l.status.Placement
	if told == nil || !a.Shared {
		return
	}
	l.crosses = told.Link
	if a.placement == nil || told.Born > a.placement.Born+unhurried || l != a.standby && told.Born >= a.placement.Born-unhurried {
		a.placement = told
	}
}

// hearStandby keeps what the path will need if it changes over.
func (a *path) hearStandby(now time.Duration, message proto.Message) {
	switch s := a.standby; m := message.(type) {
	case *proto.Welcome:
		a.welcome(now, s, m)
	case *proto.Cameras:
		s.cameras = m
	case *proto.Latest:
		s.latest = slices.Clone(m.Statement)
	case *proto.Status:
		s.hearStatus(now, m)
		a.hearPlacement(s)
	}
}

// steer sees to the standby of a path to a shared link. The paths must have been graded, and are again if it changes over.
func (p *Phone) steer(c *clock, a *path, watching bool) {
	failing, missed := a.failing(c, watching), a.missedAt != 0 && p.paths.best != good
	if missed {
		a.waryUntil = a.missedAt + waryFor
	}
	ready := a.standby != nil && a.standby.stage == connected
	better := ready && !a.standby.stranded() && (a.belongsAt(c.now, a.standby.edge) && a.standby.sends() || a.stranded() && a.standby.statusAt != 0)
	if ready && (failing || better || missed && c.reached(max(a.hastyAt, a.missedAt+proto.RepairTime))) {
		p.changeOver(c.now, a)
		p.paths.grade(c, watching)
		failing = false
	}
	if !failing && !a.missesPlans() {
		a.turn = 0
	}
	if a.stranded() && !a.wasStranded && a.standby != nil && a.standby.stage == idle { // it may have given up looking for plans
		a.standby, a.turn = nil, 0
	}
	a.wasStranded = a.stranded()
	delay, wanted := p.standbyDelay(c, a, failing)
	if wanted && !a.wanted {
		a.wantedAt = c.now
	}
	if a.wanted = wanted; wanted || a.standby != nil {
		p.dialStandby(c, a, failing || missed && a.missedAt != 0, delay)
	}
}

// dialStandby keeps to the best other edge, or tries each in turn if the path's own is failing, or if no edge has told it of a fresh plan.
func (p *Phone) dialStandby(c *clock, a *path, failing bool, delay time.Duration) {
	others := a.otherEdges(c.now, p.config.Edges)
	wanted := a.wanted && len(others) > 0
	seeks := a.missesPlans() && (a.placement == nil || c.now >= a.placement.Born+plan.GrantLife)
	if s := a.standby; s != nil && (!wanted || !failing && !seeks && s.edge != others[0]) {
		p.work.Hangups, a.standby = append(p.work.Hangups, Route{a.Link, s.edge}), nil
	}
	if wanted && a.standby == nil && c.reached(a.wantedAt+a.spread(delay)) {
		a.standby = &leg{edge: others[0], dialer: dialer{blind: a.blind, seed: a.seed + 1, misses: a.misses}}
	}
	s := a.standby
	if s == nil {
		return
	}
	if seeks && !failing && s.statusAt != 0 && s.missesPlans() {
		pause := redialPause
		if a.turn >= len(others) { // most likely there are no controllers, and every phone is looking
			pause = waryFor
		}
		s.lost(c.now, pause)
		p.work.Hangups = append(p.work.Hangups, Route{a.Link, s.edge})
	}
	if failing && s.stage == idle { // it may have been pausing for long, while the path was well
		s.dialAt = min(s.dialAt, c.now+s.spread(redialPause))
	}
	if s.giveUp(c, false) {
		p.work.Hangups = append(p.work.Hangups, Route{a.Link, s.edge})
	}
	if s.dial(c, &a.leg) {
		s.edge, s.connection, a.turn = others[a.turn%len(others)], connection{}, a.turn+1
		p.work.Dials = append(p.work.Dials, Route{a.Link, s.edge})
	}
}

// failing tells whether the path's edge does not answer, or answers wrongly.
func (a *path) failing(c *clock, watching bool) bool {
	if a.stage != connected {
		return a.failed || c.reached(a.dialAt+answerWithin)
	}
	return a.blamed || watching && c.reached(a.silentAt())
}

// miss follows a part that is overdue for no known reason. If nothing has come from its edge either, on any link, that edge may have failed.
func (ps *paths) miss(c *clock, late *path) {
	lives := func(a *path) bool { return a.edge == late.edge && c.now < a.heard+2*a.status.RoundTrip+grace }
	if !late.Shared || late.status.Overloaded || late.status.Granted.Grant.Waiting || slices.ContainsFunc(ps.all, lives) {
		return
	}
	for _, a := range ps.all {
		if a.edge == late.edge && a.stage == connected {
			a.missedAt = cmp.Or(a.missedAt, c.now)
		}
	}
	ps.grade(c, true)
	c.reached(c.now + time.Millisecond) // to steer
}

// belongsAt tells whether the plan has an edge send on the path's link, and the path is willing.
func (a *path) belongsAt(now time.Duration, edge plan.EdgeID) bool {
	return a.placement != nil && a.placement.Edge == edge && !a.shuns(now, edge)
}

// sends tells whether the leg's edge takes itself for the sender.
func (l *leg) sends() bool { return l.status.Placement != nil && l.status.Placement.Edge == l.edge }

func (a *path) shuns(now time.Duration, edge plan.EdgeID) bool {
	return edge == a.shunned && now < a.shunnedUntil
}

// standbyDelay tells whether the path wants a standby, and about how long it can wait for one. When an edge fails, a third of the hall
// may dial at once, so those who have other paths let the rest go first.
func (p *Phone) standbyDelay(c *clock, a *path, failing bool) (_ time.Duration, wanted bool) {
	astray := a.placement != nil && a.placement.Edge != a.edge && slices.Contains(p.config.Edges, a.placement.Edge) &&
		(a.placement.Edge != a.shunned || c.reached(a.shunnedUntil))
	switch {
	case (failing || astray) && p.paths.best == good:
		return redialPause, true
	case failing || astray || !c.reached(a.waryUntil):
		return 0, true
	case a.placement != nil && a.placement.Moving && a.placement.Edge == a.edge && slices.Contains(p.config.Edges, a.placement.Backup):
		return unhurried / 2, true
	}
	// If no path hears plans, one is enough to look for them.
	first := slices.IndexFunc(p.paths.all, func(other *path) bool { return other.stage == connected })
	return unhurried, a.missesPlans() && (a == p.paths.all[first] || a.stranded() || slices.ContainsFunc(p.paths.all, (*path).hearsPlans))
}

// missesPlans tells whether the leg's edge has lost the controllers. It then cannot say who has its link now.
func (l *leg) missesPlans() bool { return l.stage == connected && !l.hearsPlans() }

// stranded tells whether the leg's edge asks to be left, as when it gets no video, and no plan can name another.
func (l *leg) stranded() bool { return l.missesPlans() && l.status.Draining }

func (l *leg) hearsPlans() bool {
	return l.status.Placement != nil && l.statusAt < l.status.Placement.Born+plan.GrantLife
}

// otherEdges lists those that a standby could go to: first the sender, then the backup, and a shunned one last.
func (a *path) otherEdges(now time.Duration, all []plan.EdgeID) []plan.EdgeID {
	rank := func(edge plan.EdgeID) int {
		switch {
		case a.shuns(now, edge):
			return 3
		case a.belongsAt(now, edge):
			return 0
		case a.placement != nil && a.placement.Backup == edge:
			return 1
		}
		return 2
	}
	own := slices.Index(all, a.edge)
	others := slices.Concat(all[own+1:], all[:max(own, 0)])
	slices.SortStableFunc(others, func(x, y plan.EdgeID) int { return rank(x) - rank(y) })
	return others
}

// changeOver makes the standby the path's connection.
func (p *Phone) changeOver(now time.Duration, a *path) {
	if a.blamed {
		a.shunned, a.shunnedUntil, a.probe, a.blamed = a.edge, now+shunFor, nil, false
		p.wasted += p.viewing.disown(a) // or the new edge would be blamed for them
	}
	if a.missedAt != 0 {
		a.hastyAt = now + waryFor
	}
	a.waryUntil = 0
	p.hangUp(a)
	a.leg, a.standby, a.wanted, a.benchedUntil = *a.standby, nil, false, 0
	a.heard, a.hadAt, a.outdated = now, now, true
	a.forgetViewing()
	a.hearPlacement(&a.leg)
}

// isTwin tells whether an earlier path crosses the same link, as when a phone has two addresses on one radio. The two would carry no more
// than one. Only one edge's word on its own connections counts, so that no edge can take another's out of use.
func (ps *paths) isTwin(a *path) bool {
	return slices.ContainsFunc(ps.all[:slices.Index(ps.all, a)], func(first *path) bool {
		return first.edge == a.edge && first.crosses == a.crosses && (first.grade != down || first.rests)
	})
}

func (ps *paths) unknownEdge(known []plan.EdgeID) bool {
	return slices.ContainsFunc(ps.all, func(a *path) bool {
		return a.placement != nil && (!slices.Contains(known, a.placement.Edge) || !slices.Contains(known, a.placement.Backup))
	})
}
