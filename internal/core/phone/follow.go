package phone

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// These are all the ways in which a viewing moves other than by playing. It goes only where an origin's statement says that
// there is something to play (takes.go), and only a statement ends it early.

const (
	// leaveAfter is how long a viewing waits before it gives up what it was waiting for.
	leaveAfter = plan.Slot
	// disputeTime is the same for a seek to footage that one origin lacks and another has said that it holds. That one may have gone since.
	disputeTime = 2 * leaveAfter
	// mostLag is how much further behind the camera than its aim a live viewing plays on. On full links it could never catch up.
	// A live seek may start seekLag further back still.
	mostLag, seekLag = plan.SegmentTime, 3 * plan.SegmentTime
)

// identify takes the first word of any link for what the tap was for, if that fits what is signed, and tells whether this is that.
func (v *viewing) identify(feed proto.Feed) bool {
	if !v.takes.fits(feed) {
		return false
	}
	first, live := v.feed.Take == 0 && feed.Take == v.takes.current, feed.Kind == media.Live
	if first {
		v.feed = feed
	}
	if first && live {
		v.next = media.PositionOf(min(feed.Start, feed.End.Seq()), 0)
	}
	// A link that heard the tap a moment later is sending the next segment for it.
	if live && len(v.segments) == 1 && feed.Take == v.feed.Take && feed.Start == v.next.Seq()+1 {
		v.set(1, v.segments[0].Choice)
	}
	return first
}

// follow keeps the viewing on its feed. If it moves, it returns the bytes that it has dropped.
func (v *viewing) follow(c *clock, ps *paths, aim time.Duration) (dropped int, moved bool) {
	v.feed = v.takes.describe(c.now, v.feed, ps)
	stale := slices.IndexFunc(v.segments, func(s *segment) bool {
		at := v.start(slices.Index(v.segments, s))
		return at >= v.next && s.parts[0].Whole && v.plays(c.now, at) > s.parts[0].done+proto.MostBuffer-proto.MostQuiet
	})
	n, stated := len(v.segments), v.takes.stated[v.feed.Take]
	switch {
	case v.leaves(c):
		v.left[v.feed.Take] = v.played
		dropped = v.drop(0, n)
		staysBehind, filmed := v.rewound && v.started && v.feed.Kind == media.Live, v.feed.FilmedAt(v.next)
		v.feed = v.takes.describe(c.now, proto.Feed{Take: v.takes.current}, ps)
		v.played, v.cued, v.trustedUntil = v.left[v.feed.Take], false, 0
		seq := v.liveStart(c.now, aim)
		if same := v.feed.End - media.Position((v.feed.EndAt-filmed)/media.PartTime); staysBehind {
			seq = min(seq, max(same.Seq(), v.feed.Oldest))
		}
		v.skip(max(seq, (v.played + media.Parts - 1).Seq()))
		return dropped, true
	case v.takes.removed(v.feed.Take): // a camera that is watched by its short name will have another take
		v.ended = (stated.Kind == media.Replay || v.takes.name.Take != 0) && (v.started || v.informed(c, ps))
		return v.drop(0, n), n > 0
	case stale >= 0: // stalls have put it further ahead than a buffer may reach
		return v.set(stale, v.segments[stale].Choice), true
	case v.feed.Take == 0 && n > 0 && c.reached(v.due) && c.reached(v.segments[0].Requested+plan.SegmentTime): // no link has answered, so it taps anew
		v.number, v.blind = v.number+1, nil
		return v.skip(0), true
	case v.feed.Kind == media.Replay: // it plays in order, and so can only wait
		v.ended = v.next >= v.feed.End
	case stated != nil:
		if seq := v.belongsAt(c, ps, stated, aim); seq != v.next.Seq() {
			return v.skip(seq), true
		}
	}
	return 0, false
}

// superseded tells whether the viewing is to fetch no more of its take. One that the fan chose, and a replay that has begun, are played out.
func (v *viewing) superseded() bool {
	chosen := v.cued && (v.rewound || !v.started) || v.feed.Kind == media.Replay && v.started
	return v.feed.Take != 0 && !chosen && v.takes.supersedes(v.feed.Take)
}

