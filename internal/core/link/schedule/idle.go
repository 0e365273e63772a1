package schedule

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// Idle capacity costs other viewers nothing, but without a limit a whole row could watch on one ticket, by taking turns
// on its connections. What sets one viewer apart from many, at any rung, is that it plays one second of video a second.
// So an account counts all that it is sent in playing time, and gets idle capacity only while it is no further ahead
// than one screen could be. Its entitlement does not depend on this: at worst it is served as on a full link.

const (
	// perSegment is the time in which a screen is taken to use up a segment. It is a fifth less than the segment
	// lasts, which leaves room for pieces that are sent twice, and for refilling a buffer.
	perSegment = plan.SegmentTime * 4 / 5
	// mostAhead is 20 segments. ffmpeg opens two of each of six rungs before it plays, hls.js buffers 15, and a tap
	// throws away up to three.
	mostAhead = 20 * perSegment
	// onePhone is the most connections that one phone has: a new one, and the one that it replaces. A ticket that is
	// on more at once gets no head start either.
	onePhone = 2
)

func (a *Account) mayUseIdle(now time.Duration) bool {
	return a.Connections <= onePhone && a.playedAt < now+mostAhead
}

// play counts a part of a segment as sent. The count stops one segment past the limit. That covers the chunk which
// crosses it, and keeps what is sent within the entitlement from running up a debt without end.
func (a *Account) play(now time.Duration, bytes, segmentBytes int) {
	a.playedAt = min(a.playedWith(now, bytes, segmentBytes), now+mostAhead+perSegment)
}

// idleWait is how long it takes until the viewer may have been sent a part of a segment with idle capacity.
func (a *Account) idleWait(now time.Duration, bytes, segmentBytes int) time.Duration {
	return max(0, a.playedWith(now, bytes, segmentBytes)-now-mostAhead)
}

func (a *Account) playedWith(now time.Duration, bytes, segmentBytes int) time.Duration {
	return max(a.playedAt, now) + perSegment*time.Duration(bytes)/time.Duration(max(segmentBytes, bytes, 1))
}
