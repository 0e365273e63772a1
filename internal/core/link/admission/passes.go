package admission

import (
	"maps"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// An edge beyond a partition cannot ask for a loan, and sends the lowest rung to every phone that comes. But a phone goes there, and stays, only
// while it is told that this edge is cut off. That notice lets the phone use another edge, so it is called a pass. The invariant is:
//
//	An edge that misses another gives no more passes than the link has free places, and neither sends nor offers the place of a phone that has left with one.
//
// The two sides need agree on nothing. A phone with no pass waits here (journal/bugs/T31-1-passes.md).
// With no plans, one that has left does not call again. So the edge keeps its passes across a restart, and while it hears no origin.

// passes are those that a link has given.
type passes struct {
	// seenAt is when each holder last had a connection here.
	seenAt map[plan.ViewerID]time.Duration
	// forUnknown says that one was given for a feed that the edge has never heard of.
	forUnknown bool
	// restoredUntil is how long an earlier life's passes outlast cameras that seem well, as they may at first.
	restoredUntil time.Duration
	// These are as of the last review. free is how many more may be given, and awayKbps the lowest rung of the holders who have left.
	needed   bool
	free     int
	awayKbps plan.Kbps
}

// Partition is what the edge knows of video that it lacks.
type Partition struct {
	// MissesOrigin says that feeds may be at an origin that it does not hear, and Deaf that it hears none.
	MissesOrigin, Deaf bool
	// Stopped says that some camera has stopped here, and Unknown that some phone has named a feed that it has never heard of.
	Stopped, Unknown bool
}

// ReviewPasses counts the passes that are free, and tells whether phones need one. A guest's need none while there are plans, since
// they then go by the sender's notice.
func (a *Admission) ReviewPasses(now time.Duration, cut Partition) (needed bool) {
	ps := &a.passes
	mayBeAway := cut.Unknown || len(ps.seenAt) > 0 && (cut.Deaf || now < ps.restoredUntil || cut.MissesOrigin && ps.forUnknown)
	if !cut.Stopped && !mayBeAway || !a.Shared || a.HearsEveryEdge(now) || a.SentElsewhere(now) {
		*ps = passes{}
		return false
	}
	ps.begin()
	ps.awayKbps = 0
	for id, seenAt := range ps.seenAt {
		var p Path
		v := a.Link.Viewer(id)
		here := v != nil && v.Seated().Paths > 0
		if here {
			p, ps.seenAt[id] = v.Newest(now), now
		}
		switch {
		case here && !p.wantsPass(), !here && a.Planned(now) && now > seenAt+ReturnsWithin: // with no plans, phones keep no standby
			delete(ps.seenAt, id)
		case !here || p.Standby || p.Scout:
			ps.awayKbps += a.Ladder[0]
		}
	}
	room := a.Estimator.Wire.Bookable(a.Estimator.BookPercent) - a.budget.others.LowestKbps
	ps.free = int(room/a.Ladder[0]) - len(ps.seenAt)
	for v := range a.Link.Connected() {
		if p := v.Newest(now); p.Subscribed && v.Seated().served && !p.CutOff {
			ps.free--
		}
	}
	return true
}

// Passes lists their holders, in order.
func (a *Admission) Passes() []plan.ViewerID { return slices.Sorted(maps.Keys(a.passes.seenAt)) }

// RestorePasses takes over those of the edge's earlier life.
func (a *Admission) RestorePasses(now time.Duration, holders []plan.ViewerID) {
	ps := &a.passes
	ps.begin()
	ps.restoredUntil = now + ReturnsWithin
	for _, id := range holders {
		ps.seenAt[id] = now
	}
}

func (ps *passes) begin() {
	if !ps.needed {
		*ps = passes{needed: true, seenAt: map[plan.ViewerID]time.Duration{}}
	}
}

func (p Path) wantsPass() bool { return p.Phone && (p.Standby || p.CutOff) }

// TakePass tells whether a phone may hear that the edge is cut off. One that only looks in needs no pass, since another edge answers
// for it. unknown says that the edge has never heard of its feed.
func (a *Admission) TakePass(now time.Duration, s *Seat, p Path, unknown bool) bool {
	ps := &a.passes
	if _, holds := ps.seenAt[s.id]; holds || !ps.needed || p.Scout || p.Standby && a.Guest() {
		return true
	}
	if ps.free <= 0 || !p.wantsPass() {
		return false
	}
	ps.seenAt[s.id], ps.free, ps.forUnknown = now, ps.free-1, ps.forUnknown || unknown
	return true
}

// ReturnPass is for a path that is about to end. A fan who closes the app stops watching just before, which no review may have seen.
// And a phone that changes edge hangs up, where one that has left the hall falls silent.
func (a *Admission) ReturnPass(s *Seat, p Path) {
	if s.Paths == 1 && (!p.wantsPass() || !p.Standby && p.Quiet > proto.HangUpAfter) {
		delete(a.passes.seenAt, s.id)
	}
}
