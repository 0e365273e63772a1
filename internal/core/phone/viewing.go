package phone

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

const (
	// The next segment's rung is chosen once no more than fewParts are still to come. That is as late as it can be
	// without leaving the links idle, unless one path is far ahead of the others (see idles).
	fewParts = 2
	// mostStuck is for how many segments a live viewing waits for a chance to play faster. Links recover from a goal in less.
	mostStuck = 5
	// mostUnearned is how many parts of a segment it leaves out beyond its stalls. Two such cuts on end add up to a wait of under 1 s.
	mostUnearned = 2
	// linger is how long a fan keeps a place in the plan after a replay has ended. Most tap again within it, and then start on a grant.
	linger = 2 * plan.SegmentTime
)

// viewing is what follows one tap.
type viewing struct {
	number int    // by which the links know it
	name   string // as it was tapped; empty if the fan is not watching
	takes  takes
	// feed describes its take. Until a link has said which that is, positions count from the segment at which it starts.
	feed proto.Feed

	playhead
	// played is the end of what has been played of the take, and left has the same for the takes that it has left.
	played  media.Position
	left    map[media.Take]media.Position
	last    *media.Header // of the last part played
	screen  screen
	sought  Cue // the take and the point of its seek, if it has one
	weight  weight
	ended   bool
	rewound bool // it does not catch up with the camera
	stuck   int  // for how many segments on end it has had too little in hand to do so
	cued    bool // it was given its take, and its start
	// doubted says that its take is too old for live video (latest.go), or disputed (challenge.go). Nothing is played meanwhile.
	doubted bool
	// trustedUntil is until when it plays on in a dispute, and challengeAt the earliest that it next asks the origins.
	trustedUntil, challengeAt time.Duration
	challenge                 *proto.Challenge // its last, or nil
	// segments has those with a rung, from the playhead's on and with none left out.
	segments []*segment
	undealt  bool // some slice is neither in hand nor owed
	// blind has the choices that were made before the take was known. Each link has taken them for a segment of its own choosing.
	blind []Choice
}

func newViewing(now time.Duration, number int, name string) viewing {
	return viewing{
		number: number, name: name, takes: newTakes(name),
		left: map[media.Take]media.Position{}, playhead: playhead{due: now, partTime: media.PartTime},
	}
}

func (v *viewing) active() bool { return v.name != "" && !v.ended }

func (v *viewing) wantsGrant(c *clock) bool { return v.active() || v.ended && !c.reached(v.due+linger) }

// stalled is for how long the fan has now been waiting.
func (v *viewing) stalled(now time.Duration) time.Duration {
	if !v.active() {
		return 0
	}
	return max(0, now-v.due)
}

// needs is the rate that it really takes to play a bitrate.
func (v *viewing) needs(bitrate plan.Kbps) plan.Kbps { return v.weight.of(v.speed.Of(bitrate)) }

// start is the first position of the segment at a place in segments.
func (v *viewing) start(i int) media.Position { return media.PositionOf(v.next.Seq()+i, 0) }

// kept is how many of that segment's parts are not cut.
func (v *viewing) kept(i int) media.Position {
	return media.Parts - v.leftOut(v.start(i+1)) + v.leftOut(v.start(i))
}

// pending yields the parts that the player has not been given, in order, with their segments.
func (v *viewing) pending(yield func(at media.Position, s *segment) bool) {
	for at, end := v.next, v.start(len(v.segments)); at < end; at++ {
		if isCut := v.leftOut(at+1) > v.leftOut(at); !isCut && !yield(at, v.segments[at.Seq()-v.next.Seq()]) {
			return
		}
	}
}

// find returns the part that a header is for, or nil if that is not wanted. If the link that sent it took the tap for that
// segment, then the segment was asked for with the tap, however much later the viewing came to it.
func (v *viewing) find(h *media.Header, sender *proto.Status) *part {
	i, id := h.Ref.Seq-v.next.Seq(), media.ID{Feed: v.takes.name.Feed, Take: v.feed.Take}
	if h.Ref.ID() != id || h.Position() < v.next || i >= len(v.segments) || v.segments[i].Rung != h.Ref.Rung {
		return nil
	}
	s := v.segments[i]
	tap := slices.IndexFunc(v.blind, func(c Choice) bool { return c.Rung == s.Rung })
	if tap >= 0 && sender.Feed.Start == h.Ref.Seq && h.Ref.Seq > 0 {
		s.Requested, s.Plan, s.GrantedRung = v.blind[tap].Requested, v.blind[tap].Plan, v.blind[tap].GrantedRung
	}
	return &s.parts[h.Index]
}

