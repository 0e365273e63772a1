package paths

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/phone/clock"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// In a partition between servers, a camera or a replay may reach only edges that the plan does not name. An edge says when it may be cut off from one, and
// a path there then asks each other edge in turn. Its standby is a scout: it names the feed and wishes for nothing, and so is sent the statements.
//
// An edge's word counts only against itself. A path leaves for one that shows newer video, as an origin has signed it. It then keeps an ordinary
// standby at the sender, and returns once that is no longer cut off (journal/bugs/T25-3-video-beyond-a-partition.md).

const (
	// proofWithin is how long a scout waits for a newer statement. Origins sign one for each segment.
	proofWithin = plan.SegmentTime + 2*proto.MostQuiet
	// searchPause is the mean pause after all edges have been asked in vain. It doubles each time, since the camera has most likely stopped.
	searchPause = 2 * plan.SegmentTime
	// mostSearchPause bounds the wait for a camera that returns beyond the partition.
	mostSearchPause = time.Minute
)

// cutOffAt is as far as a leg's edge has the watched camera, if it says that it is cut off from that, and otherwise nil. It has no take if the
// edge names a feed that it does not list, and so has never heard of. That may be a replay.
func (ps *Set) cutOffAt(l *leg) *proto.Camera {
	if !ps.saysCutOff(l) {
		return nil
	}
	has := ps.listedAt(l)
	if has == nil && slices.Contains(l.Cameras.CutOff.Feeds, ps.watched.Feed) {
		return &proto.Camera{ID: media.ID{Feed: ps.watched.Feed}}
	}
	return has
}

func (ps *Set) saysCutOff(l *leg) bool {
	return l.Cameras != nil && l.Cameras.CutOff.Has(ps.watched.Feed)
}

// listedAt is the watched camera as a leg's edge lists it, or nil.
func (ps *Set) listedAt(l *leg) *proto.Camera {
	if l.Cameras == nil {
		return nil
	}
	if i := slices.IndexFunc(l.Cameras.Takes, ps.watches); i >= 0 {
		return &l.Cameras.Takes[i]
	}
	return nil
}

func (ps *Set) watches(c proto.Camera) bool {
	return c.Feed == ps.watched.Feed && (ps.watched.Take == 0 || c.Take == ps.watched.Take)
}

// lagsBehind tells whether one leg's edge is cut off from the camera, and another's is not. One that has restarted meanwhile does not even list it.
func (ps *Set) lagsBehind(l, other *leg) bool {
	return ps.saysCutOff(l) && (ps.cutOffAt(l) != nil || ps.listedAt(other) != nil) && ps.cutOffAt(other) == nil
}

// wouldLoseVideo tells whether a path's standby lags behind it, or has sent no list of cameras, as an edge that has yet to hear an origin does not.
func (ps *Set) wouldLoseVideo(a *Path) bool {
	return ps.lagsBehind(a.standby, &a.leg) || a.standby.Cameras == nil && a.Cameras != nil
}

// outrun tells whether another path that works has the camera from which this one is cut off.
func (ps *Set) outrun(a *Path) bool {
	return slices.ContainsFunc(ps.All, func(other *Path) bool { return other.Grade != Down && ps.lagsBehind(&a.leg, &other.leg) })
}

// Scouted has the statements that each scout has brought judged against what its path's edge has. A path changes over if one is newer and
// genuine. A forgery ends the scout, so each costs at most one check of a signature.
func (ps *Set) Scouted(now time.Duration, judge func(now time.Duration, a *Path, has proto.Camera, shown [][]byte) (newer, genuine bool)) {
	for _, a := range ps.All {
		s, has := a.standby, ps.cutOffAt(&a.leg)
		if s == nil || !s.scouts || s.Statements == nil || has == nil || !ps.lagsBehind(&a.leg, s) {
			continue
		}
		newer, genuine := judge(now, a, *has, s.Statements)
		if s.Statements = nil; genuine && s.stage == connected {
			ps.changeOver(now, a)
		} else if newer {
			ps.dropStandby(a)
		}
	}
}

// Scouts tells whether a route is a scout's.
func (ps *Set) Scouts(r Route) bool {
	a, l := ps.find(r)
	return l != nil && l == a.standby && l.scouts
}

// scout goes on with a path's search, and tells whether the standby is in use for that. A path whose edge is failing takes any other instead.
func (ps *Set) scout(c *clock.Clock, a *Path, failing bool) bool {
	cutOff := func(b *Path) bool { return b.Shared && ps.cutOffAt(&b.leg) != nil }
	searches := !failing && cutOff(a) && (a == ps.All[slices.IndexFunc(ps.All, cutOff)] || ps.outrun(a)) // one path is enough, until it has found the camera
	if s := a.standby; s != nil && s.scouts {
		if searches && s.stage != idle && !s.giveUp(c, s.stage == connected && (ps.cutOffAt(s) != nil || c.Reached(s.Heard+proofWithin))) {
			return true
		}
		ps.dropStandby(a)
	}
	if !searches {
		a.searchAt, a.edgesAsked = 0, 0
		return false
	}
	if a.searchAt == 0 { // the whole hall may be about to dial one edge
		a.searchAt = c.Now + a.within(3*unhurried)
	}
	others := slices.DeleteFunc(slices.Clone(ps.Config.Edges), func(edge plan.EdgeID) bool { return edge == a.edge })
	if len(others) == 0 || !c.Reached(a.searchAt) {
		return false
	}
	ps.dropStandby(a)
	a.standby = a.newStandby(others[(int(a.Crosses)+a.edgesAsked)%len(others)])
	a.standby.scouts = true
	a.standby.dial(c, &a.leg)
	ps.Dials = append(ps.Dials, Route{a.Link, a.standby.edge})
	if a.edgesAsked++; a.edgesAsked%len(others) == 0 {
		a.searchAt = c.Now + min(a.spread(searchPause)<<min(a.edgesAsked/len(others)-1, 16), mostSearchPause) // the shift must not overflow
	}
	return true
}
