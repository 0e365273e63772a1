package pathrate

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// A path that has faded is given so little that nothing would show it to have healed. So the plan is told more than was measured of one that
// has lately shown no limit. The phone is not, and the socket is not fed by it. A phone deals a path what it is known to carry, and more only as far as the
// other paths are as full. So a wrong overestimate briefly drains the buffer, and never has a fan wait for one slow path.

// overestimate is what a path may carry beyond its estimate.
type overestimate struct {
	kbps plan.Kbps // 0 if there is none
	// It is next raised at retryAt, and was last doubled for want of any news at doubledAt.
	retryAt, doubledAt time.Duration

	// mostKbps is the most that has arrived over a whole segment's time. countedBytes have since countedFrom.
	mostKbps     plan.Kbps
	countedBytes int
	countedFrom  time.Duration
}

// count returns, once in a segment's time, how much of the overestimate the path has earned by what it carried. Without that, one whose estimate is so low that
// it is dealt less than a packet at a time could never show more.
func (o *overestimate) count(now time.Duration, arrived int) (earned plan.Kbps) {
	o.countedBytes += arrived
	if now < o.countedFrom+plan.SegmentTime {
		return 0
	}
	carried := plan.RateOf(o.countedBytes, now-o.countedFrom)
	o.mostKbps, o.countedFrom, o.countedBytes = max(o.mostKbps, carried), now, 0
	return min(o.kbps, 4*carried, o.mostKbps)
}

// wait follows a backlog. One with no queue may be only that of a congestion window that is still opening.
func (o *overestimate) wait(now time.Duration, queued bool) {
	o.retryAt = now + limitLife
	if queued {
		o.kbps = 0
	}
}

// raise follows a poll that found no backlog, on a path whose estimate was set at measured. The overestimate goes quickly to what the path
// has once carried. Beyond that it is twice the estimate, and grows slowly, up to the first guess.
func (o *overestimate) raise(now time.Duration, estimate, guess plan.Kbps, measured time.Duration) {
	if now <= o.retryAt {
		return
	}
	was := max(estimate, o.kbps)
	o.kbps, o.retryAt = max(o.kbps, min(4*was, o.mostKbps), min(2*estimate, guess)), now+limitLife
	if now > max(measured, o.doubledAt)+forgetAfter {
		o.kbps, o.doubledAt = max(o.kbps, min(2*was, guess)), now
	}
}
