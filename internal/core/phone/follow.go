package phone

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/phone/clock"
	"github.com/kestrel-fabric/kestrel/internal/core/phone/fetch"
	"github.com/kestrel-fabric/kestrel/internal/core/phone/paths"
	"github.com/kestrel-fabric/kestrel/internal/core/phone/playout"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// These are all the ways in which a viewing moves other than by playing. It goes only where an origin's statement says that
// there is something to play, and only a statement ends it early.

const (
	// leaveAfter is how long a viewing waits before it gives up what it was waiting for.
	leaveAfter = plan.Slot
	// restWithin is about the further stall that it takes to finish a segment on a path that has just come back.
	restWithin = 300 * time.Millisecond
	// disputeTime is the same for a seek to footage that one origin lacks and another has said that it holds. That one may have gone since.
	disputeTime = 2 * leaveAfter
	// slowerSeqs covers the longest delay_ms of 10 s, the seq that has begun, and one for a camera that sends whole segments.
	slowerSeqs = 7
	// mostLag is how much further behind the camera than its aim a live viewing plays on. On full links it could never catch up.
	// A live seek may start seekLag further back still.
	mostLag, seekLag = plan.SegmentTime, 3 * plan.SegmentTime
)

// identify takes the first word of any link for what the tap was for, if that fits what is signed, and tells whether this is that.
func (v *viewing) identify(feed proto.Feed) bool {
	if !v.takes.Fits(feed) {
		return false
	}
	first, live := v.Feed.Take == 0 && feed.Take == v.takes.Current, feed.Kind == media.Live
	if first {
		v.Describe(feed)
	}
	if first && live {
		v.Next = feed.At(min(feed.Start, feed.Front()), 0)
	}
	// A link that heard the tap a moment later is sending the next segment for it.
	if live && len(v.Segments) == 1 && feed.Take == v.Feed.Take && feed.Start == v.Seq()+1 && v.CanMean(v.Segments[0].Choice, 1) {
		v.Set(1, v.Segments[0].Choice)
	}
	return first
}

// hearFeed reads a path's statements, and then its link's word on the feed.
func (p *Phone) hearFeed(c *clock.Clock, from *paths.Path) {
	if v := &p.viewing; v.takes.ReadStatements(c, from) && v.identify(from.Status.Feed) {
		v.doubted = v.doubts(c)
		p.paths.Outdate()
	}
}

func (v *viewing) doubts(c *clock.Clock) bool { return v.takes.Doubts(c, v.progress(c.Now)) }

// follow keeps the viewing on its feed.
func (p *Phone) follow(c *clock.Clock) {
	p.aim.Delay = max(cmp.Or(p.paths.LiveDelay(), p.aim.Delay), proto.LeastFeedDelay)
	v := &p.viewing
	v.takes.Review(c.Now)
	v.doubted = v.doubts(c) || v.doubted && v.superseded()
	take := v.Feed.Take
	if v.move(c, p.paths, &p.aim) {
		p.paths.Outdate()
	}
	if v.Feed.Take == take {
		return
	}
	if v.doubted = v.doubts(c); !v.Started { // a link that answered the tap with another take counts as lacking this one, until its next status
		for _, a := range p.paths.All {
			named := a.Status.Feed.Take // a link that names this one lacked, if anything, the one that was left
			a.Status.Lacks = named == take || a.Status.Lacks && named != v.Feed.Take
		}
		p.paths.Regrade(c, true)
	}
}

