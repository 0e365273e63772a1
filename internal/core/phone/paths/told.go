package paths

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// Nothing that a link says is signed. Where links differ, these take the word that no one link can do harm with.

// missingAfter is longer than a link that has just started takes to hear from the origins.
const missingAfter = 8 * time.Second

// Ladder is the shortest that any link has told of, so every link has each of its rungs. Of equals it is the lowest, since
// a false high one would have the phone wait long for every part.
func (ps *Set) Ladder() (shortest plan.Ladder) {
	for _, a := range ps.All {
		if shortest == nil || a.ladder != nil && cmp.Or(len(a.ladder)-len(shortest), slices.Compare(a.ladder, shortest)) < 0 {
			shortest = a.ladder
		}
	}
	return shortest
}

// Granted is the youngest fresh grant of the newest epoch, and zero if no link tells of any. An epoch counts only for as long as its grant
// is fresh, since epochs start again when a venue is founded again.
func (ps *Set) Granted(now time.Duration) (best proto.Granted) {
	for _, a := range ps.All {
		if g := &a.Status.Granted; g.Plan.Epoch != 0 && now < g.Born+plan.GrantLife && cmp.Or(cmp.Compare(g.Plan.Epoch, best.Plan.Epoch), cmp.Compare(g.Born, best.Born)) > 0 {
			best = *g
		}
	}
	if last := &ps.lastGrant; best.Plan.Epoch != 0 && best.Plan.Epoch < last.Plan.Epoch && now < last.Born+plan.GrantLife {
		best = *last
	}
	for _, a := range ps.All { // a link that has lowered its declaration tells its own share shrunk, which the others cannot know
		if own := a.Status.Granted.Grant.On(a.Crosses); a.Status.Granted.Plan == best.Plan && own < best.Grant.On(a.Crosses) {
			best.Grant.Split = slices.Clone(best.Grant.Split)
			best.Grant.Split[slices.IndexFunc(best.Grant.Split, func(s plan.Share) bool { return s.Link == a.Crosses })].Kbps = own
		}
	}
	return best
}

// Answered tells whether every link that works, or is about to, has spoken of the viewing's feed.
func (ps *Set) Answered() bool {
	return !slices.ContainsFunc(ps.Used(), func(a *Path) bool {
		return a.stage == handshaking || a.Grade != Down && (a.Status.Feed.Take == 0 || a.Statements != nil)
	})
}

// AllLack tells whether every link in reach says that it lacks the viewing's take, and has for missingAfter.
func (ps *Set) AllLack(now time.Duration) bool {
	return len(ps.All) > 0 && !slices.ContainsFunc(ps.Used(), func(a *Path) bool { return !a.Status.Lacks || now < a.hadAt+missingAfter })
}

// AllBlank is allLack for a tap that has no take. Links name none for a camera that has stopped either, but they still list that.
func (ps *Set) AllBlank(now time.Duration) bool {
	return len(ps.All) > 0 && !slices.ContainsFunc(ps.Used(), func(a *Path) bool {
		return a.blankSince == 0 || now < a.blankSince+missingAfter || a.Cameras == nil || slices.ContainsFunc(a.Cameras.Takes, ps.watches)
	})
}

// AllOmit is AllLack for a camera. Every link in reach has left it out of its list for missingAfter.
func (ps *Set) AllOmit(now time.Duration) bool {
	return len(ps.All) > 0 && !slices.ContainsFunc(ps.Used(), func(a *Path) bool {
		return a.Cameras == nil || now < a.camerasAt+missingAfter || ps.listedAt(&a.leg) != nil || ps.saysCutOff(&a.leg)
	})
}

// Filming tells whether any link says that a take is still being filmed.
func (ps *Set) Filming(now time.Duration, take media.Take) bool {
	return slices.ContainsFunc(ps.All, func(a *Path) bool { return a.Status.Feed.Take == take && now < a.Status.Feed.EndAt+proto.SilentAfter })
}

// LiveDelay is the watched feed's setting, or the venue's until a link has described that, and 0 if none has told either. It is the longest
// that any tells, since a short one costs stalls.
func (ps *Set) LiveDelay() time.Duration {
	var feeds, venues time.Duration
	for _, a := range ps.All {
		if venues = max(venues, a.Status.LiveDelay); a.Status.Feed.Take != 0 {
			feeds = max(feeds, a.Status.Feed.DelayOr(a.Status.LiveDelay))
		}
	}
	return cmp.Or(feeds, venues)
}

// SinceKey is about how much of the watched camera a tap at some time must decode before its first picture. It is 0 unless a link lists that camera.
func (ps *Set) SinceKey(at time.Duration) time.Duration {
	for _, a := range ps.All {
		if camera := ps.listedAt(&a.leg); camera != nil {
			since := ((at+proto.KeyWithin-a.Cameras.ZeroAt-camera.KeyAt)%plan.SegmentTime + plan.SegmentTime) % plan.SegmentTime
			return since - since%media.PartTime
		}
	}
	return 0
}
