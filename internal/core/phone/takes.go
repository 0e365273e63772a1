package phone

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// takes is all that a viewing believes of its feed: the best statement that an origin has signed of each take. A link can
// withhold a statement or repeat an old one, but it cannot undo what another link has brought, since a statement counts only
// if it outdates the one in hand.
//
// The short name stands for the take with the highest order. Origins that have lost everything while their clocks were set back
// can give a new take a lower one. So, as in media.Current, the name also passes to a take that moves on while its holder is off the air.
// A liar could do that with old footage, so it waits until no link says otherwise.
type takes struct {
	name   media.ID // as it was tapped
	stated map[media.Take]*media.Statement
	// current is the take that the name stands for, or 0, and movedAt is when there was last news of it.
	current media.Take
	movedAt time.Duration
	// rival is a take that has moved on since the current one went off the air, or 0.
	rival media.Take
	// expired has the replays that did so once. Origins may hold such a one again, so this does not outdate its statement.
	expired map[media.Take]bool
}

// isNews tells whether a statement is worth checking.
func (ts *takes) isNews(s *media.Statement) bool {
	if isExpiry(s) && ts.expired[s.Take] {
		return false
	}
	known := ts.stated[s.Take]
	return s.Feed == ts.name.Feed && (ts.name.Take == 0 || ts.name.Take == s.Take) && (known == nil || s.Outdates(known))
}

func isExpiry(s *media.Statement) bool { return s.Removal == media.Expired && s.Kind == media.Replay }

// add takes in news that has been checked.
func (ts *takes) add(now time.Duration, s *media.Statement) {
	if isExpiry(s) {
		ts.expired[s.Take] = true
		return
	}
	known, holder := ts.stated[s.Take], ts.stated[ts.current]
	ts.stated[s.Take] = s
	switch {
	case s.Removal != media.Kept && known != nil: // no older take follows it
		s.Order = known.Order
	case s.Removal != media.Kept:
	case holder == nil || cmp.Or(cmp.Compare(s.Order, holder.Order), cmp.Compare(s.Take, holder.Take)) > 0,
		s.Take == ts.current:
		ts.current, ts.movedAt, ts.rival = s.Take, now, 0
	case known != nil && now >= ts.movedAt+media.OffAir:
		ts.rival = s.Take
	}
}

// settle gives the rival the name, once every link that has spoken of the feed names it.
func (ts *takes) settle(now time.Duration, ps *paths) {
	objects := func(a *path) bool {
		return a.status.Feed.Take != ts.rival && (a.status.Feed.Take != 0 || a.status.Lacks)
	}
	if ts.rival != 0 && !slices.ContainsFunc(ps.all, objects) {
		ts.current, ts.movedAt, ts.rival = ts.rival, now, 0
	}
}

// removed tells whether a take is known to have been withdrawn, or is a camera's and has expired.
func (ts *takes) removed(take media.Take) bool {
	s := ts.stated[take]
	return s != nil && s.Removal != media.Kept
}

// supersedes tells whether the name stands for another take than this, and one that can be played.
func (ts *takes) supersedes(take media.Take) bool {
	return ts.current != 0 && ts.current != take && !ts.removed(ts.current)
}

// fits tells whether a link's word on a take agrees with what is signed. It can then misplace a camera by a segment at most. One
// that sends whole segments is dated a segment further back.
func (ts *takes) fits(feed proto.Feed) bool {
	s := ts.stated[feed.Take]
	return s != nil && s.Removal == media.Kept && feed.Kind == s.Kind && (s.Kind == media.Replay || feed.End.Seq() == s.Front || feed.End.Seq() == s.Front-1)
}

// describe joins what is signed of a take with a camera's timing, which no origin can put on the phone's clock. That comes from
// the furthest word that fits: the last one, or a link's.
func (ts *takes) describe(now time.Duration, last proto.Feed, ps *paths) proto.Feed {
	s := ts.stated[last.Take]
	if s == nil || s.Removal != media.Kept {
		return last
	}
	feed := proto.Feed{Take: s.Take, Kind: s.Kind, End: media.PositionOf(s.Front, 0), EndAt: now, Oldest: s.Oldest}
	timed := false
	hear := func(word proto.Feed) {
		if s.Kind == media.Live && word.Take == s.Take && ts.fits(word) && (!timed || word.End >= feed.End) {
			feed.End, feed.EndAt, timed = word.End, word.EndAt, true
		}
	}
	hear(last)
	for _, a := range ps.all {
		hear(a.status.Feed)
	}
	return feed
}