// inHand is for how long the viewing can play on with what it has.
func (v *viewing) inHand(now time.Duration) time.Duration {
	end := v.next
	for at, s := range v.pending {
		if !s.parts[at.Index()].Whole {
			break
		}
		end = at + 1
	}
	return max(0, v.plays(now, end)-now)
}

// playable is the part to give the player now, or nil. A segment's rung can be changed until its first part has been given, so
// that one is held back until just before it plays. But a phone that is then kept from running stalls with video in hand, so
// nothing is held back that could not be changed anyway.
func (v *viewing) playable(c *clock, ps *paths) *part {
	index := v.next.Index()
	if len(v.segments) == 0 || v.ended || v.doubted || !v.segments[0].parts[index].Whole {
		return nil
	}
	if index == 0 && !v.segments[0].final(ps.ladder()) && !c.reached(v.due-media.PartTime) {
		return nil
	}
	return &v.segments[0].parts[index]
}

// advance moves past the playable part, and returns when and for how long that plays.
func (v *viewing) advance(now time.Duration, a *aim, ps *paths) (plays, takes time.Duration) {
	h := v.segments[0].parts[v.next.Index()].Header
	if h.Index == 0 {
		v.catchUp(now, a.at(now), a.furthest(), ps)
	}
	plays = v.step(now, h.Bytes == 0)
	v.screen.add(now, stint{v.feed.Take, v.next, plays, v.due, v.partTime})
	if v.next == v.cut {
		v.next, v.cut, v.stalls = v.start(1), 0, 0
	}
	if v.next.Index() == 0 {
		v.segments = slices.Delete(v.segments, 0, 1)
	}
	v.played, v.last, v.ended = v.next, h, v.next == media.PositionOf(h.Length, 0)
	return plays, v.partTime
}

// catchUp sets the speed of the segment that is about to begin. A live viewing plays faster only while it has half of its aim in hand.
//
// On a busy link it may never have that, since it is sent each part only the link's slack before that plays. But the link does so
// however fast it plays. So one that is stuck, and whose paths have room, makes do with a quarter, until it is just within what is allowed.
func (v *viewing) catchUp(now, aim, allowed time.Duration, ps *paths) {
	var excess time.Duration
	if v.feed.Kind == media.Live && !v.rewound && v.lead == 0 {
		excess = v.plays(now, v.next) - v.feed.FilmedAt(v.next) - aim
	}
	if excess <= 0 || v.inHand(now) >= aim/2 {
		v.stuck = 0
		v.pace(excess)
		return
	}
	v.stuck++
	if v.stuck >= mostStuck && v.inHand(now) >= aim/4 && ps.reach() > v.needs(v.segments[0].bitrate)*5/4 {
		v.pace(min(excess, v.surelyBehind(now, v.next, ps)-allowed+media.PartTime))
	} else {
		v.pace(0)
	}
}

// surelyBehind is the least by which a part will play behind the camera, by any link's word. So no one link can cost picture or buffer by dating the camera back.
func (v *viewing) surelyBehind(now time.Duration, at media.Position, ps *paths) time.Duration {
	filmed := v.feed.FilmedAt(at)
	for _, a := range ps.all {
		if word := a.status.Feed; word.Take == v.feed.Take && v.takes.fits(word) {
			filmed = max(filmed, word.FilmedAt(at))
		}
	}
	return v.plays(now, at) - filmed
}

// trim follows the choice of one more segment. A viewing on full links or paths may get no more than its bitrate, and then cannot play
// faster. If it is stuck further back than the venue allows, it leaves out the end of that segment. Those parts are never fetched,
// so what it has in hand stays as it is. It returns to its aim at once as far as stalls have put it back. Any more picture is itself a
// wait to the fan, so that goes a little at a time, only if it is not playing faster, and only until it is where it is allowed to be.
func (v *viewing) trim(now, aim, allowed time.Duration, ps *paths) {
	end := v.start(len(v.segments))
	behind := v.surelyBehind(now, end, ps)
	if v.feed.Kind == media.Live && v.stuck >= mostStuck && v.cut == 0 && !v.cued && behind > allowed {
		most := v.lost / media.PartTime
		if faster := v.partTime < v.speed.Stretch(media.PartTime); !faster {
			most = max(most, min((behind-allowed)/media.PartTime+1, mostUnearned))
		}
		if parts := min((behind-aim)/media.PartTime+1, most, media.Parts-1); parts > 0 {
			v.cut, v.lost = end-media.Position(parts), v.lost-parts*media.PartTime
		}
	}
}

