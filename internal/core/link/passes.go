package link

import (
	"maps"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// An edge beyond a partition cannot ask for a loan, and sends the lowest rung to every phone that comes. But a phone goes there, and stays, only
// while it is told that this edge is cut off. So that word is a pass, and the invariant is:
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

// reviewPasses follows a review of the cameras. A guest needs none while there are plans, since its phones then go by the sender's word.
func (l *Link) reviewPasses(now time.Duration, someUnknown bool) {
	ps := &l.passes
	_, deaf := l.Store.MissesOrigins()
	mayBeAway := len(ps.seenAt) > 0 && (deaf || now < ps.restoredUntil)
	mayBeAway = mayBeAway || someUnknown || l.missesOrigin && ps.forUnknown && len(ps.seenAt) > 0
	if l.cameras.CutOff == nil && !mayBeAway || !l.settings.Shared || l.hearsEveryEdge(now) || l.sentElsewhere(now) {
		*ps = passes{}
		return
	}
	ps.begin()
	ps.awayKbps = 0
	for id, seenAt := range ps.seenAt {
		var p *Path
		if v := l.viewers[id]; v != nil && len(v.paths) > 0 {
			p, ps.seenAt[id] = v.paths[len(v.paths)-1], now
		}
		switch {
		case p != nil && !p.wantsPass(), p == nil && l.planned(now) && now > seenAt+returnsWithin: // with no plans, phones keep no standby
			delete(ps.seenAt, id)
		case p == nil || p.isStandby() || p.isScout():
			ps.awayKbps += l.Ladder[0]
		}
	}
	room := l.wire.Bookable(l.settings.BookPercent) - l.guest.others.LowestKbps
	ps.free = int(room/l.Ladder[0]) - len(ps.seenAt)
	for _, p := range l.paths {
		if p.counts() && p.wantsVideo(now) && p.viewer.account.share > 0 && !p.watchesCutOff() {
			ps.free--
		}
	}
	for _, p := range l.paths {
		if now < p.viewer.keptUntil { // those who have places come first
			p.cutOff(now)
		}
	}
}

// Passes lists their holders, in order.
func (l *Link) Passes() []plan.ViewerID { return slices.Sorted(maps.Keys(l.passes.seenAt)) }

// RestorePasses takes over those of the edge's earlier life.
func (l *Link) RestorePasses(now time.Duration, holders []plan.ViewerID) {
	ps := &l.passes
	ps.begin()
	ps.restoredUntil = now + returnsWithin
	for _, id := range holders {
		ps.seenAt[id] = now
	}
}

func (ps *passes) begin() {
	if !ps.needed {
		*ps = passes{needed: true, seenAt: map[plan.ViewerID]time.Duration{}}
	}
}

// isStandby tells whether the path has never subscribed.
func (p *Path) isStandby() bool { return p.wishes.heardAt == 0 }

// isScout tells whether it has named a feed in no viewing, as a phone at another edge does to ask for a camera.
func (p *Path) isScout() bool { return p.wishes.feed != "" && p.wishes.viewing == 0 }

func (p *Path) watchesCutOff() bool {
	feed, all := p.wishes.id().Feed, p.link.cameras
	return p.viewer.unknown != "" || all.CutOff.Has(feed) && slices.ContainsFunc(all.Takes, func(c proto.Camera) bool { return c.Feed == feed })
}

func (p *Path) wantsPass() bool { return p.isPhone() && (p.isStandby() || p.watchesCutOff()) }

// takePass tells whether the phone may hear that the edge is cut off. One that only looks in needs no pass, since another edge answers for it.
func (p *Path) takePass(now time.Duration) bool {
	ps := &p.link.passes
	if _, holds := ps.seenAt[p.viewer.id]; holds || !ps.needed || p.isScout() || p.isStandby() && p.link.Guest() {
		return true
	}
	if ps.free <= 0 || !p.wantsPass() {
		return false
	}
	if ps.seenAt[p.viewer.id], ps.free = now, ps.free-1; p.viewer.unknown != "" {
		ps.forUnknown = true
	}
	return true
}

// returnPass is for a path that ends. A fan who closes the app stops watching just before, which no review may have seen.
// And a phone that changes edge hangs up, where one that has left the hall falls silent.
func (p *Path) returnPass() {
	if ps := &p.link.passes; ps.needed && len(p.viewer.paths) == 1 && (!p.wantsPass() || !p.isStandby() && p.meter.Quiet() > proto.HangUpAfter) {
		delete(ps.seenAt, p.viewer.id)
	}
}