// leaves tells whether to go to the feed's current take now. What is in hand is played first, unless it is in doubt.
func (v *viewing) leaves(c *clock) bool {
	switch {
	case v.superseded():
		return v.doubted || len(v.segments) == 0 || !v.segments[0].parts[v.next.Index()].Whole
	case !v.takes.supersedes(v.feed.Take) || v.feed.Kind == media.Replay && v.started:
		return false
	case v.started:
		return c.reached(v.due)
	}
	return c.reached(v.due + leaveAfter)
}

// informed tells whether the links have had their say. Until then the only statement in hand may be an old one, by which the
// camera has not got so far, or one of a take that is not the name's.
func (v *viewing) informed(c *clock, ps *paths) bool {
	return ps.answered() || c.reached(v.due+leaveAfter)
}

// liveStart is the seq at which a tap would start, if it came when the player has played all that it has.
func (v *viewing) liveStart(now, aim time.Duration) int {
	return v.feed.StartAt(now, max(0, aim-max(0, v.due-now)))
}

// belongsAt is the seq that a viewing of a camera should be playing. One that was rewound stays where it is, unless that is not
// yet filmed, or the origins no longer have it. A live seek is held to its point until that is on the screen, or 8 s behind a tap's start.
func (v *viewing) belongsAt(c *clock, ps *paths, stated *media.Statement, aim time.Duration) int {
	seq, live := v.next.Seq(), v.liveStart(c.now, aim)
	stays := v.rewound || v.cued && !v.started && live <= seq+proto.MaxWishes
	stalled, lag := c.reached(v.due), v.next.Until(media.PositionOf(stated.Front, 0))+max(0, v.due-c.now)-aim
	if v.started && !v.rewound && lag <= 0 { // a live seek has caught up, and is now like a tap
		v.cued = false
	}
	if v.cued {
		lag -= seekLag
	}
	// A fan who waits for a place keeps to where a tap would start. One let in on an older segment would soon give that up, and start twice.
	queues := v.stalled(c.now) >= plan.SegmentTime && ps.granted(c.now).Grant.Waiting
	switch {
	case !stays && (live > seq+1 && (stalled || lag > mostLag) || live > seq && queues):
		return stated.HeldFrom(live)
	case !stalled || len(v.segments) > 0 && v.segments[0].parts[v.next.Index()].Whole:
	case stated.HeldFrom(seq) > seq:
		return v.pastGap(c, ps, stated, live)
	case !v.started && seq > stated.Front+1 && ps.filming(c.now, v.feed.Take) && v.informed(c, ps): // a stopped camera is waited for
		return live
	case v.started && v.next.Index() > 0 && v.segments[0].Rung > 0 && v.feed.End.Seq() > seq && c.reached(v.due+leaveAfter-v.stalls):
		return seq + 1 // its rung cannot change, but the next segment's can
	}
	return seq
}

// pastGap is where to go from a seq that the best statement lacks. That is one origin's word, so any other's is heard first.
func (v *viewing) pastGap(c *clock, ps *paths, stated *media.Statement, live int) int {
	seq, wait := v.next.Seq(), disputeTime
	if v.started { // it has asked ahead
		wait = leaveAfter
	} else if !v.informed(c, ps) {
		return seq
	}
	past := stated.HeldFrom(seq)
	if seq < stated.Oldest { // the oldest is about to leave the window too
		past = stated.HeldFrom(min(stated.Oldest+1, live))
	}
	if d := v.takes.dissents[v.feed.Take]; d.Disputes(stated) && d.StillFrom(seq, stated) < d.Front && !c.reached(v.due+wait) {
		return min(past, d.StillFrom(seq, stated))
	}
	return past
}

// skip moves to the start of a seq, and returns the bytes that it has dropped. Only a move forwards keeps any segment.
func (v *viewing) skip(seq int) (dropped int) {
	passed := len(v.segments)
	if seq > v.next.Seq() {
		passed = min(passed, seq-v.next.Seq())
	}
	dropped = v.drop(0, passed)
	v.lost -= max(0, v.next.Until(media.PositionOf(seq, 0)))
	v.undealt = v.undealt || v.cut != 0
	v.next, v.stalls, v.lead, v.cut = media.PositionOf(seq, 0), 0, 0, 0
	return dropped
}
