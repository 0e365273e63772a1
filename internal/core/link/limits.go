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
	// messagesPerDownload is what a stock player's request counts for: as much as a phone's tap.
	messagesPerDownload = 3
	// A viewer may make a link fetch segments only about as often as a fan can play them, and as many again ahead.
	missesPerSecond, missBurst = 2, 12
	// requestLife bounds the time for which a request keeps its segment in memory.
	requestLife = 10 * time.Second
	// stuckFor is the time that a path must need for its requests for them to count as stuck.
	stuckFor = 2 * plan.SegmentTime
	// mostWaited is the longest wait that one report can tell of.
	mostWaited = 10 * time.Second
)

// dated is a reading of the link's clock as package rate takes it.
func dated(now time.Duration) time.Time { return time.Unix(0, 0).Add(now) }

func full(now time.Duration, limit *rate.Limiter) bool {
	return limit.TokensAt(dated(now)) >= float64(limit.Burst())
}

// liars is how many of the link's viewers may lie together without being believed.
func (l *Link) liars() int { return len(l.viewers) / 12 }

// police ends the requests that have had their time, and has the queue see through those that are going nowhere.
func (l *Link) police(now time.Duration) {
	for _, it := range slices.Clone(l.queue.Items()) {
		r, p, bytes := it.Value, it.Value.path, 0
		for _, other := range p.requests {
			bytes += other.item.Bytes
		}
		it.Stuck = p.meter.Choked() || p.meter.Kbps().Time(bytes) > stuckFor
		if now > r.asked+requestLife {
			r.refuse(now, proto.TooMany)
		} else if r.whole == nil && now > r.asked+fetchWithin {
			r.refuse(now, proto.NoSegment)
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
	l := r.path.link
	at := dated(now)
	if !r.path.viewer.misses.AllowN(at, 1) {
		return false
	}
	listing := l.Segments.Listing(r.ref.ID().String())
	r.stray = r.stray || listing.Kind == media.Live && len(listing.Entries) > 0 && r.ref.Seq < listing.Entries[0].Seq
	return !r.stray || l.strays.AllowN(at, int(r.nominal()))
}
