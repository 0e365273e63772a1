package paths

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/phone/clock"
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
//
// A failed edge has a third of the hall's paths, and a handshake costs as much as 20 parts. Dials that make the other edges late bring more
// dials. So a path dials no sooner than its fan needs it to (journal/dial-storm.md).

const (
	// answerWithin is how long a first dial has to itself.
	answerWithin = proto.MostQuiet
	// dialRoundTrips is one each for TCP, TLS and the greeting, and one to spare.
	dialRoundTrips = 4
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

// leg is a path's connection to one edge, from its dial on.
type leg struct {
	edge plan.EdgeID
	// Crosses is the link as plans name it, by the edge's last word. It changes when the phone roams.
	Crosses plan.LinkID
	scouts  bool // see scout.go
	dialer
	connection
}

// steering is what a path keeps in order to choose its edge.
type steering struct {
	standby *leg
	// placement is the one that it goes by, or nil.
	placement *proto.Placement
	// wantedAt is since when a standby has been wanted, if one is, and turn counts its dials since the path's own edge last answered.
	wantedAt time.Duration
	wanted   bool
	turn     int
	// canWait is what the viewing had to spare when the path went down, and 0 once the fan has tapped.
	canWait time.Duration
	// resetAt is when its connection was last reset, or 0.
	resetAt time.Duration
	// searchAt is when its next scout is due, and 0 while it has no need of one.
	searchAt time.Duration
	// These are as of the last step.
	wasStranded, heardPlans bool

	// After a missed part it keeps a standby until waryUntil. hastyAt is the earliest that it next changes over for no more than that.
	waryUntil, hastyAt time.Duration
	// widensAt is the earliest that it next gives up its own edge in order to dial two others at once.
	widensAt time.Duration

	shunned      plan.EdgeID
	shunnedUntil time.Duration
}

// Route names its connection.
func (a *Path) Route() Route { return Route{a.Link, a.edge} }

// legTo is nil if the path has no connection to an edge.
func (a *Path) legTo(edge plan.EdgeID) *leg {
	switch {
	case a.edge == edge:
		return &a.leg
	case a.standby != nil && a.standby.edge == edge:
		return a.standby
	}
	return nil
}

// find gives no leg for a route that the phone has left.
func (ps *Set) find(r Route) (*Path, *leg) {
	if a := ps.To(r.Link); a != nil {
		return a, a.legTo(r.Edge)
	}
	return nil, nil
}

// welcome takes in a leg's first message. An edge knows a shared link by the phone's address, so its word on which one counts.
func (a *Path) welcome(now time.Duration, l *leg, m *proto.Welcome) {
	if (a.Shared || m.Link == a.Link) && len(m.Ladder) > 0 && l.stage != idle && l.stage != connected {
		l.welcomed()
		l.ladder, l.Status.RoundTrip, l.Crosses = m.Ladder, now-l.Heard, m.Link
	}
}

// hearPlacement follows a leg's status. For a moment after a roam, two edges may each name the other. So the path goes by its own edge's
// word, unless that is of a clearly older plan, or its edge no longer has any.
func (a *Path) hearPlacement(l *leg) {
	told := l.Status.Placement
	if told == nil || !a.Shared {
		return
	}
	l.Crosses = told.Link
	if a.placement == nil || told.Born > a.placement.Born+unhurried || (l != a.standby || a.missesPlans()) && told.Born >= a.placement.Born-unhurried {
		a.placement = told
	}
}

// hearStandby keeps what the path will need if it changes over.
func (a *Path) hearStandby(now time.Duration, message proto.Message) {
	switch s := a.standby; m := message.(type) {
	case *proto.Welcome:
		a.welcome(now, s, m)
	case *proto.Cameras:
		s.Cameras, s.camerasAt = m, now
	case *proto.Latest:
		s.Latest = slices.Clone(m.Statement)
	case *proto.Status:
		if s.hearStatus(now, m); s.scouts {
			s.keepStatements(m)
		}
		a.hearPlacement(s)
	}
}

// Steer grades the paths, and sees to the standbys of those to shared links. inHand tells for how long the viewing can play on.
func (ps *Set) Steer(c *clock.Clock, watching bool, inHand func(now time.Duration) time.Duration) {
	ps.Regrade(c, watching)
	for _, a := range ps.All {
		if a.Shared {
			a.reviewWait(c.Now, inHand)
			ps.steerOne(c, a, watching)
		}
	}
	if g := ps.Granted(c.Now); g.Plan.Epoch != 0 {
		ps.lastGrant = g
	}
}

// reviewWait lets a phone with video in hand dial after those whose fans are waiting.
func (a *Path) reviewWait(now time.Duration, inHand func(now time.Duration) time.Duration) {
	if !a.wanted && a.Grade == Down {
		a.canWait = min(max(inHand(now)-proto.SilentAfter, 0), unhurried*3/2)
	} else if a.canWait > 0 && (!a.wanted || inHand(now) == 0) {
		a.canWait = 0
	}
}

func (ps *Set) steerOne(c *clock.Clock, a *Path, watching bool) {
	failing, missed := a.failing(c, watching), a.MissedAt != 0 && ps.Best() != Good && c.Reached(a.doubtsAt())
	if missed {
		a.waryUntil = a.MissedAt + waryFor
	}
	if failing && a.wasDark() && ps.backoff.at(c.Now) == 0 {
		ps.rejoin(c, a)
	}
	redials := ps.redial(c, a, watching)
	if ps.scout(c, a, failing) {
		return
	}
	ready := a.standby != nil && a.standby.stage == connected
	if ready && a.missesPlans() { // a standby is told only once, which may have been before that
		a.hearPlacement(a.standby)
	}
	returns := a.stage == handshaking && !c.Reached(a.dialAt+answerWithin) // its own edge is about to welcome it too
	if ready && !returns && (failing || !ps.wouldLoseVideo(a) && (a.prefers(c.Now, a.standby) || missed && c.Reached(max(a.hastyAt, a.repairedAt)))) {
		ps.changeOver(c.Now, a)
		ps.Regrade(c, watching)
		failing = false
	}
	if !failing && !a.missesPlans() {
		a.turn = 0
	}
	if failing && ps.Best() == Down {
		ps.widen(c, a)
	}
	news := a.stranded() && !a.wasStranded || a.hearsPlans() && !a.heardPlans
	if news && a.standby != nil && a.standby.stage == idle { // it may have given up looking for plans
		a.standby, a.turn = nil, 0
	} else if news && a.stranded() && !failing { // the edges that it has asked so far were asked only for plans
		a.turn = 0
	}
	a.wasStranded, a.heardPlans = a.stranded(), a.hearsPlans()
	delay, wanted := ps.standbyDelay(c, a, failing)
	if wanted && !a.wanted {
		a.wantedAt = c.Now
	}
	if a.wanted = wanted; wanted && !redials || a.standby != nil {
		ps.dialStandby(c, a, failing || missed && a.MissedAt != 0, delay+a.spread(ps.backoff.at(c.Now)))
	}
}

// widen is for a fan with no path left, whose standby's edge is silent too. A paused edge accepts a dial and never answers, but so for a while does one
// that has many to answer. So that dial goes on, in place of the path's own connection, and the standby is free for the next edge.
func (ps *Set) widen(c *clock.Clock, a *Path) {
	s, others := a.standby, a.otherEdges(c.Now, ps.Config.Edges)
	if s == nil || len(others) < 2 || a.OnProbation() || a.Status.Overloaded || a.isQueued() || !s.awaitsEdge() || !c.Reached(max(a.widensAt, s.dialAt+answerWithin+2*ps.backoff.at(c.Now))) {
		return
	}
	next := others[(slices.Index(others, s.edge)+1)%len(others)]
	ps.hangUp(a)
	a.leg, a.Outdated, a.widensAt = *s, true, c.Now+greetWithin
	a.standby, a.turn = a.newStandby(next), slices.Index(a.otherEdges(c.Now, ps.Config.Edges), next)
}

// dialStandby keeps to the best other edge, or tries each in turn if the path's own is failing, or if no edge has told it of a fresh plan.
func (ps *Set) dialStandby(c *clock.Clock, a *Path, failing bool, delay time.Duration) {
	others := a.otherEdges(c.Now, ps.Config.Edges)
	wanted := a.wanted && len(others) > 0
	seeks := a.missesPlans() && (a.placement == nil || c.Now >= a.placement.Born+plan.GrantLife)
	if s := a.standby; s != nil && (!wanted || !failing && !seeks && s.edge != others[0]) {
		ps.dropStandby(a)
	}
	if wanted && a.standby == nil && c.Reached(a.wantedAt+delay) {
		if a.standby = a.newStandby(others[0]); failing {
			a.standby.hurry(a.Heard + proto.HangUpAfter) // most roams are over by then
		}
	}
	s := a.standby
	if s == nil {
		return
	}
	passedOver := a.stranded() && s.stage == connected && a.turn < len(others) // it has no video either, and another edge may have
	if seeks && !failing && s.statusAt != 0 && (s.missesPlans() || s.stranded() || passedOver) {
		pause := max(redialPause, ps.backoff.at(c.Now))
		if a.turn >= len(others) { // most likely there are no controllers, and every phone is looking
			pause = waryFor
		}
		s.lost(c.Now, pause)
		ps.Hangups = append(ps.Hangups, Route{a.Link, s.edge})
	}
	if failing && s.stage == idle { // it may have been pausing for long, while the path was well
		s.dialAt = min(s.dialAt, c.Now+s.spread(redialPause))
	} else if !seeks && s.stage == idle { // or while there were no plans
		s.dialAt = min(s.dialAt, c.Now+s.spread(unhurried))
	}
	queued := !failing && s.stage == connecting && !c.Reached(s.dialAt+4*a.Status.RoundTrip) // the answer waits behind video, and the round trip may be growing
	if !queued && ps.giveUp(c, s, a.awaitsInVain(c, s)) {
		if ps.Hangups = append(ps.Hangups, Route{a.Link, s.edge}); !failing { // that edge may have more dials than it can queue
			s.lost(c.Now, unhurried)
		}
	}
	if s.dial(c, &a.leg) {
		if !failing && !seeks { // it would be dropped at any other
			a.turn = 0
		}
		s.edge, s.connection, a.turn = others[a.turn%len(others)], connection{}, a.turn+1
		ps.Dials = append(ps.Dials, Route{a.Link, s.edge})
	}
}

// awaitsInVain tells whether the path has long waited for a standby's word that its edge is the sender. An edge that is cut off ends its connections
// unheard. The phone writes nothing to a standby, so TCP never finds that out, and only a new dial does.
func (a *Path) awaitsInVain(c *clock.Clock, s *leg) bool {
	awaits := s.stage == connected && !s.sends() && (a.belongsAt(c.Now, s.edge) || a.missesPlans())
	return awaits && c.Reached(max(s.dialAt, s.statusAt)+waryFor)
}

func (a *Path) newStandby(edge plan.EdgeID) *leg {
	return &leg{edge: edge, dialer: dialer{blind: a.blind, seed: a.seed + 1, misses: a.misses, roundTrip: a.roundTrip}}
}

func (ps *Set) dropStandby(a *Path) {
	if a.standby != nil {
		ps.Hangups, a.standby = append(ps.Hangups, Route{a.Link, a.standby.edge}), nil
	}
}

// doubtsAt is the last moment after a missed part at which a dial still ends before the path could change over. At a goal most edges that
// seem silent are only busy, and are heard again by then. Dials for all of those would make them busier, and bring more.
func (a *Path) doubtsAt() time.Duration {
	return a.MissedAt + max(0, proto.RepairTime-dialRoundTrips*a.Status.RoundTrip-Grace)
}

// covers tells whether the phone can well do without a path for a while, since another at another edge answers and carries the granted rung, and more
// than the lowest. That one may be late. If its edge is short of processor time, handshakes would only make it later.
func (ps *Set) covers(now time.Duration, a *Path) bool {
	rung := ps.Granted(now).Grant.Rung
	return slices.ContainsFunc(ps.All, func(other *Path) bool {
		answers := other.edge != a.edge && other.Grade != Down && (other.MissedAt == 0 || now < other.doubtsAt())
		return answers && other.Kbps() >= other.ladder[min(max(1, rung), other.ladder.Top())] && (!other.Status.Jammed() || other.Status.Overloaded)
	})
}

// failing tells whether the path's edge does not answer, or answers wrongly.
func (a *Path) failing(c *clock.Clock, watching bool) bool {
	if a.stage != connected {
		return a.failed || c.Reached(a.dialAt+answerWithin)
	}
	return a.OnProbation() || watching && c.Reached(a.silentAt())
}

// Miss follows a part that is overdue for no known reason. If nothing has come from its edge either, on any link, that edge may have failed.
// It should have been heard by owed, so TCP's repair of a lost packet counts from then.
func (ps *Set) Miss(c *clock.Clock, late *Path, owed time.Duration) {
	lives := func(a *Path) bool {
		return a.edge == late.edge && (c.Now < a.Heard+2*a.Status.RoundTrip+Grace || a.isBusy(c.Now))
	}
	if !late.Shared || late.Status.Overloaded || ps.backoff.at(c.Now) > 0 || late.Status.Granted.Grant.Waiting || slices.ContainsFunc(ps.All, lives) {
		return
	}
	for _, a := range ps.All {
		if a.edge == late.edge && a.stage == connected && a.MissedAt == 0 {
			a.MissedAt, a.repairedAt = min(c.Now, late.QuietUntil()), owed+proto.RepairTime
		}
	}
	ps.Regrade(c, true)
	c.Reached(c.Now + time.Millisecond) // to steer
}

// belongsAt tells whether the plan has an edge send on the path's link, and the path is willing.
func (a *Path) belongsAt(now time.Duration, edge plan.EdgeID) bool {
	return a.placement != nil && a.placement.Edge == edge && !a.shuns(now, edge)
}

// prefers tells whether a standby's edge is the sender, by its own word too, or has the video that the path's own lacks.
func (a *Path) prefers(now time.Duration, s *leg) bool {
	return s.statusAt != 0 && !s.stranded() && (a.belongsAt(now, s.edge) && s.sends() || a.stranded())
}

// sends tells whether the leg's edge has said that it is the sender.
func (l *leg) sends() bool { return l.Status.Placement != nil && l.Status.Placement.Edge == l.edge }

func (a *Path) shuns(now time.Duration, edge plan.EdgeID) bool {
	return edge == a.shunned && now < a.shunnedUntil
}

// standbyDelay tells whether the path wants a standby, and how long it is to wait for one. When an edge fails, a third of the hall
// may dial at once, so those who have other paths let the rest go first.
func (ps *Set) standbyDelay(c *clock.Clock, a *Path, failing bool) (_ time.Duration, wanted bool) {
	astray := a.placement != nil && a.placement.Edge != a.edge && slices.Contains(ps.Config.Edges, a.placement.Edge) &&
		(a.placement.Edge != a.shunned || c.Reached(a.shunnedUntil))
	switch {
	case failing && ps.covers(c.Now, a): // the link has no grants until 2 to 3.5 s after its edge has failed
		return a.within(3 * unhurried), true
	case (failing || astray) && ps.Best() == Good:
		return a.spread(redialPause), true
	case failing || astray || !c.Reached(a.waryUntil):
		return a.within(a.canWait), true
	case a.placement != nil && a.placement.Moving && a.placement.Edge == a.edge && slices.Contains(ps.Config.Edges, a.placement.Backup):
		return a.within(proto.CallSpread), true
	case a.stranded() && ps.Best() == Good:
		return a.spread(unhurried), true
	case a.stranded(): // it has had no video for as long as its edge took to find that out
		return a.spread(redialPause), true
	}
	return a.spread(unhurried), a.missesPlans() && (slices.ContainsFunc(ps.All, (*Path).hearsPlans) || ps.looks(c, a))
}

// looks tells whether a path is to look for plans while no path hears any. One is enough. If two edges have lost them, there is most likely an
// election, so it waits that out: the whole hall would dial.
func (ps *Set) looks(c *clock.Clock, a *Path) bool {
	both := slices.ContainsFunc(ps.All, func(other *Path) bool { return other.edge != a.edge && other.missesPlans() })
	return a == ps.All[slices.IndexFunc(ps.All, (*Path).IsConnected)] && (!both || a.placement == nil || c.Reached(a.placement.Born+2*plan.GrantLife))
}

// missesPlans tells whether the leg's edge has lost the controllers. It then cannot say who has its link now.
func (l *leg) missesPlans() bool { return l.stage == connected && !l.hearsPlans() }

// stranded tells whether the leg's edge asks to be left, as when it has lost the origins, and no plan can see to that.
func (l *leg) stranded() bool {
	return l.stage == connected && l.Status.Draining && !l.hadPlanWithin(unhurried)
}

func (l *leg) hearsPlans() bool { return l.hadPlanWithin(plan.GrantLife) }

func (l *leg) hadPlanWithin(age time.Duration) bool {
	return l.Status.Placement != nil && l.statusAt < l.Status.Placement.Born+age
}

// otherEdges lists those that a standby could go to: first the sender, then the backup, and a shunned one last.
func (a *Path) otherEdges(now time.Duration, all []plan.EdgeID) []plan.EdgeID {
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
func (ps *Set) changeOver(now time.Duration, a *Path) {
	if a.OnProbation() {
		a.shunned, a.shunnedUntil, a.probe = a.edge, now+shunFor, nil
		ps.fetcher.Disown(a) // or the new edge would be blamed for them
	}
	if a.MissedAt != 0 {
		a.hastyAt = now + waryFor
	}
	a.waryUntil = 0
	ps.hangUp(a)
	a.leg, a.standby, a.wanted, a.benchedUntil = *a.standby, nil, false, 0
	a.Heard, a.hadAt, a.Outdated = now, now, true
	a.forgetViewing()
	a.hearPlacement(&a.leg)
}

// isTwin tells whether an earlier path crosses the same link, as when a phone has two addresses on one radio. The two would carry no more
// than one. Only one edge's word on its own connections counts, so that no edge can take another's out of use.
func (ps *Set) isTwin(a *Path) bool {
	return slices.ContainsFunc(ps.All[:slices.Index(ps.All, a)], func(first *Path) bool {
		return first.edge == a.edge && first.Crosses == a.Crosses && (first.Grade != Down || first.Rests)
	})
}

// UnknownEdge tells whether the plan names an edge that is not in the Config.
func (ps *Set) UnknownEdge() bool {
	known := ps.Config.Edges
	return slices.ContainsFunc(ps.All, func(a *Path) bool {
		return a.placement != nil && (!slices.Contains(known, a.placement.Edge) || !slices.Contains(known, a.placement.Backup))
	})
}
