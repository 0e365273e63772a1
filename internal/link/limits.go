package link

import (
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// What one ticket may cost a link besides video. Each limit is the viewer's, so more connections earn nothing.
const (
	// An honest phone sends about five messages a second, and a few dozen in a rescue. A frame counts as one too,
	// and so does every bytesPerMessage of the answer.
	messagesPerSecond, messageBurst, bytesPerMessage = 50, 250, 256
	// A viewer may make a link fetch segments only about as often as a fan can play them.
	missesPerSecond, missBurst = 2, 12
	// requestLife bounds the time for which a request keeps its segment in memory.
	requestLife = 10 * time.Second
	// stuckFor is the time that a path must need for its requests for them to count as stuck.
	stuckFor = 2 * plan.SegmentTime
	// mostWaited is the longest wait that one report can tell of.
	mostWaited = 10 * time.Second
)

// liars is how many of the link's viewers may lie together without being believed.
func (l *link) liars() int { return len(l.viewers) / 12 }

// police ends the requests that have had their time, and has the queue see through those that are going nowhere.
func (l *link) police(now time.Duration) {
	for _, it := range slices.Clone(l.queue.Items()) {
		r, s, bytes := it.Value, it.Value.session, 0
		for _, other := range s.requests {
			bytes += other.item.Bytes
		}
		it.Stuck = s.path.Choked() || s.path.Kbps().Time(bytes) > stuckFor
		if now > r.asked+requestLife {
			r.refuse(now, proto.TooMany)
		}
	}
	l.queue.Doubt(now)
}

// strayLimit is for all viewers together. It lets one player start at every rung at once, and play the top one.
func strayLimit(ladder plan.Ladder) *rate.Limiter {
	top := ladder[ladder.Top()]
	return rate.NewLimiter(rate.Limit(top.Bytes(time.Second)), top.Bytes(8*plan.SegmentTime))
}

// mayFetch tells whether a request may have its segment fetched. One for a live feed's past strays too.
func (r *request) mayFetch(now time.Duration) bool {
	l := r.session.link
	at := l.started.Add(now)
	if !r.session.viewer.misses.AllowN(at, 1) {
		return false
	}
	listing := l.supply.Listing(r.ref.ID().String())
	r.stray = r.stray || listing.Kind == media.Live && len(listing.Entries) > 0 && r.ref.Seq < listing.Entries[0].Seq
	return !r.stray || l.strays.AllowN(at, int(r.nominal()))
}

func (r *request) source() source {
	if r.stray {
		return r.session.link.aside
	}
	return r.session.link.supply
}