// move tells whether the viewing has had to.
func (v *viewing) move(c *clock.Clock, ps *paths.Set, aim *playout.Aim) bool {
	v.Describe(v.takes.Describe(c.Now, v.Feed, ps))
	if v.Feed.End <= v.Next && v.stalled(c.Now) >= plan.SegmentTime {
		v.outageAt = v.Due
	}
	stale := slices.IndexFunc(v.Segments, func(s *fetch.Segment) bool {
		at := v.Start(slices.Index(v.Segments, s))
		return at >= v.Next && s.Parts[0].Whole && v.Plays(c.Now, at) > s.Parts[0].Done+proto.MostBuffer-proto.MostQuiet
	})
	n, stated := len(v.Segments), v.takes.Stated[v.Feed.Take]
	switch {
	case v.leaves(c, ps):
		v.left[v.Feed.Take] = v.played
		v.Drop(0, n)
		staysBehind, filmed := v.Rewound && v.Started && v.Feed.Kind == media.Live, v.Feed.FilmedAt(v.Next)
		next := v.takes.Current
		if staysBehind {
			next = v.takes.After(v.Feed.Take)
		}
		v.Describe(v.takes.Describe(c.Now, proto.Feed{Take: next}, ps))
		v.played, v.Cued, v.takes.TrustedUntil = v.left[next], next != v.takes.Current, 0
		seq := v.liveStart(c.Now, aim)
		if same := v.Feed.End - v.Feed.In(v.Feed.EndAt-filmed); staysBehind {
			seq = min(seq, max(v.Feed.Seq(same), v.Feed.Oldest))
		}
		v.Skip(max(seq, v.Feed.Seq(v.played+v.Feed.At(1, -1))))
		return true
	case v.takes.Removed(v.Feed.Take): // a camera that is watched by its short name will have another take
		v.ended = (stated.Kind == media.Replay || v.takes.Name.Take != 0) && (v.Started || v.informed(c, ps))
		v.Drop(0, n)
		return n > 0
	case stale >= 0: // stalls have put it further ahead than a buffer may reach
		v.Set(stale, v.Segments[stale].Choice)
		return true
	case v.Feed.Take == 0 && n > 0 && c.Reached(v.Due) && c.Reached(v.Segments[0].Requested+plan.SegmentTime+2*ps.Nearest()): // no link has answered, so it taps anew
		v.TapAgain()
		return true
	case v.Feed.Kind == media.Replay: // it plays in order, and so can only wait
		v.ended = v.Next >= v.Feed.End
	case stated != nil:
		if seq := v.belongsAt(c, ps, stated, aim); seq != v.Seq() {
			v.Skip(seq)
			return true
		}
	}
	return false
}

// superseded tells whether the viewing is to fetch no more of its take. One that the fan chose, and a replay that has begun, are played out.
func (v *viewing) superseded() bool {
	chosen := v.Cued && (v.Rewound || !v.Started) || v.Feed.Kind == media.Replay && v.Started
	return v.Feed.Take != 0 && !chosen && v.takes.Supersedes(v.Feed.Take)
}

// leaves tells whether to go to a later take now. What is in hand is played first, unless it is in doubt.
func (v *viewing) leaves(c *clock.Clock, ps *paths.Set) bool {
	switch {
	case v.superseded():
		return v.doubted || !v.HasNext()
	case !v.takes.Supersedes(v.Feed.Take) || v.Feed.Kind == media.Replay && v.Started:
		return false
	case v.played > 0:
		return c.Reached(v.Due)
	case !v.Started && v.takes.Stated[v.takes.Current].Kind == media.Live && !ps.Filming(c.Now, v.takes.Current):
		return false // the take that was sought may be the later one, which the links have yet to hear of
	}
	return c.Reached(v.Due + leaveAfter)
}

// informed tells whether the links have had their say. Until then the only statement in hand may be an old one, by which the
// camera has not got so far, or one of a take that is not the name's.
func (v *viewing) informed(c *clock.Clock, ps *paths.Set) bool {
	return ps.Answered() || c.Reached(v.Due+leaveAfter)
}

// liveStart is the seq that is due on the screens when the player has played all that it has. Only a viewing that has shown nothing
// can land within it. Any other starts at its key frame, and so needs no extra.
func (v *viewing) liveStart(now time.Duration, aim *playout.Aim) int {
	delay := aim.At(now)
	if v.Started {
		delay = aim.Delay
	}
	if v.Started && v.outageAt == v.Due { // from a whole segment further back, it would leave out picture again some seconds later
		delay = delay * 7 / 10
	}
	return v.Feed.StartAt(now, max(0, delay-max(0, v.Due-now)))
}

