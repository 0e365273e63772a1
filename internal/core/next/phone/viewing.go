package phone

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/knob"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

var (
	// The next segment's rung is settled when no more than fewParts are still to come, so that the links never run dry
	// and the choice is as late as it can be.
	fewParts = int(knob.F("fewParts", 2))
	// leaveAfter is how long a live segment may stall before the viewing gives the rest of it up.
	leaveAfter = knob.D("leaveAfter", 500)
	// linger is how long a fan keeps a place in the plan after a replay has ended. Most tap again within it, and
	// then start on a grant, while their neighbours are spared a climb and a drop.
	leaveOn   = knob.On("leave")
	postpone  = knob.On("postpone")
	lookAhead = knob.D("lookAhead", 1000)
	linger    = knob.D("linger", 4000)
)

// viewing is what follows one tap.
type viewing struct {
	number int
	name   string // as it was tapped; empty if the fan is not watching
	// take is zero until a link has said what the tap is for. Positions then count from the segment at which the viewing starts.
	take   media.Take
	feed   proto.Feed // the last word on that take
	length int        // of a replay, in segments, by the origin's signature; 0 if not known

	playhead
	played media.Position // the end of what has been played of the take
	ended  bool
	// segments has those with a rung, from the playhead's on and with none left out.
	segments []*segment
	last     *segment
	undealt  bool // some slice is neither in hand nor owed
}

func newViewing(now time.Duration, number int, name string) viewing {
	return viewing{number: number, name: name, playhead: playhead{due: now, partTime: media.PartTime}}
}

func (v *viewing) active() bool { return v.name != "" && !v.ended }

func (v *viewing) wantsGrant(c *clock) bool { return v.active() || v.ended && !c.reached(v.due+linger) }

// stalled is for how long the fan has now been waiting.
func (v *viewing) stalled(now time.Duration) time.Duration {
	if !v.active() {
		return 0
	}
	return v.waiting(now)
}

// identify takes a link's word for what the tap was for.
func (v *viewing) identify(feed proto.Feed) {
	v.take, v.feed, v.next = feed.Take, feed, media.PositionOf(feed.Start, 0)
}

// pending yields the parts that the player has not been given, in order, with their segments.
func (v *viewing) pending(yield func(at media.Position, s *segment) bool) {
	first := v.next.Seq()
	for at := v.next; at.Seq()-first < len(v.segments) && yield(at, v.segments[at.Seq()-first]); at++ {
	}
}

// first is the part at the playhead, or nil if its segment has no rung yet.
func (v *viewing) first() *part {
	if len(v.segments) == 0 {
		return nil
	}
	return &v.segments[0].parts[v.next.Index()]
}

// find returns the part that a header is for, or nil if that is not wanted.
func (v *viewing) find(h *media.Header) *part {
	i := h.Ref.Seq - v.next.Seq()
	if h.Ref.Take != v.take || h.Ref.Feed != media.ParseID(v.name).Feed || h.Position() < v.next || i >= len(v.segments) || v.segments[i].Rung != h.Ref.Rung {
		return nil
	}
	v.length = h.Length
	return &v.segments[i].parts[h.Index]
}

// inHand is for how long the viewing can play on with what it has.
func (v *viewing) inHand(now time.Duration) time.Duration {
	end := v.next
	for at, s := range v.pending {
		if !s.parts[at.Index()].whole {
			break
		}
		end++
	}
	return v.plays(now, end) - now
}

// playable is the part to give the player now, or nil. A segment's rung can be changed until its first part has been given, so
// that one is held back until just before it plays.
func (v *viewing) playable(c *clock) *part {
	if p := v.first(); p != nil && p.whole && (v.next.Index() > 0 || c.reached(v.due-media.PartTime)) {
		return p
	}
	return nil
}

// advance moves past the playable part, and returns when that plays.
func (v *viewing) advance(now time.Duration, h *media.Header) time.Duration {
	plays := v.step(now, h.Bytes == 0)
	if v.next.Index() == 0 {
		v.segments = slices.Delete(v.segments, 0, 1)
	}
	v.played, v.ended = v.next, v.next == media.PositionOf(h.Length, 0)
	return plays
}

