// Package abr chooses a segment's rung. It forecasts the buffer for each, and takes the highest that is granted and safe.
//
// Three loops act on a viewer's bitrate, and each owns one question:
//
//   - The plan says what is fair, and follows a change within about a second.
//   - The links say what they have room for just now. Their ceilings follow heavy scenes and drained buffers within a slot.
//   - The phone says what would keep its own fan waiting: once a segment, and again until that begins to play if it is in trouble.
//
// So the phone only ever goes under the other two. Above its floor, which is promise 5, a rung must be safe at the rate that the phone can
// depend on. From the floor down, a rung is given up only if it is unsafe at the best rate that the phone can hope for.
// journal/one-choice-of-rung.md has what each rule buys.
package abr

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

const (
	// StartWithin is how long a fan who is waiting may wait for the bytes of a key frame, and for those ahead of them.
	StartWithin = 45 * time.Millisecond
	// bearable is the stall after which a live viewing gives a segment up.
	bearable = plan.Slot
	// briefStall is one that a forecast cannot tell from none.
	briefStall = 200 * time.Millisecond
	// InGoodTime leaves a segment that begins again the time for a rescue.
	InGoodTime = 3 * proto.RepairTime
)

// Situation is all that a choice is made from.
type Situation struct {
	Ladder  plan.Ladder
	Cadence media.Cadence
	Weight  Weight
	Speed   plan.Speed
	// Room is the highest granted rung that the links have room for. Floor is the grant's, once the viewer has Settled, and 0 before.
	Room, Floor plan.Rung
	// Tight says that the Floor is what its equals were granted, and so only a precaution.
	Settled, Tight bool
	Rates
	// InHand is for how long the viewing can play on with what it has, and Aim what that should be. Stalls have added Extra to it.
	InHand, Aim, Extra time.Duration
	// Stalled is how long the fan has waited during the segment that is playing.
	Stalled time.Duration
	// The segment plays after Lead and has so many Parts. After a seek its first Skip of media time is needed at once.
	Lead, Skip time.Duration
	Parts      int
	// Begun is nil unless it already has a rung. Late says that a part is overdue, or has lost its path.
	Late bool
	// Rescued says that the viewing has had to ask a second path for some part.
	Rescued bool
	// Slack is the most that any of its links has.
	Slack time.Duration
	// Pressed says that what is in hand would not outlast a lost packet and ten round trips, or that the links have no plan.
	Pressed bool
	Begun   *Begun
}

// Rates is what the phone's paths carry together.
type Rates struct {
	// Paths is their measured rate, and Peak the same but for passing dips. Neither counts how full the links are.
	Paths, Peak plan.Kbps
	// Granted is what the plan has set aside. Given the links' ceilings, the phone can depend on Sure, and hope for Most.
	Granted, Sure, Most plan.Kbps
	// Left, unless it is 0, is all that there is for a phone that has just lost most of its grant.
	Left plan.Kbps
	// Burst is how many bytes can come in StartWithin.
	Burst int
}

// Begun is a rung, and what has come of each part.
type Begun struct {
	Rung plan.Rung
	Have proto.PartSlices
}

// Choose returns the rung. One that has been begun is only ever lowered.
func Choose(s Situation) plan.Rung {
	if s.Begun != nil && s.Left > 0 && s.InHand < s.Aim*2/3 { // it was begun on a grant that no longer holds, and so neither does its floor
		for s.Room > 0 && s.Weight.Of(s.Speed.Of(s.Ladder[s.Room])) > s.Left {
			s.Room--
		}
		s.Floor, s.Sure, s.Most = min(s.Floor, s.Room), min(s.Sure, s.Left), min(s.Most, s.Left)
	}
	// In a picture that is heavier than a step of the ladder, a late step down would have to be a long one. So a tight floor gives way early.
	if s.Tight && s.Floor > s.Room && s.InHand < s.Aim*3/4 && s.Weight.Of(s.Ladder[s.Floor]) > s.Ladder[min(s.Floor+1, s.Ladder.Top())] {
		s.Floor--
	}
	fresh := Begun{Rung: max(s.Room, s.Floor)}
	for fresh.Rung > s.Floor && !s.safe(&fresh) {
		fresh.Rung--
	}
	for fresh.Rung > 0 && fresh.Rung <= s.Floor && !s.possible(&fresh) {
		fresh.Rung--
	}
	if s.Begun != nil && (fresh.Rung >= s.Begun.Rung || !s.worthBeginning(&fresh)) {
		return s.Begun.Rung
	}
	return fresh.Rung
}