// belongsAt is the seq that a viewing of a camera should be playing. One that was rewound stays where it is, unless that is not
// yet filmed, or the origins no longer have it. A live seek is held to its point until that is on the screen, or 8 s behind a tap's start.
func (v *viewing) belongsAt(c *clock.Clock, ps *paths.Set, stated *media.Statement, aim *playout.Aim) int {
	seq, live := v.Seq(), v.liveStart(c.Now, aim)
	stays := v.Rewound || v.Cued && !v.Started && live <= seq+proto.MaxWishes
	stalled, lag := c.Reached(v.Due), v.Feed.Time(v.Feed.At(stated.Front, 0)-v.Next)+max(0, v.Due-c.Now)-aim.At(c.Now)
	if v.Started && !v.Rewound && lag <= 0 { // a live seek has caught up, and is now like a tap
		v.Cued = false
	}
	if v.Cued {
		lag -= seekLag
	}
	// A fan who waits for a place keeps to where a tap would start. One let in on an older segment would soon give that up, and start twice.
	queues := v.stalled(c.Now) >= plan.SegmentTime && ps.Granted(c.Now).Grant.Waiting
	switch {
	case !stays && (live > seq+1 && (stalled || lag > mostLag) || live > seq && queues):
		return stated.HeldFrom(live)
	case v.HasNext():
	case stated.HeldFrom(seq) > seq:
		return v.pastGap(c, ps, stated, live)
	case !stalled:
	case !v.Started && seq > stated.Front+v.awaitedSeqs() && ps.Filming(c.Now, v.Feed.Take) && v.informed(c, ps): // a stopped camera is waited for
		return live
	case v.Started && v.Index() > 0 && v.Segments[0].Rung > 0 && v.Feed.Front() > seq && c.Reached(v.Due+v.patience(c.Now, ps)-v.Stalls):
		return seq + 1 // its rung cannot change, but the next segment's can
	}
	return seq
}

// patience is the stall for which a viewing gives up the rest of a segment. What it leaves out beyond that stall is one more wait, since the next
// segment cannot play early. That is worth it on a slow path, but one that was only interrupted will soon bring the rest.
func (v *viewing) patience(now time.Duration, ps *paths.Set) time.Duration {
	if ps.Interrupted(now) {
		return max(leaveAfter, v.Feed.Time(v.Start(1)-v.Next)-restWithin)
	}
	return leaveAfter
}

// awaitedSeqs is how far ahead of its camera a seek may wait. A rewound one may have its instant from a camera whose pictures come sooner.
func (v *viewing) awaitedSeqs() int {
	if v.Rewound {
		return slowerSeqs
	}
	return 1
}

// pastGap is where to go from a seq that the best statement lacks. That is one origin's word, so any other's is heard first.
func (v *viewing) pastGap(c *clock.Clock, ps *paths.Set, stated *media.Statement, live int) int {
	seq, wait := v.Seq(), disputeTime
	if v.Started { // it has asked ahead
		wait = leaveAfter
	}
	lost := v.Started && v.NobodyHasNext(c)
	if !lost && (!c.Reached(v.Due) || !v.Started && !v.informed(c, ps)) {
		return seq
	}
	past := stated.HeldFrom(seq)
	if seq < stated.Oldest { // the oldest is about to leave the window too
		past = stated.HeldFrom(min(stated.Oldest+1, live))
	}
	if d := v.takes.Dissents[v.Feed.Take]; !lost && d.Disputes(stated) && d.StillFrom(seq, stated) < d.Front && !c.Reached(v.Due+wait) {
		return min(past, d.StillFrom(seq, stated))
	}
	return past
}