// wantsAnother tells whether it is time to settle the rung of one more segment.
func (v *viewing) wantsAnother(c *clock) bool {
	seq, lacking := v.next.Seq()+len(v.segments), 0
	for at, s := range v.pending {
		if !s.parts[at.Index()].whole {
			lacking++
		}
	}
	return v.active() && lacking <= fewParts && len(v.segments) < proto.MaxWishes && (v.length == 0 || seq < v.length) &&
		c.reached(v.plays(c.now, media.PositionOf(seq+1, 0))-proto.MostBuffer) &&
		c.reached(filmedAt(v.feed, media.PositionOf(seq, 0))-lookAhead)
}

func (v *viewing) add(choice Choice) {
	v.segments, v.undealt = append(v.segments, &segment{Choice: choice}), true
}

// replace starts a segment again at another rung, and returns the bytes that are dropped.
func (v *viewing) replace(i int, choice Choice) (dropped int) {
	dropped = v.segments[i].held(0)
	v.segments[i], v.undealt = &segment{Choice: choice}, true
	return dropped
}

// withdraw takes back all that a path owes, and tells whether that was anything.
func (v *viewing) withdraw(a *path, from media.Position) (any bool) {
	for at, s := range v.pending {
		if at < from {
			continue
		}
		owed := &s.parts[at.Index()].owed[a.slot]
		any, *owed = any || *owed != 0, 0
	}
	a.outdated, v.undealt = a.outdated || any, v.undealt || any
	return any
}

// wishes is what a path owes.
func (v *viewing) wishes(now time.Duration, a *path) (wishes []proto.Wish) {
	for i, s := range v.segments {
		seq := v.next.Seq() + i
		w := proto.Wish{Seq: seq, Rung: s.Rung, Plays: v.plays(now, media.PositionOf(seq, 0))}
		for index := range s.parts {
			w.Slices[index] = s.parts[index].owed[a.slot]
		}
		if w.Slices != [media.Parts]media.Slices{} && v.active() {
			wishes = append(wishes, w)
		}
	}
	return wishes
}

// recover is for a viewing that has nothing to play, and moves it if waiting is not the way on. It returns the bytes that are
// dropped. A replay plays in order, so one that has begun can only wait.
func (v *viewing) recover(c *clock, feed proto.Feed, aim time.Duration) (dropped int) {
	seq, start := v.next.Seq(), feed.StartAt(c.now, aim)
	switch {
	case feed.Take == 0 || v.length > 0 && v.started:
	case feed.Take != v.take: // the camera has started again
		dropped = v.skip(len(v.segments))
		v.take, v.feed, v.played, v.next = feed.Take, feed, 0, media.PositionOf(start, 0)
	case start > seq+1 || seq > feed.End.Seq()+1 && v.next > v.played: // it is far behind the camera, or was led ahead of it
		dropped = v.skip(len(v.segments))
		v.next = media.PositionOf(max(start, (v.played+media.Parts-1).Seq()), 0)
	case leaveOn && v.next.Index() > 0 && v.segments[0].Rung > 0 && feed.End.Seq() > seq && c.reached(v.due+leaveAfter-v.stalls):
		dropped = v.skip(1) // its rung cannot change, but the next segment's can
		v.next = media.PositionOf(seq+1, 0)
	}
	return dropped
}

// dropStale drops the segments that a long stall has put further ahead than a buffer may reach, and returns their bytes.
func (v *viewing) dropStale(now time.Duration) (dropped int) {
	for i := len(v.segments) - 1; i > 0; i-- {
		first := &v.segments[i].parts[0]
		if first.whole && v.plays(now, media.PositionOf(v.next.Seq()+i, 0)) > first.done+proto.MostBuffer {
			for _, s := range v.segments[i:] {
				dropped += s.held(0)
			}
			v.segments = v.segments[:i]
		}
	}
	return dropped
}

// skip drops the first segments, and returns the bytes that they held and had not played.
func (v *viewing) skip(segments int) (dropped int) {
	from := v.next.Index()
	for _, s := range v.segments[:segments] {
		dropped, from = dropped+s.held(from), 0
	}
	v.segments, v.stalls = slices.Delete(v.segments, 0, segments), 0
	return dropped
}