// safe tells whether a rung will come in time, and leave two thirds of the aim in hand.
func (s *Situation) safe(b *Begun) bool {
	if s.InHand == 0 {
		bitrate, skipped := s.Ladder[b.Rung], int(s.Cadence.In(s.Skip))
		bytes := s.Cadence.UsualBytes(bitrate, 0, media.AllSlices) + skipped*s.Cadence.UsualBytes(bitrate, 1, media.AllSlices)
		// Links limit a viewer's fetches and bursts by its rate, which in slow motion is far under its bitrate. A wait shows that it has met a limit.
		return bytes <= s.Burst && (s.Speed == plan.FullSpeed || s.Stalled < briefStall)
	}
	// Until the viewer has settled its rates may be guesses. So it heeds jammed links, and a short buffer once a rescue has shown them wrong.
	if !s.Settled && (s.Burst == 0 || s.InHand < s.Aim/3 && s.Rescued || s.rushes(b.Rung)) {
		return false
	}
	f := s.forecast(b, s.Sure)
	return f.lead <= s.InHand && f.left >= s.Aim*2/3
}

// rushes tells whether a rung is too bold for a viewer that has just tapped. In a rush its grant is from before the others came, which shows
// first in the links' slack. So the less it has in hand, and the links to spare, the nearer it stays to the lowest.
func (s *Situation) rushes(rung plan.Rung) bool {
	return rung > 1 && s.InHand < s.Aim/3 && s.Slack < s.Aim*2/3 || rung > 2 && s.InHand < s.Aim*2/3 && s.Slack < s.Aim*5/6
}

// possible tells whether the paths and the links might carry a rung that the viewer is promised.
func (s *Situation) possible(b *Begun) bool {
	peak := s.Peak
	if peak < s.Granted*7/8 { // the paths are fading faster than the plan follows, and their rates lag too
		peak = peak * 7 / 8
	}
	if s.leaves(b.Rung, peak) < min(s.InHand, (s.Aim-s.Extra)/2) { // an old stall is no reason to break the promise sooner
		return false
	}
	// Ceilings also keep room to refill buffers, so the phone follows them under its floor only for a stall. It then goes far enough to have none.
	least := -briefStall
	if b.Rung < s.Floor {
		least = 2 * briefStall
	}
	share := s.Granted * 11 / 10 // links are not booked to the full
	return b.Rung <= s.Room || s.Stalled < bearable && s.leaves(b.Rung, share) >= min(s.InHand, least)
}

// leaves is what a segment would leave in hand. A forecast takes no part to be light, and so overrates a picture whose bytes are mostly in its key frames.
// That is a margin above the floor, but no reason to go under it.
func (s *Situation) leaves(rung plan.Rung, rate plan.Kbps) time.Duration {
	length := s.Cadence.Time(media.PartNumber(s.Parts))
	return s.InHand + s.Speed.Stretch(length) - rate.Time(s.Weight.Of(s.Ladder[rung]).Bytes(length))
}

// worthBeginning tells whether the segment should begin again at a lower rung. That is so if it would otherwise stall for long, even at the best
// rate. It is also so after a late part, if that is no later at half of the paths' rate. Bytes are then thrown away only by a phone that is pressed,
// and no more than it saves while it has anything in hand.
func (s *Situation) worthBeginning(fresh *Begun) bool {
	if s.forecast(s.Begun, s.Most).lead > max(s.Lead, s.forecast(fresh, s.Most).lead)+bearable {
		return true
	}
	goingOn, afresh := s.forecast(s.Begun, s.Paths/2), s.forecast(fresh, s.Paths/2)
	saved, thrown := goingOn.bytes-afresh.bytes, s.forecast(&Begun{Rung: s.Begun.Rung}, s.Paths).bytes-goingOn.bytes
	if s.Begun.Have[0] == media.AllSlices && afresh.lead > s.Lead-InGoodTime && s.forecast(s.Begun, s.Paths*3/4).lead <= s.Lead {
		return false // it would give a key frame in hand for one that may be late, and the rest looks like coming in time
	}
	return s.Late && saved > 0 && (thrown == 0 || s.Pressed && thrown <= saved || s.InHand == 0) && afresh.lead <= max(s.Lead-InGoodTime, goingOn.lead)
}

// forecast is how a segment would go. So many bytes are yet to come. They must begin to by lead before it plays, and leave so much in hand.
type forecast struct {
	bytes      int
	lead, left time.Duration
}

func (s *Situation) forecast(b *Begun, rate plan.Kbps) (f forecast) {
	var plays time.Duration
	for i := range s.Parts {
		f.bytes += s.Weight.Bytes(s.Cadence, s.Ladder[b.Rung], i, ^b.Have[i])
		f.lead, plays = max(f.lead, rate.Time(f.bytes)-plays), plays+s.Speed.Stretch(s.Cadence.PartTime())
	}
	f.left = s.InHand + plays - rate.Time(f.bytes)
	return f
}
