package hlsserver

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
)

// hls.js throws away any video that arrives between its change of pathway and the new pathway's first playlist. That can cost it the
// whole segment. Three edges may be involved: the one that steers it, the last sender and the next. All three follow a planned handover
// in the same plans, so they keep to one timetable with no message:
//
//   - Steering manifests are held from the handover's announcement until steerAt.
//   - No video or playlist of the old pathway ends from the handover until oldAt.
//   - Until settledAt the new playlist stands still, and has no segment that the old one lacks. hls.js would take that before the rest of its own.
//
// After a failure nothing is held, since steering may be what the player is waiting for.

const steeringTTL = time.Second

// These count from SenderChange.allAsked.
const (
	// steerAt lets what was written before the handover arrive.
	steerAt = 100 * time.Millisecond
	// oldAt allows for a handshake and a playlist. The last sender pauses for as long in any case.
	oldAt     = plan.Slot
	settledAt = oldAt + steerAt
)

// SenderChange is a link's last planned handover. It is zero if there was none, or if it was called off.
type SenderChange struct {
	// Made is zero while it is only Announced.
	Announced, Made time.Time
}

func (sc SenderChange) awaited() bool {
	return sc.Made.IsZero() && time.Since(sc.Announced) < longestHold
}

// allAsked is when it has been made, and every player has asked for steering since its announcement.
func (sc SenderChange) allAsked() time.Time {
	if at := sc.Announced.Add(steeringTTL); at.After(sc.Made) {
		return at
	}
	return sc.Made
}

func (sc SenderChange) settling() bool {
	return !sc.Made.IsZero() && time.Since(sc.allAsked()) < settledAt
}

// mayList is how many of a segment's first parts the new playlist has while it is settling.
func (sc SenderChange) mayList(c media.Cadence, begun int) int {
	if time.Duration(begun-1)*c.PartTime() < time.Since(sc.Made) {
		return 0
	}
	return begun
}

func (s *Server) holdSteering(c call) {
	change := s.link.SenderChange()
	for change.awaited() && sleep.For(c.Context(), steerAt) {
		change = s.link.SenderChange()
	}
	if change.settling() {
		sleep.For(c.Context(), time.Until(change.allAsked().Add(steerAt)))
	}
}

// hold comes before the end of a response with video or a playlist, which is when a player takes it.
func (s *Server) hold(c call) {
	change := s.link.SenderChange()
	if !change.settling() || c.player == 0 {
		return
	}
	since, query := time.Since(change.allAsked()), c.URL.Query()
	switch switched := query.Has(steered) && c.player.Home() == s.neighbours()[0].Home; {
	case switched && query.Has("_HLS_msn"):
		sleep.For(c.Context(), settledAt-since)
	case switched:
	case query.Has(steered) || since >= 0: // one that may ignore steering is held no longer than need be
		sleep.For(c.Context(), oldAt-since)
	}
}
