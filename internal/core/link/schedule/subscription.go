package schedule

import (
	"slices"
	"time"
	"unique"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// Subscription is what a path's phone has subscribed to, less what has been sent. Its times are on the link's clock, and only its
// methods change it.
//
// A subscription crosses with pieces that are on their way. It says which piece the phone had seen last, so the link takes
// the later ones off it, and keeps no other memory of what it has sent. A phone can thus ask again for a piece that it had
// to drop, and is never sent one twice unless it does.
type Subscription struct {
	Viewing           int
	Feed              string
	Rewound           bool
	HeardAt, TappedAt time.Duration
	// Take is zero until the link knows what a tap is for. The seqs of the requests then count from start.
	Take  media.Take
	start int
	// Tapped is what the link took this viewing's tap for, so that a tap that is sent again means the same.
	Tapped proto.Feed

	// name is Feed without a take. All paths share its bytes, so they are in the cache whenever a segment is looked up.
	name             unique.Handle[string]
	behind, partTime time.Duration
	requests         []request     // in the phone's order
	cadence          media.Cadence // by which they count parts, each of which plays for partTime
	nextSeq          int           // after the last that was requested
	sides            media.Tracks  // that the fan wants

	// uncached says that this viewing has asked for a rung that a link with no origin can neither find nor get from its parent.
	// lackingSince, unless it is 0, is since when a higher rung has been requested and no part has come.
	uncached     bool
	lackingSince time.Duration

	numbered int    // the pieces sent
	unseen   []sent // the last of them, in order, as far as the phone may not have had them
}

// request is for some slices of one segment.
type request struct{ proto.Wish }

// firstPart is the first of a request that has slices to be sent, and the number of its parts if there is none.
func (s *Subscription) firstPart(r *request) int {
	index := 0
	for index < s.cadence.Parts() && r.Slices[index] == 0 {
		index++
	}
	return index
}

func (s *Subscription) owes(r *request) bool { return s.firstPart(r) < s.cadence.Parts() }

// recount puts the requests in the take's own cadence, of which a phone that has just tapped knows nothing.
func (s *Subscription) recount(to media.Cadence) {
	if to == s.cadence {
		return
	}
	for i := range s.requests {
		was := s.requests[i].Slices
		for index := range to.Parts() {
			s.requests[i].Slices[index] = was[to.IndexIn(s.cadence, index)]
		}
	}
	s.cadence, s.partTime = to, s.partTime*time.Duration(s.cadence.Parts())/time.Duration(to.Parts())
}

type sent struct {
	ref     media.Ref
	cadence media.Cadence
	index   int
	slices  media.Slices
}

// mostUnseen is a piece for each part that can be requested, and as many again for parts that went in several.
func mostUnseen(c media.Cadence) int { return 2 * proto.MaxWishes * c.Parts() }

// Replace takes in a subscription. toLink turns its times into the link's.
func (s *Subscription) Replace(now time.Duration, m *proto.Subscription, toLink time.Duration) {
	if m.Viewing != s.Viewing || m.Feed != s.Feed {
		s.name = unique.Make(media.ParseID(m.Feed).Feed)
		s.TappedAt, s.uncached, s.lackingSince = now, false, 0
		s.Viewing, s.Feed, s.Tapped, s.unseen = m.Viewing, m.Feed, proto.Feed{}, nil
	}
	s.unseen = s.unseen[len(s.unseen)-min(max(s.numbered-m.Seen, 0), len(s.unseen)):]
	s.behind, s.partTime, s.HeardAt = max(m.Behind, 0), min(max(m.PartTime, 0), proto.MostBuffer), now
	s.Take, s.start, s.requests, s.Rewound = m.Take, 0, s.requests[:0], m.Rewound
	s.cadence, s.sides = m.Cadence, m.Sides
	for _, r := range m.Wishes {
		r.Plays += toLink
		s.requests, s.nextSeq = append(s.requests, request{r}), r.Seq+1
	}
	if s.Take != 0 {
		s.subtractUnseen()
	}
}

// resolve works out what a tap is for, and is false while that cannot be told. A camera that seems to have stopped may only
// be out of this link's hearing, and the viewing would then start in the past.
func (s *Subscription) resolve(now time.Duration, store Store, liveDelay time.Duration) bool {
	if s.Take != 0 || s.Feed == "" {
		return true
	}
	if s.Tapped.Take == 0 {
		feed := store.Feed(s.Feed)
		if !Startable(now, feed) {
			return false
		}
		feed.Start = feed.StartAt(now, feed.DelayOr(liveDelay)+s.behind)
		s.Tapped = feed
	}
	s.Take, s.start = s.Tapped.Take, s.Tapped.Start
	s.subtractUnseen()
	return true
}

// Startable tells whether a feed is a replay, or a camera that is being filmed.
func Startable(now time.Duration, feed proto.Feed) bool {
	return feed.Take != 0 && (feed.Kind != media.Live || now <= feed.EndAt+proto.SilentAfter)
}

func (s *Subscription) subtractUnseen() {
	for i := range s.requests {
		r := &s.requests[i]
		ref := s.ref(r)
		for _, piece := range s.unseen {
			if piece.ref == ref {
				s.recount(piece.cadence)
				r.Slices[piece.index] &^= piece.slices
			}
		}
	}
}

// ID names its take.
func (s *Subscription) ID() media.ID {
	if s.Feed == "" {
		return media.ID{Take: s.Take}
	}
	return media.ID{Feed: s.name.Value(), Take: s.Take}
}

func (s *Subscription) ref(r *request) media.Ref { return s.ID().Ref(s.start+r.Seq, r.Rung) }

// plays is when the phone needs one of a request's parts.
func (s *Subscription) plays(r *request, index int) time.Duration {
	return min(r.Plays+time.Duration(index)*s.partTime, s.HeardAt+proto.MostBuffer)
}

// firstPlays is the earliest of those times, for the parts that are owed.
func (s *Subscription) firstPlays() time.Duration {
	first := never
	for i := range s.requests {
		if r := &s.requests[i]; s.owes(r) {
			first = min(first, s.plays(r, s.firstPart(r)))
		}
	}
	return first
}

// piece takes a run of a part's slices off a request.
func (s *Subscription) piece(r *request, part *media.Part, run media.Slices) *proto.Piece {
	r.Slices[part.Index] &^= run
	if len(s.unseen) >= mostUnseen(part.Cadence) {
		s.unseen = slices.Delete(s.unseen, 0, 1)
	}
	s.numbered, s.unseen = s.numbered+1, append(s.unseen, sent{part.Ref, part.Cadence, part.Index, run})
	from, to := run.Span(part.Bytes)
	return &proto.Piece{Viewing: s.Viewing, Number: s.numbered, Slices: run, Signed: part.Signed, Video: part.Video[from:to]}
}

// Clear drops its requests.
func (s *Subscription) Clear() { s.requests = s.requests[:0] }

// Rung is that of its first request, and owed says that some of this has yet to be sent.
func (s *Subscription) Rung() (rung plan.Rung, owed bool) {
	if len(s.requests) == 0 {
		return 0, false
	}
	return s.requests[0].Rung, s.owes(&s.requests[0])
}

// Seqs are those of its first and last requests, if it has any of a known take. The first is to play at some time.
func (s *Subscription) Seqs() (first, last int, plays time.Duration, ok bool) {
	if len(s.requests) == 0 || s.Take == 0 {
		return 0, 0, 0, false
	}
	return s.start + s.requests[0].Seq, s.start + s.requests[len(s.requests)-1].Seq, s.requests[0].Plays, true
}

// Missing lists the rungs that some function finds missing from the seqs that are requested, and from the one that the phone will choose next.
func (s *Subscription) Missing(of func(media.ID, int) media.Tracks) (all []proto.MissingRungs) {
	note := func(seq int) {
		if rungs := of(s.ID(), s.start+seq); rungs != 0 {
			all = append(all, proto.MissingRungs{Seq: s.start + seq, Rungs: rungs})
		}
	}
	for i := range s.requests {
		note(s.requests[i].Seq)
	}
	note(s.nextSeq)
	return all
}

// AwaitsHigherRung tells whether it has asked for a part above the lowest rung that is not here.
func (s *Subscription) AwaitsHigherRung() bool { return s.lackingSince != 0 }

// parentTime is how long a link that hears no origin waits for the next part of a higher rung.
const parentTime = 400 * time.Millisecond

// Uncached finds whether the phone is better off at the lowest rung. A link that is deaf to the origins goes on serving any rung that it
// holds, or that its parent brings. Failing that, the lowest may be held, and is what all can be sent at once when the origins are back.
func (s *Subscription) Uncached(now time.Duration, deaf bool) bool {
	s.uncached = deaf && (s.uncached || s.lackingSince != 0 && now >= s.lackingSince+parentTime)
	return s.uncached
}
