package proto

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// These are all the timings that a phone and a link both rely on. A phone also reports once in every plan.Slot.
// timing_test.go holds them to the inequalities that the protocol needs.
const (
	// MostQuiet is the longest that a link writes nothing to a path which owes a part that plays within NeededWithin. Status.Silence has the other cases.
	MostQuiet = plan.Slot
	// RepairTime is the least time that TCP waits before it sends a lost packet again, if no later one shows the loss.
	RepairTime = 200 * time.Millisecond
	// SilentAfter is how long a phone may hear nothing, on top of two round trips, before it takes a path for down.
	SilentAfter = MostQuiet + 2*RepairTime
	// HangUpAfter is the silence after which a phone dials again, since TCP's own retries have grown too rare to wait for.
	HangUpAfter = 4 * plan.Slot
	// GiveUpAfter is how long a phone may acknowledge nothing before a link closes its connection.
	GiveUpAfter = 4 * HangUpAfter
	// RestingQuiet takes the place of MostQuiet on a path that is Resting, and OverloadedHangUp that of HangUpAfter at a link that is Overloaded.
	RestingQuiet, OverloadedHangUp = 2 * plan.SegmentTime, GiveUpAfter
	// MainQuiet is the longest silence that keeps a grant from expiring. MinorQuiet outlasts the time from one segment's parts to the next's.
	MainQuiet, MinorQuiet = plan.GrantLife - plan.Slot - 3*RepairTime/2, plan.SegmentTime + RepairTime
	// NeededWithin leaves a phone the time to notice a silence, and then for a rescue. JustInTime takes its place at a link that is Overloaded.
	NeededWithin, JustInTime = MostQuiet + 3*RepairTime, RepairTime / 2
	// MostBuffer is the furthest ahead that a phone wishes for any part at full speed, and that a link believes a deadline.
	MostBuffer = 3 * plan.SegmentTime
	// LeastLiveDelay is the lowest setting of the whole venue's delay behind the camera, and LeastFeedDelay that of one feed's.
	LeastLiveDelay, LeastFeedDelay = 600 * time.Millisecond, 300 * time.Millisecond
)

// LeastDelay is the nearest to the camera that a take can be played: a part to film, one to send, and a lost packet to repair.
func LeastDelay(c media.Cadence) time.Duration { return max(2*c.PartTime()+RepairTime, LeastFeedDelay) }

// Playable raises a feed's own delay to what its take allows, whose encoder may not know of the setting. No setting stays none.
func Playable(setting time.Duration, c media.Cadence) time.Duration {
	if setting == 0 {
		return 0
	}
	return max(setting, LeastDelay(c))
}

// CadenceFor has the longest parts that allow a delay, since each part costs every viewer a write and a signature to check.
func CadenceFor(delay time.Duration) media.Cadence {
	for _, c := range []media.Cadence{media.Usual, 20} {
		if LeastDelay(c) <= delay {
			return c
		}
	}
	return 40
}

// Silence is how long a link may write nothing to a path. That follows what the phone has in hand: it is Most, but once MostQuiet has passed
// it ends when a part that the path owes plays Within some time, unless that is 0.
type Silence struct{ Most, Within time.Duration }

// Until is when the link must next write, after a write at some time. plays is the earliest deadline of the parts that the path has since owed.
func (s Silence) Until(wrote, plays time.Duration) time.Duration {
	if s.Within == 0 {
		return wrote + s.Most
	}
	return min(max(plays-s.Within, wrote+MostQuiet), wrote+s.Most)
}

// Silence is that of the link which sent a status. The path with most of the grant renews that, and the others can wait for their next part.
// A phone whose grant is all on one link has no other to turn to, and must dial in time. An overloaded link's time goes on writes, so it
// promises next to none but those that bring video in time, and not even those if it is Swamped.
func (s *Status) Silence(link plan.LinkID) Silence {
	own, split := s.Granted.Grant.On(link), s.Granted.Grant.Split
	minor := slices.ContainsFunc(split, func(other plan.Share) bool { return other.Kbps > own })
	most := MainQuiet
	if minor {
		most = MinorQuiet
	}
	switch {
	case s.Resting || s.Swamped():
		return Silence{Most: RestingQuiet}
	case s.Overloaded && minor:
		return Silence{RestingQuiet, JustInTime}
	case s.Overloaded:
		return Silence{MainQuiet, JustInTime}
	case len(split) < 2:
		return Silence{Most: MostQuiet}
	case s.Jammed():
		return Silence{most, MostBuffer}
	}
	return Silence{most, max(NeededWithin, min(s.Slack, s.LiveDelay)-3*RepairTime/2)}
}

// Jammed tells whether the link is sending parts only just before they play.
func (s *Status) Jammed() bool { return s.Slack < s.LiveDelay/8 }

// Swamped tells whether the link is overloaded, and its fans are running dry.
func (s *Status) Swamped() bool { return s.Overloaded && s.Ceiling == 0 && s.Slack < JustInTime }
