// Package hold keeps a state on for a while after its cause has gone, and for longer each time that the cause soon returns.
package hold

import "time"

// A link that has given way has little to do, and so seems well. It tries again after leastHold, and each time that it
// has to give way again within relapseTime, after four times as long.
const leastHold, mostHold, relapseTime = time.Second, 64 * time.Second, 30 * time.Second

// Hold stays on for a while after its cause has gone.
type Hold struct {
	on          bool
	until, span time.Duration
}

// On is as of the last Review.
func (h *Hold) On() bool { return h.on }

// Review takes in whether the cause is there now.
func (h *Hold) Review(now time.Duration, cause bool) {
	switch {
	case !cause:
		h.on = now < h.until
		return
	case h.on:
	case h.span > 0 && now < h.until+relapseTime:
		h.span = min(4*h.span, mostHold)
	default:
		h.span = leastHold
	}
	h.on, h.until = true, now+h.span
}
