package programme

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/phone/paths"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// takes is all that a viewing believes of its feed: the best statement that an origin has signed of each take. A link can
// withhold a statement or repeat an old one, but it cannot undo what another link has brought, since a statement counts only
// if it outdates the one in hand.
type takes struct {
	Name   media.ID // as it was tapped
	Stated map[media.Take]*media.Statement
	// Dissents has, for a take, one that had footage which the best lacked (media.Statement.Disputes).
	Dissents map[media.Take]*media.Statement
	// expiries has the first of each take, which is only a reason to ask the origins. Its time says nothing, since they may have lost theirs.
	expiries map[media.Take]*media.Statement
	// attested has the origins' answers to challenges, and unasked the best statements that have come since the last one (challenge.go).
	attested map[media.Take]attested
	unasked  []*media.Statement
	// playing is the take that is on the screen and in no dispute, or 0.
	playing media.Take
	// Current is the take that the name stands for, or 0.
	Current media.Take
	// TrustedUntil is until when the viewing plays on in a dispute, and challengeAt the earliest that it next asks the origins.
	TrustedUntil, challengeAt time.Duration
	challenge                 *proto.Challenge // its last, or nil
}

func newTakes(name string) takes {
	return takes{
		Name: media.ParseID(name), Stated: map[media.Take]*media.Statement{}, Dissents: map[media.Take]*media.Statement{},
		expiries: map[media.Take]*media.Statement{}, attested: map[media.Take]attested{},
	}
}

// isNews tells whether a statement is worth checking.
func (ts *takes) isNews(s *media.Statement) bool {
	known := ts.Stated[s.Take]
	switch {
	case s.Feed != ts.Name.Feed || ts.Name.Take != 0 && ts.Name.Take != s.Take:
		return false
	case s.Removal == media.Expired:
		return ts.expiries[s.Take] == nil
	}
	return known == nil || s.Outdates(known) || s.IsDissent(known, ts.Dissents[s.Take])
}

// hear takes in news that has been checked.
func (ts *takes) hear(s *media.Statement) {
	if s.Removal == media.Expired {
		ts.expiries[s.Take] = s
	} else {
		ts.add(s)
	}
}

// add believes a statement.
func (ts *takes) add(s *media.Statement) {
	if known := ts.Stated[s.Take]; known != nil {
		if !s.Outdates(known) {
			ts.Dissents[s.Take] = s
			return
		}
		if known.IsDissent(s, ts.Dissents[s.Take]) {
			ts.Dissents[s.Take] = known
		}
		s.Order, s.AsOf = max(s.Order, known.Order), max(s.AsOf, known.AsOf) // so that no older take follows one that is removed
	}
	ts.Stated[s.Take] = s
	ts.unasked = append(slices.DeleteFunc(ts.unasked, func(other *media.Statement) bool { return other.Take == s.Take }), s)
}

// choose gives the name to a take. One that is disputed gets it only for want of any other, and is then fetched but not played.
func (ts *takes) choose(now time.Duration, ps *paths.Set) {
	ts.Current = cmp.Or(
		ts.best(func(s *media.Statement) bool { return !ts.disputed(now, s, ps) }),
		ts.best(func(*media.Statement) bool { return true }),
	)
}

// best is the take with the highest order among those that count and are on the air. That is media.Current, in the origins' time.
func (ts *takes) best(counts func(*media.Statement) bool) media.Take {
	var latest media.Instant
	for _, s := range ts.Stated {
		if s.Kind == media.Live && counts(s) {
			latest = max(latest, s.AsOf)
		}
	}
	best := &media.Statement{}
	for _, s := range ts.Stated {
		onAir := s.Kind == media.Replay || s.AsOf.Add(media.OffAir) > latest
		if s.Removal != media.Kept { // it keeps the name until another is filmed
			onAir = s.Take == ts.Current && (s.Kind == media.Replay || s.AsOf == latest)
		}
		if onAir && counts(s) && cmp.Or(cmp.Compare(s.Order, best.Order), cmp.Compare(s.Take, best.Take)) > 0 {
			best = s
		}
	}
	return best.Take
}

// Removed tells whether a take is known to have been withdrawn, or to have expired.
func (ts *takes) Removed(take media.Take) bool {
	s := ts.Stated[take]
	return s != nil && s.Removal != media.Kept
}

// mayHaveExpired tells whether a take has an expiry that has yet to be attested.
func (ts *takes) mayHaveExpired(take media.Take) bool {
	return ts.expiries[take] != nil && !ts.Removed(take)
}

// expire believes an expiry that an origin has just attested. For this viewing it is as final as a withdrawal, since no statement's time
// can show that the replay is held again.
func (ts *takes) expire(take media.Take) {
	expiry := ts.expiries[take]
	expiry.Removal = media.Withdrawn
	ts.add(expiry)
}

// Supersedes tells whether the name stands for another take than this, and one that can be played.
func (ts *takes) Supersedes(take media.Take) bool {
	return ts.Current != 0 && ts.Current != take && !ts.Removed(ts.Current)
}

// After is the take that ended next after a superseded one, or else the current one.
func (ts *takes) After(take media.Take) media.Take {
	own, next := ts.Stated[take], ts.Stated[ts.Current]
	for _, other := range slices.Sorted(maps.Keys(ts.Stated)) {
		if s := ts.Stated[other]; own != nil && s.Kind == media.Live && s.Removal == media.Kept && own.AsOf < s.AsOf && s.AsOf < next.AsOf {
			next = s
		}
	}
	return next.Take
}

// Fits tells whether a link's word on a take agrees with what is signed. It can then misplace a camera by a segment at most. One
// that sends whole segments is dated a segment further back.
func (ts *takes) Fits(feed proto.Feed) bool {
	s := ts.Stated[feed.Take]
	return s != nil && s.Removal == media.Kept && feed.Kind == s.Kind && feed.Cadence == s.Cadence && (s.Kind == media.Replay || feed.Front() == s.Front || feed.Front() == s.Front-1)
}

// Describe joins what is signed of a take with a camera's timing, which no origin can put on the phone's clock. That comes from
// the furthest word that fits: the last one, or a link's. Links have none of a take that has been replaced, but the statements say how much older it is.
func (ts *takes) Describe(now time.Duration, last proto.Feed, ps *paths.Set) proto.Feed {
	s := ts.Stated[last.Take]
	if s == nil || s.Removal != media.Kept {
		return last
	}
	feed := proto.Feed{Take: s.Take, Kind: s.Kind, Cadence: s.Cadence, End: s.Cadence.At(s.Front, 0), EndAt: now, Oldest: s.Oldest}
	timed := false
	hear := func(word proto.Feed) {
		if s.Kind == media.Live && word.Take == s.Take && ts.Fits(word) && (!timed || word.End >= feed.End) {
			feed.End, feed.EndAt, timed = word.End, word.EndAt, true
		}
	}
	hear(last)
	for _, a := range ps.All {
		hear(a.Status.Feed)
	}
	if next := ts.Stated[ts.Current]; s.Kind == media.Live && ts.Supersedes(s.Take) && next != nil && next.Kind == media.Live {
		feed.EndAt = min(feed.EndAt, now-next.AsOf.Sub(s.AsOf)+feed.Time(feed.End-feed.At(s.Front, 0)))
	}
	return feed
}
