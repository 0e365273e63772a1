package link

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/loan"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// In a partition a feed may be only at origins that this edge does not hear. No server on its side can tell that from a camera that has stopped, or from
// a name that never was. But phones reach both sides. The invariant is:
//
//	An edge that misses an origin tells a phone that it is cut off from any feed which has stopped there, or of which it has never heard.
//
// The phone then looks elsewhere (phone/paths/scout.go), if the link has a place to set aside for it (passes.go). An edge that hears every origin has all
// the video that there is, so a camera that merely stops costs no dial.

// stoppedAfter is the age of its newest part at which a camera has stopped. An origin's silence takes as long to show.
const stoppedAfter = 3 * plan.Slot

// missesAnOrigin is false for an edge that hears none at all, since that is left anyway, unless the leader too may be cut off from the edges that have video.
func (l *Link) missesAnOrigin(now time.Duration) bool {
	some, all := l.Store.MissesOrigins()
	return some && (!all || !l.hearsEveryEdge(now) && !l.overdue(now))
}

func (l *Link) edgesHeard(now time.Duration) int {
	return l.Claims.Heard(now, loan.Listed) + l.Claims.Heard(now, loan.Unaware)
}

func (l *Link) hearsEveryEdge(now time.Duration) bool { return l.edgesHeard(now) >= l.settings.Edges-1 }

func (l *Link) hearsNoEdge(now time.Duration) bool {
	return l.settings.Edges > 1 && l.edgesHeard(now) == 0
}

// cutOff lists the cameras that have stopped, or is nil.
func (l *Link) cutOff(now time.Duration, cameras []proto.Camera) *proto.CutOff {
	if some, _ := l.Store.MissesOrigins(); len(cameras) == 0 && !l.hearsEveryEdge(now) && (some || now < l.startedAt+stoppedAfter+plan.Slot) {
		return &proto.CutOff{All: true} // it may have started during the partition, and cannot know what it lacks
	}
	if !l.missesOrigin {
		return nil
	}
	var stopped []string
	for _, camera := range cameras {
		if now > l.Store.Feed(camera.Feed).EndAt+stoppedAfter {
			stopped = append(stopped, camera.Feed)
		}
	}
	switch len(stopped) {
	case len(cameras):
		return &proto.CutOff{All: true}
	case 0:
		return nil
	}
	return &proto.CutOff{Feeds: stopped}
}

// reviewUnknown finds the viewers whose feeds the edge has never heard of, and tells whether there are any. A phone that has left for such a feed comes
// back as a standby, which names none. So its viewer remembers the last.
func (l *Link) reviewUnknown() (some bool) {
	heardOf := map[string]bool{}
	for _, p := range l.paths {
		v := p.viewer
		if !p.isStandby() && p.isPhone() {
			v.unknown = p.wishes.feed
		}
		if _, asked := heardOf[v.unknown]; !asked && l.missesOrigin {
			heardOf[v.unknown] = l.Store.HeardOf(media.ParseID(v.unknown))
		}
		if !l.missesOrigin || heardOf[v.unknown] {
			v.unknown = ""
		}
		some = some || v.unknown != ""
	}
	return some
}

// cutOff is what the path's phone is to hear of that, or nil.
func (p *Path) cutOff(now time.Duration) *proto.CutOff {
	all := p.link.cameras.CutOff
	switch {
	case all == nil && p.viewer.unknown == "", !p.isPhone(), !p.takePass(now):
		return nil
	case p.viewer.unknown == "":
		return all
	case all == nil:
		all = &proto.CutOff{}
	}
	return &proto.CutOff{All: all.All, Feeds: append(slices.Clone(all.Feeds), media.ParseID(p.viewer.unknown).Feed)}
}
