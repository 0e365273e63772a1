package relay

import (
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// Any link may be stolen. So one is served only the stripes that the tree has it get from here, and can have only so much
// fetched that is not held already: as much as childScreens at the top rung, which for all stripes together is more than a link's wire
// carries. An honest link that is refused goes to the origins.
const childScreens = 8

// child is another link's subscription.
type child struct{ place, from int }

// Serve takes the Request of the link at a place.
func (r *Relay) Serve(now time.Duration, place int, ref media.Ref, from int) {
	s := r.segments[ref]
	if !r.config.feeds(place, ref) || s == nil && (!r.mayFetch(now, place, ref) || !r.Fetch(now, ref)) {
		r.work.Replies = append(r.work.Replies, Reply{To: place, Ref: ref})
		return
	}
	if s = r.segments[ref]; s.whole() { // until then, it is in use for as long as the subscription lasts
		s.used = now
	}
	for _, part := range s.parts[min(from, len(s.parts)):] {
		r.work.Replies = append(r.work.Replies, Reply{place, ref, part})
	}
	if s.dropChild(place); !s.whole() {
		s.children = append(s.children, child{place, from})
	}
}

func (r *Relay) mayFetch(now time.Duration, place int, ref media.Ref) bool {
	if !r.Expects(ref) {
		return false
	}
	if r.allowances[place] == nil {
		most := childScreens * r.ladder[r.ladder.Top()]
		r.allowances[place] = rate.NewLimiter(rate.Limit(most.Bytes(time.Second)), most.Bytes(2*plan.SegmentTime))
	}
	kbps := r.ladder[ref.Rung]
	if ref.Side != 0 {
		kbps = r.Take(ref.ID()).Renditions[ref.Side].Kbps
	}
	return r.allowances[place].AllowN(dated(now), kbps.Bytes(plan.SegmentTime))
}

// Cancelled ends the subscription of the link at a place to a segment.
func (r *Relay) Cancelled(place int, ref media.Ref) {
	if s := r.segments[ref]; s != nil {
		s.dropChild(place)
	}
}

// Gone ends all subscriptions of the link at a place.
func (r *Relay) Gone(place int) {
	for _, s := range r.held {
		s.dropChild(place)
	}
}

func (s *segment) dropChild(place int) {
	s.children = slices.DeleteFunc(s.children, func(c child) bool { return c.place == place })
}
