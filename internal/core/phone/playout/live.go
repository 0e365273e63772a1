package playout

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/phone/clock"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// A live viewing has one schedule: each part plays the feed's delay after it was filmed. All screens keep it, so they are in step. One that has
// stalled may be its Aim's extra behind that, until it is calm. A viewing that is off its schedule returns by the means that costs the fan least:
//
//	Land   before its first picture, it decodes without showing
//	Steer  after that, it plays a tenth faster or slower
//	Trim   if it cannot get the bytes to play faster, it leaves out the ends of segments
//
// journal/on-schedule.md has the alternatives.

const (
	// A tap waits for the parts that it is not to show for landWithin from the first answer. That must not lengthen the slowest starts, so it
	// also ends leastPatience after it asked, and a little later the more the delay matters: by morePatience at 1 s, and twice that at 0.5 s.
	landWithin, leastPatience, morePatience = 55 * time.Millisecond, 50 * time.Millisecond, 65 * time.Millisecond
	// briefPatience takes their place if little is left to gain. See waitsUntil.
	briefPatience = 35 * time.Millisecond
	// A second landing comes within landAgainWithin, and only for what would take seconds to catch up. Until then the player has only playerLead.
	landAgainWithin, leastJump, playerLead = time.Second, 250 * time.Millisecond, 100 * time.Millisecond
	// inStep is how far ahead of its schedule a screen may be. The edges' dates for a camera differ by less.
	inStep = 40 * time.Millisecond
	// A part takes from leastPace to mostPace percent of its time. Nobody notices a tenth.
	leastPace, mostPace = 91, 110
	// nearFor is how long a viewing is ahead before it slows down. An edge dates a camera afresh in that time, so one late part is no reason.
	nearFor = plan.SegmentTime
	// stuckFor is how long a viewing may be further back than any stall allows. Links recover from a goal in less.
	stuckFor = 3 * plan.SegmentTime
	// mostUnearned is how much of a segment it leaves out beyond its stalls. Two such cuts on end add up to a wait of under 1 s.
	mostUnearned = 400 * time.Millisecond
	// mostGathered is the most that a viewing waits to have in hand. Between two parts, that leaves it a part over plan.LowBufferMs.
	mostGathered = 800 * time.Millisecond
)

// Dates are the links' word on the playhead's part: the latest at which any says that it was Filmed, and the soonest at which any has it Due on
// the screens. A viewing is behind by the first and ahead by the second, so no one link can move it.
type Dates struct{ Filmed, Due time.Duration }

// Supply is how a tap's parts are coming. So many on end are Whole, and Slow says that several near paths need over a link's tick for each.
type Supply struct {
	Whole int
	Slow  bool
}

func (h *Playhead) scheduled() bool { return h.Feed.Kind == media.Live && !h.Rewound }

// Lands tells whether it is time for Land.
func (h *Playhead) Lands(now time.Duration) bool {
	return !h.Cued && h.Feed.Kind != 0 && (!h.Started || h.Lead == 0 && now < h.landsBy+landAgainWithin)
}

// Land sets a tap's Lead: the parts from its key frame to the one that is due on the screens. It tells whether to wait for more than the
// whole ones that are in hand. A phone too slow to get them by waitsUntil shows the last that it has, and steers from there. But
// a feed that is nearer than any venue's delay is watched for being so near. Its viewing jumps the rest, if that comes in landAgainWithin.
func (h *Playhead) Land(c *clock.Clock, a *Aim, d Dates, s Supply) (waits bool) {
	if h.Lead = 0; !h.scheduled() {
		return false
	}
	if h.landsBy == 0 {
		h.landsBy = min(max(c.Now, h.Due)+landWithin, h.AnswerableAt+leastPatience+morePatience*1000/max(a.Delay/time.Millisecond, 1))
	}
	late := max(c.Now, h.Due) - d.Filmed - a.At(c.Now)
	hidden := min(int(h.Feed.In(max(0, late+inStep))), h.Feed.Parts()-1-h.Index())
	switch {
	case h.Started && (a.Delay >= proto.LeastLiveDelay || late < leastJump):
		return false
	case h.Started && hidden >= s.Whole: // what the player has been given cannot be hidden
		return !c.Reached(h.Due - playerLead)
	case !c.Reached(h.waitsUntil(a, s, late-h.Feed.Time(media.PartNumber(max(0, s.Whole-1))))):
		waits = hidden >= s.Whole
	case h.Rescued && !h.Started: // the next segment may need a rescue too, and so all the time there is
		hidden = 0
	default:
		hidden = min(hidden, max(0, s.Whole-1))
	}
	h.Lead = h.Feed.Time(media.PartNumber(hidden))
	return waits
}