// wantsAnother tells whether it is time to choose the rung of one more segment.
func (v *viewing) wantsAnother(c *clock, ps *paths) bool {
	n, lacking := len(v.segments), 0
	for at, s := range v.pending {
		if !s.parts[at.Index()].Whole {
			lacking++
		}
	}
	more := !v.superseded() && !v.takes.removed(v.feed.Take) && (v.feed.Kind != media.Replay || v.start(n) < v.feed.End)
	return v.active() && more && (lacking <= fewParts || v.idles(c.now, ps)) && n < proto.MaxWishes &&
		c.reached(v.plays(c.now, v.start(n+1))-proto.MostBuffer-v.speed.Stretch(plan.SegmentTime)+plan.SegmentTime) && c.reached(v.feed.FilmedAt(v.start(n))-plan.SegmentTime/2)
}

// idles tells whether a path with over a third of the split has brought all that it owed, and could be bringing the next segment.
func (v *viewing) idles(now time.Duration, ps *paths) bool {
	if len(v.segments) != 1 || !v.started || v.undealt || now <= v.feed.FilmedAt(v.start(1)+1) {
		return false
	}
	s, g := v.segments[0], ps.granted(now).Grant
	return slices.ContainsFunc(ps.all, func(a *path) bool {
		owes := slices.ContainsFunc(s.parts[:], func(p part) bool { return p.owed[a.slot] != 0 })
		return !owes && a.grade != down && 3*g.On(a.crosses) > s.bitrate
	})
}

// set begins the segment at a place in segments, or begins it again, and returns the bytes that are dropped.
func (v *viewing) set(i int, choice Choice) (dropped int) {
	if v.feed.Take == 0 {
		v.blind = append(v.blind, choice)
	}
	dropped = v.drop(i, min(i+1, len(v.segments)))
	v.segments, v.undealt = slices.Insert(v.segments, i, &segment{Choice: choice, weight: v.weight}), true
	return dropped
}

// drop takes out the segments between two places, and returns the bytes that they held and had not played.
func (v *viewing) drop(from, to int) (dropped int) {
	for at, s := range v.pending {
		if v.start(from) <= at && at < v.start(to) {
			dropped += s.parts[at.Index()].Bytes()
		}
	}
	v.segments = slices.Delete(v.segments, from, to)
	return dropped
}

// withdraw takes back what a path owes from a position on, for the next deal.
func (v *viewing) withdraw(a *path, from media.Position) {
	for at, s := range v.pending {
		if owed := &s.parts[at.Index()].owed[a.slot]; at >= from && *owed != 0 {
			*owed, a.outdated, v.undealt = 0, true, true
		}
	}
}

// disown drops the parts that have unchecked pieces from a path, and returns their bytes.
func (v *viewing) disown(a *path) (dropped int) {
	from := func(piece media.Piece) bool { return piece.Link == a.Link }
	for at, s := range v.pending {
		if p := &s.parts[at.Index()]; !p.Whole && slices.ContainsFunc(slices.Concat(p.Pieces, p.Doubted), from) {
			dropped, p.Joiner, v.undealt = dropped+p.Bytes(), media.Joiner{}, true
		}
	}
	return dropped
}

// wishes is what a path owes, or else its probe, or what it is to bring as a candidate.
func (v *viewing) wishes(now time.Duration, a *path) (wishes []proto.Wish) {
	for i, s := range v.segments {
		w := proto.Wish{Seq: v.start(i).Seq(), Rung: s.Rung, Plays: v.plays(now, v.start(i))}
		for index := range s.parts {
			w.Slices[index] = s.parts[index].owed[a.slot]
		}
		if i == 0 && a.probe != nil && a.probeAt == never {
			*a.probe, w.Rung, w.Slices[probeIndex] = media.Joiner{}, 0, media.AllSlices
		}
		if a.brought < a.toBring {
			for index := range w.Slices {
				w.Rung, w.Slices[index] = 0, media.AllSlices
			}
		}
		if w.Slices != [media.Parts]media.Slices{} {
			wishes = append(wishes, w)
		}
	}
	return wishes
}
