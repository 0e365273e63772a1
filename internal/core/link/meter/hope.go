package meter

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// A path that has faded is given so little that nothing would show it to have healed. So the plan is told more than was measured of one that
// has lately shown no limit. The phone is not, and the socket is not fed by it. A phone deals a path what it is known to carry, and more only as far as the
// other paths are as full. So a hope that is wrong costs a rung's worth of buffer for a moment, and never has a fan wait for one slow path.

// hope is what a path may carry beyond its estimate.
type hope struct {
	kbps plan.Kbps // 0 if there is none
	// It is next raised at retryAt, and was last doubled for want of any news at doubledAt.
	retryAt, doubledAt time.Duration

	// mostKbps is the most that has arrived over a whole segment's time. countedBytes have since countedFrom.
	mostKbps     plan.Kbps
	countedBytes int
	countedFrom  time.Duration
}

// count returns, once in a segment's time, how much of the hope the path has earned by what it carried. Without that, one whose estimate is so low that
// it is dealt less than a packet at a time could never show more.
func (h *hope) count(now time.Duration, arrived int) (earned plan.Kbps) {
	h.countedBytes += arrived
	if now < h.countedFrom+plan.SegmentTime {
		return 0
	}
	carried := plan.RateOf(h.countedBytes, now-h.countedFrom)
	h.mostKbps, h.countedFrom, h.countedBytes = max(h.mostKbps, carried), now, 0
	return min(h.kbps, 4*carried, h.mostKbps)
}

// wait follows a backlog. One with no queue may be only that of a congestion window that is still opening.
func (h *hope) wait(now time.Duration, queued bool) {
	h.retryAt = now + limitLife
	if queued {
		h.kbps = 0
	}
}

// raise follows a poll that found no backlog, on a path whose estimate was set at measured. The hope goes quickly to what the path
// has once carried. Beyond that it is twice the estimate, and grows slowly, up to the first guess.
func (h *hope) raise(now time.Duration, estimate, guess plan.Kbps, measured time.Duration) {
	if now <= h.retryAt {
		return
	}
	was := max(estimate, h.kbps)
	h.kbps, h.retryAt = max(h.kbps, min(4*was, h.mostKbps), min(2*estimate, guess)), now+limitLife
	if now > max(measured, h.doubledAt)+forgetAfter {
		h.kbps, h.doubledAt = max(h.kbps, min(2*was, guess)), now
	}
}
