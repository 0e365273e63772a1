package link

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/link/admission"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// In a partition a feed may be only at origins that this edge does not hear. No server on its side can tell that from a camera that has stopped, or from
// a name that never was. But phones reach both sides. The invariant is:
//
//	An edge that misses an origin tells a phone that it is cut off from any feed which has stopped there, or of which it has never heard.
//
// The phone then looks elsewhere (phone/paths/scout.go), if the link has a place to set aside for it (admission/passes.go). An edge that hears every origin has all
// the video that there is, so a camera that merely stops costs no dial.

// stoppedAfter is the age of its newest part at which a camera has stopped. An origin's silence takes as long to show.
const stoppedAfter = 3 * plan.Slot

// missesAnOrigin is false for an edge that hears none at all, since that is left anyway, unless the leader too may be cut off from the edges that have video.
func (l *Link) missesAnOrigin(now time.Duration) bool {
	some, all := l.Store.MissesOrigins()
	return some && (!all || !l.admission.HearsEveryEdge(now) && !l.admission.Overdue(now))
}

// cutOff lists the cameras that have stopped, or is nil.
func (l *Link) cutOff(now time.Duration, cameras []proto.Camera) *proto.CutOff {
	if some, _ := l.Store.MissesOrigins(); len(cameras) == 0 && !l.admission.HearsEveryEdge(now) && (some || now < l.startedAt+stoppedAfter+plan.Slot) {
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
		if p.sched.Subscription.HeardAt != 0 && p.sched.IsPhone() {
			v.unknown = p.sched.Subscription.Feed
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
	case all == nil && p.viewer.unknown == "", !p.sched.IsPhone(), !p.link.admission.TakePass(now, &p.viewer.Seat, p.describe(now), p.viewer.unknown != ""):
		return nil
	case p.viewer.unknown == "":
		return all
	case all == nil:
		all = &proto.CutOff{}
	}
	return &proto.CutOff{All: all.All, Feeds: append(slices.Clone(all.Feeds), media.ParseID(p.viewer.unknown).Feed)}
}

// reviewCameras tells every phone of a change of take. A link that has yet to hear an origin has nothing to say.
func (l *Link) reviewCameras(now time.Duration) {
	if !l.Store.Informed() {
		return
	}
	told, missed := l.cameras, l.missesOrigin
	l.cameras, l.missesOrigin = &proto.Cameras{Takes: l.Store.Cameras()}, l.missesAnOrigin(now)
	l.dated = nil
	l.cameras.CutOff = l.cutOff(now, l.cameras.Takes)
	_, deaf := l.Store.MissesOrigins()
	if l.admission.ReviewPasses(now, admission.Partition{MissesOrigin: l.missesOrigin, Deaf: deaf, Stopped: l.cameras.CutOff != nil, Unknown: (missed || l.missesOrigin) && l.reviewUnknown()}) {
		for _, p := range l.paths {
			if p.viewer.Seat.Granted(now) { // those who have places get passes first
				p.cutOff(now)
			}
		}
	}
	changed := told == nil || !slices.EqualFunc(told.Takes, l.cameras.Takes, func(a, b proto.Camera) bool {
		return a.ID == b.ID && told.CutOff.Has(a.Feed) == l.cameras.CutOff.Has(b.Feed)
	})
	if !changed && !missed && !l.missesOrigin && told.CutOff == nil && l.cameras.CutOff == nil {
		return
	}
	for _, p := range l.paths {
		if changed || p.told.cutOff != (p.cutOff(now) != nil) || p.told.cutOff && p.told.unknown != p.viewer.unknown {
			p.tellCameras(now)
		}
	}
}

// datedCameras is the list of the last review, with the times of the key frames. Most reviews tell it to nobody.
func (l *Link) datedCameras() []proto.Camera {
	if l.dated == nil {
		l.dated = slices.Clone(l.cameras.Takes)
		for i, camera := range l.dated {
			feed := l.Store.Feed(camera.Feed)
			l.dated[i].KeyAt = (feed.FilmedAt(0) + feed.DelayOr(l.settings.LiveDelay)) % plan.SegmentTime
		}
	}
	return l.dated
}

func (p *Path) tellCameras(now time.Duration) {
	if l := p.link; l.cameras != nil && p.sched.IsPhone() {
		m := &proto.Cameras{Takes: l.datedCameras(), CutOff: p.cutOff(now), ZeroAt: (p.clock.OnPeer(now) - now) % plan.SegmentTime}
		p.told.cutOff, p.told.unknown = m.CutOff != nil, p.viewer.unknown
		p.say(now, m)
	}
}

func (p *Path) watchesCutOff() bool {
	feed, all := p.sched.Subscription.ID().Feed, p.link.cameras
	return p.viewer.unknown != "" || all != nil && all.CutOff.Has(feed) && slices.ContainsFunc(all.Takes, func(c proto.Camera) bool { return c.Feed == feed })
}

// Passes lists the viewers who may use an edge beyond a partition, in order.
func (l *Link) Passes() []plan.ViewerID { return l.admission.Passes() }

// RestorePasses takes over those of the edge's earlier life.
func (l *Link) RestorePasses(now time.Duration, holders []plan.ViewerID) {
	l.admission.RestorePasses(now, holders)
}
