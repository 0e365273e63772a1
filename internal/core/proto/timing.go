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
	// MostQuiet is the longest that a link writes nothing to a path whose phone is watching, unless it is short of processor time.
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
	// OverloadedQuiet takes the place of MostQuiet at such a link. It is the longest that keeps a grant from expiring.
	OverloadedQuiet = plan.GrantLife - plan.Slot - 3*RepairTime/2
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

// Quiet is the longest that the link which sent a status may then write nothing to the path. An overloaded link's time goes on writes, so it
// spares itself most of those that would bring no video. It makes next to none if the phone's grant is mostly on another link, or if it is Swamped.
func (s *Status) Quiet(link plan.LinkID) time.Duration {
	own := s.Granted.Grant.On(link)
	switch {
	case s.Resting || s.Swamped() || s.Overloaded && slices.ContainsFunc(s.Granted.Grant.Split, func(other plan.Share) bool { return other.Kbps > own }):
		return RestingQuiet
	case s.Overloaded:
		return OverloadedQuiet
	}
	return MostQuiet
}

// Swamped tells whether the link is overloaded, and its fans are about to run dry.
func (s *Status) Swamped() bool { return s.Overloaded && s.Ceiling == 0 && s.Slack < s.LiveDelay/4 }