// waitsUntil is when a tap gives up on its hidden parts, if it would then start so far behind its schedule. Under a tenth of the delay is
// soon made up, so slow paths are not waited for.
func (h *Playhead) waitsUntil(a *Aim, s Supply, back time.Duration) time.Duration {
	if s.Slow && back < a.Delay/10 && !h.Started && a.Delay >= proto.LeastLiveDelay {
		return min(h.landsBy, h.tapAt+briefPatience)
	}
	return h.landsBy
}

// TooNear tells whether the next part must wait until more has been filmed, as at a camera's first picture or after a gap.
func (h *Playhead) TooNear(c *clock.Clock, a *Aim, inHand time.Duration) bool {
	least := min(a.Delay*7/10, mostGathered)
	until := h.Feed.FilmedAt(h.Next) + least
	return h.Feed.Kind == media.Live && inHand < least && h.Due < until && !c.Reached(until)
}

// Steer sets the speed of the next part, so as to be on schedule by its segment's end. To play faster takes bytes, which on a full link come
// out of the buffers until a rung pays for them. So it needs half of the aim in hand, and three quarters on the lowest rung.
//
// On a busy link a viewing may never have that, since it is sent each part only the link's slack before that plays. But the link does so
// however fast it plays. So one whose paths have room makes do with a quarter, if it is stuck, or has under a part to pay for.
func (h *Playhead) Steer(now time.Duration, a *Aim, d Dates, inHand time.Duration, rung plan.Rung, hasRoom bool) {
	var behind, ahead time.Duration
	aim, plays, part := a.At(now), max(now, h.Due), h.Feed.PartTime()
	if h.scheduled() && h.Lead == 0 {
		behind, ahead = max(0, plays-d.Filmed-aim), max(0, d.Due-inStep-plays)
	}
	if behind+aim <= a.furthest() {
		h.allowedAt = plays
	}
	quarters := time.Duration(2)
	if hasRoom && (h.stuck(plays) || behind < part && rung > 0) {
		quarters = 1
	} else if rung == 0 {
		quarters = 3
	}
	if inHand < aim*quarters/4 {
		behind = 0
	}
	if ahead == 0 {
		h.inStepAt = plays
	} else if plays < h.inStepAt+nearFor {
		ahead = 0
	}
	change := (ahead - behind) / time.Duration(h.Feed.Parts()-h.Index())
	h.PartTime = h.Speed.Stretch(min(max(part+change, part*leastPace/100), part*mostPace/100))
}

func (h *Playhead) stuck(at time.Duration) bool { return at >= h.allowedAt+stuckFor }

// Trim follows the choice of one more segment, which has some end. A viewing on full links or paths may get no more than its bitrate, and then cannot play
// faster. If it is stuck further back than the venue allows, it leaves out the end of that segment. Those parts are never fetched,
// so what it has in hand stays as it is. It returns to its aim at once as far as stalls have put it back. Any more picture is itself a
// wait to the fan, so that goes a little at a time, only if it is not playing faster, and only until it is where it is allowed to be.
func (h *Playhead) Trim(now time.Duration, a *Aim, d Dates, end media.PartNumber) {
	aim, allowed := a.At(now), a.furthest()
	behind := h.Plays(now, end) - d.Filmed - h.Feed.Time(end-h.Next)
	if h.Feed.Kind == media.Live && h.stuck(h.Due) && h.Cut == 0 && !h.Cued && behind > allowed {
		most := h.Feed.In(h.lost)
		if faster := h.PartTime < h.Speed.Stretch(h.Feed.PartTime()); !faster {
			most = max(most, min(h.Feed.In(behind-allowed)+1, h.Feed.In(mostUnearned)))
		}
		if parts := min(h.Feed.In(behind-aim)+1, most, h.Feed.At(1, -1)); parts > 0 {
			h.Cut, h.lost = end-parts, h.lost-h.Feed.Time(parts)
		}
	}
}
